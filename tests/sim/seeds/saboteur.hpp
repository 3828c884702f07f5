#pragma once
#include <set>

#include "sim/seeds/crew.hpp"

namespace strake::sim {

// Inflicts a plan's faults, and plays the operator who restarts the server.
class Saboteur {
 public:
  Saboteur(World& world, Crew& crew, const Plan& plan)
      : world_(world), crew_(crew), plan_(plan), dice_(world.scheduler().dice()) {}

  // Returns once the crew has used up its work and every fault has been mended.
  void run();
  // Whether clients may have been told that a page is damaged.
  [[nodiscard]] bool failed_page_reads() const { return failed_page_reads_; }

 private:
  void inflict(Fault fault);
  void for_a_while(Action mend);
  void delay(Route& route);
  void cut(Route& route);
  void freeze_server();
  void crash_server();
  void fill_disk();
  bool before_disk(const SimDisk::Operation& operation);
  void restart_if_down();
  [[nodiscard]] Duration any_span();

  World& world_;
  Crew& crew_;
  const Plan& plan_;
  Dice& dice_;
  unsigned unmended_ = 0;
  bool server_frozen_ = false;
  unsigned read_faults_ = 0;   // In force.
  bool stall_resize_ = false;  // The next of the page file, as on a disk that discards slowly.
  bool failed_page_reads_ = false;
  std::set<std::uint64_t> last_failed_;  // Places in the page file whose latest read failed.
  Duration disk_stalled_until_{};
  // Each counts disk operations down, and strikes at 1.
  std::uint64_t crash_in_ = 0;
  std::uint64_t fail_in_ = 0;
};

}  // namespace strake::sim

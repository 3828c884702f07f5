#pragma once
#include <array>

#include "store/frame.hpp"
#include "store/identity.hpp"
#include "store/log_position.hpp"

namespace strake::storage {

// What is known of the log's end, kept outside the log. It has three blocks.
//
// 1. The first two hold points up to which the log was durable, so a shorter log has been damaged.
//    The older is the one to be overwritten, and a power cut spares the other.
// 2. The third holds the *loose end*. Groups are usually forced one by one, so a later one proves
//    that all before it were whole. Before the loose end it does not: several may have been written
//    at once, or a tail partly erased. It may lie beyond the log.
//    The block changes only while the log is in order, so if it
//    is torn there is no loose end.
class LogEndFile {
 public:
  static constexpr const char* name = "state/log-end";

  // Says that there is no room, or durably makes the file for a log that reaches its first point.
  [[nodiscard]] static bool create(Disk& disk, const Identity& identity);

  LogEndFile(Disk& disk, const Identity& identity) : disk_(disk), salt_(identity.salt) {}
  // Throws Corrupt.
  void load();
  // Makes sure of what was loaded. Call it before any change.
  void confirm();

  // These two are for one thread at a time, which may differ from that of the next two.
  [[nodiscard]] LogPoint recorded() const;
  // Overwrites the older point, and says whether that was any older than this.
  bool record(LogPoint durable);

  [[nodiscard]] std::uint64_t loose_end() const { return loose_end_; }
  void set_loose_end(std::uint64_t address);

 private:
  static constexpr std::size_t loose_block = 2;

  template <class T>
  void write(std::size_t block, const T& value);
  [[nodiscard]] std::size_t older() const {
    return points_[0].address < points_[1].address ? 0 : 1;
  }

  Disk& disk_;
  const std::uint64_t salt_;
  std::unique_ptr<File> file_;
  std::array<LogPoint, 2> points_;
  std::uint64_t loose_end_ = 0;
};

}  // namespace strake::storage

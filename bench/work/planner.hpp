#pragma once
#include "bench/work/arrivals.hpp"
#include "bench/work/plan.hpp"
#include "bench/work/territory.hpp"

namespace strake::bench {

// Decides what each of one client's transactions reads and changes. The seed fixes the sequence.
class Planner {
 public:
  Planner(const Territory& territory, ClientNumber client);

  // Valid until the next call.
  Plan& plan(Job job, Duration at);
  // Views that together read all that the client habitually uses.
  [[nodiscard]] std::vector<Plan> cache_fillers() const;

 private:
  void plan_view();
  void plan_edit(Job job);
  void plan_top(Job job);
  void plan_scattered_edit(std::uint64_t home);
  void plan_large_save();
  void plan_standard_parts(Job job);
  void plan_levels();
  void plan_lookups();

  [[nodiscard]] std::uint32_t draw_length(std::uint32_t fewest_objects);
  [[nodiscard]] RunNumber draw_at(std::uint64_t home);
  [[nodiscard]] RunNumber draw_catalogue() { return catalogue_[random_.below(catalogue_.size())]; }
  [[nodiscard]] std::uint64_t teammate_home();
  void read_mixed(std::uint64_t home, std::uint32_t runs, std::uint32_t already_at_home);
  void change(RunNumber run, Change::Extent extent);

  const Territory& territory_;
  ClientNumber client_;
  Random random_;
  std::vector<RunNumber> catalogue_;  // A librarian's is in the order last written.
  Duration at_{};
  Plan plan_;
};

}  // namespace strake::bench

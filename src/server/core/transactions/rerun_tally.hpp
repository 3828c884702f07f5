#pragma once
#include <string>
#include <vector>

#include "base/containers.hpp"
#include "base/time.hpp"
#include "model/address.hpp"

namespace strake::core {

// Counts whose updates lose conflicts and are run again, and over what, for the status.
class RerunTally {
 public:
  // Whoever has had no rerun for so long starts from zero.
  static constexpr Duration memory = std::chrono::hours(1);
  static constexpr std::size_t most_names = 4096;

  struct Row {
    std::string who;
    std::uint64_t reruns = 0;
    ObjectId object{};       // The one over which most of them lost, if they have a majority.
    std::uint64_t lead = 0;  // By how many that is ahead: this is Boyer and Moore's vote.
    Time last;
  };

  void note(const std::string& who, ObjectId object, Time now);
  // Those with the most reruns first.
  [[nodiscard]] std::vector<Row> worst(std::size_t most, Time now) const;
  [[nodiscard]] std::uint64_t total() const { return total_; }

 private:
  void forget_older_half();

  HashMap<std::string, Row> rows_;
  std::uint64_t total_ = 0;
};

}  // namespace strake::core

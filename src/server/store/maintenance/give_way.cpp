#include "store/maintenance/give_way.hpp"

#include <algorithm>
#include <utility>

#include "store/disk/frame.hpp"

namespace strake::storage {
namespace {

// So work waits for at most about a fifth of the log, and then goes a quarter faster.
constexpr std::uint64_t log_per_byte_repaid = 4;

}  // namespace

void GiveWay::update(std::uint64_t slack, bool commits_wait) {
  const MutexLock lock(mutex_);
  const std::uint64_t total = backlog_.total_weight();
  const std::uint64_t added = total - std::exchange(weight_noted_, total);
  const std::uint64_t owed = stalling_ ? debt_ + added : excess(debt_, added / log_per_byte_repaid);
  debt_ = std::min({owed, slack, backlog_.weight()});
  has_slack_ = debt_ < slack && !commits_wait;
}

}  // namespace strake::storage

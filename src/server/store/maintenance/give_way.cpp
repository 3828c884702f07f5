#include "store/maintenance/give_way.hpp"

#include <algorithm>
#include <utility>

#include "store/disk/frame.hpp"

namespace strake::storage {
namespace {

// So work waits for at most a quarter of the log, and then goes a third faster.
constexpr std::uint64_t log_per_byte_repaid = 3;
constexpr Duration standstill = std::chrono::milliseconds(500);

}  // namespace

void GiveWay::update(std::uint64_t slack, bool urgent, Time now) {
  const MutexLock lock(mutex_);
  const std::uint64_t total = backlog_.total_weight();
  const std::uint64_t added = total - std::exchange(weight_noted_, total);
  const std::uint64_t owed = stalling_ ? debt_ + added : excess(debt_, added / log_per_byte_repaid);
  debt_ = std::min({owed, slack, backlog_.weight()});
  if (added > 0) grown_ = now;
  may_wait_ = debt_ < slack && !urgent && now - grown_ < standstill;
}

}  // namespace strake::storage

#include "core/contention.hpp"

#include <algorithm>

#include <fmt/format.h>

namespace strake::core {

Duration patience_for(const protocol::Begin& begin, const Settings& settings) {
  const Duration usual = std::min(settings.first_patience * (1 << std::min(begin.retries, 20U)),
                                  settings.longest_patience);
  if (begin.retries < 2) return usual;
  return std::max(usual,
                  2 * std::clamp(begin.longest_run, Duration{}, settings.slow_update_patience / 2));
}

std::optional<Failure> defeats_enclosing(const Transaction& waiter) {
  if (waiter.enclosing.empty()) return std::nullopt;
  for (const Blocker& blocker : LockTable::holders_blocking(waiter)) {
    const auto& holder = static_cast<const Transaction&>(*blocker.locker);
    if (holder.session != waiter.session || std::ranges::count(waiter.enclosing, holder.key) == 0) {
      continue;
    }
    const std::string what = blocker.object == ObjectId{}
                                 ? "a file"
                                 : fmt::format("object {}", fmt::underlying(blocker.object));
    return Failure{Cause::misuse,
                   fmt::format("this update writes to {}, which an update that encloses it has "
                               "used; pass the outer transaction in, and write through that",
                               what),
                   blocker.object};
  }
  return std::nullopt;
}

}  // namespace strake::core

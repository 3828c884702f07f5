#include "sim/wait_checker.hpp"

#include <fmt/format.h>

namespace strake::core {
namespace {

// Of a certifier behind a commit that needs one of its keys absent.
constexpr Duration polling = 2ms;

}  // namespace

bool WaitChecker::is_blocked(const Locker& locker) {
  return std::ranges::any_of(locker.waits_, [&](const LockTable::Wait& wait) {
    return LockTable::must_wait(locker, *wait.entry, wait.lock, wait.ticket);
  });
}

// The search strikes settled waits off their lists.
std::vector<Blocker> WaitChecker::cycle_through(const Transactions& transactions, Locker& locker) {
  std::vector<LockTable::Wait*> listed;
  for (const auto& [id, one] : transactions.all())
    std::ranges::copy(one->unsettled_, std::back_inserter(listed));
  std::vector<Blocker> cycle = LockTable::find_deadlock(locker);
  for (const auto& [id, one] : transactions.all()) one->unsettled_.clear();
  for (LockTable::Wait* wait : listed) LockTable::unsettle(*wait);
  return cycle;
}

std::string WaitChecker::describe(const Transaction& update) {
  std::string text = fmt::format("locker {}: update {} of session {}, phase {}, followed by [{}]",
                                 update.id(), update.key, update.session,
                                 fmt::underlying(update.phase), fmt::join(update.watchers_, " "));
  const auto add = [&](std::string_view verb, Granule granule, const Lock& lock) {
    text += fmt::format(", {} {}:{:x}", verb, fmt::underlying(granule.level), granule.id);
    for (const auto& [letter, scope] : {std::pair('r', lock.read), std::pair('w', lock.write)}) {
      if (scope.intends) text += fmt::format(" i{}", letter);
      for (const auto [first, last] : scope.objects.ranges())
        text += fmt::format(" {}{:x}+{:x}", letter, first, last - first);
    }
    if (lock.bars_readers) text += " barring";
  };
  if (update.lenient_) text += ", lenient";
  for (const LockTable::Wait& wait : update.waits_) {
    if (!wait.lock.certified || wait.listed) add("awaits", wait.entry->granule, wait.lock);
  }
  for (const auto& [granule, hold] : update.holds_) {
    if (!hold->entry->queue.empty()) add("holds", granule, hold->lock);
  }
  return text;
}

void WaitChecker::strike_followers(const Transactions& transactions,
                                   std::vector<const Locker*> moving,
                                   std::set<std::uint64_t>& asleep) {
  for (std::size_t next = 0; next < moving.size(); ++next) {
    for (const std::uint64_t id : moving[next]->watchers_) {
      if (asleep.erase(id) > 0) moving.push_back(transactions.find(id));
    }
  }
}

std::optional<std::string> WaitChecker::check(const Transactions& transactions, Time now) {
  const auto report = [&](const Transaction& update, std::string_view what) {
    std::string text = fmt::format("locker {} {}", update.id(), what);
    for (const auto& [id, one] : transactions.all()) text += "\n  " + describe(*one);
    return text;
  };
  const auto timer_of = [](const Locker& locker) {
    return static_cast<const Transaction&>(locker).review_at;
  };
  const auto will_search = [&](const Blocker& member) {
    return static_cast<Transaction*>(member.locker)->wait.search_for_deadlock &&
           timer_of(*member.locker) <= now + polling;
  };
  // At the end of its last slice, it wakes the readers that it has come to let pass.
  const bool certifier_paused = std::ranges::any_of(transactions.all(), [](const auto& entry) {
    return entry.second->passed_ < entry.second->pass_.size();
  });
  std::vector<const Locker*> moving;
  std::set<std::uint64_t> asleep;
  for (const auto& [id, update] : transactions.all()) {
    const bool blocked = is_blocked(*update);
    // Callbacks, and room in the log, have wakers of their own.
    const bool awaits_locks = update->waiting() && !update->certification.unsettled &&
                              update->timeline.stage() == Timeline::Stage::locks;
    if (awaits_locks && !blocked && timer_of(*update) > now + polling && !certifier_paused) {
      return report(*update, "is free to go on, but sleeps");
    }
    if (blocked) {
      const std::vector<Blocker> cycle = cycle_through(transactions, *update);
      if (!cycle.empty() && std::ranges::none_of(cycle, will_search))
        return report(*update, "is in a deadlock that nobody will look for");
    }
    if (awaits_locks && blocked && timer_of(*update) == never) {
      asleep.insert(id);
    } else {
      moving.push_back(update.get());
    }
  }
  strike_followers(transactions, std::move(moving), asleep);
  if (asleep.empty()) return std::nullopt;
  return report(*transactions.find(*asleep.begin()), "waits, and nothing will wake it");
}

}  // namespace strake::core

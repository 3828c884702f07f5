#include "core/copy_table.hpp"

#include "base/probe.hpp"

namespace strake::core {

Standing CopyTable::standing(PageId page, SessionId session) const {
  const Run* run = find_in(runs_, run_of(page));
  if (run == nullptr) return Standing::untracked;
  const auto position = run->position(session);
  if (!run->has(position, session)) return Standing::untracked;
  const Holder& holder = run->holders[position];
  if ((holder.retained & bit(page)) != 0) return Standing::retained;
  return (holder.cached & bit(page)) != 0 ? Standing::unretained : Standing::untracked;
}

Standing CopyTable::track(PageId page, SessionId session, bool retain) {
  Run& run = runs_[run_of(page)];
  const auto position = run.position(session);
  if (!run.has(position, session)) {
    // No session may take more than an eighth of the table.
    HashSet<RunIndex>& own = runs_of_[session];
    if (load() >= capacity_ || own.size() > capacity_ / 8) {
      probe<"copy table full">();
      if (run.holders.empty()) runs_.erase(run_of(page));
      return Standing::untracked;
    }
    run.holders.insert(run.holders.begin() + position, Holder{session});
    own.insert(run_of(page));
    ++size_;
  }
  Holder& holder = run.holders[position];
  holder.cached |= bit(page);
  run.ever_cached |= bit(page);
  if (retain) {
    holder.retained |= bit(page);
    run.ever_retained |= bit(page);
  }
  return (holder.retained & bit(page)) != 0 ? Standing::retained : Standing::unretained;
}

void CopyTable::evict(PageId page, SessionId session) {
  Run* run = find_in(runs_, run_of(page));
  if (run == nullptr) return;
  const auto position = run->position(session);
  if (!run->has(position, session)) return;
  Holder& holder = run->holders[position];
  holder.cached &= ~bit(page);
  holder.retained &= ~bit(page);
  if (holder.cached != 0) return;
  runs_of_[session].erase(run_of(page));
  remove(run_of(page), session);
}

bool CopyTable::forget(SessionId session, std::size_t& budget) {
  HashSet<RunIndex>& own = runs_of_[session];
  for (auto index = own.begin(); index != own.end() && budget > 0; --budget) {
    remove(*index, session);
    own.erase(index++);
  }
  if (!own.empty()) return false;
  runs_of_.erase(session);
  return true;
}

std::size_t CopyTable::cost_of_invalidating(PageId page, SessionId writer) const {
  const Run* run = find_in(runs_, run_of(page));
  if (run == nullptr || (run->ever_cached & bit(page)) == 0) return 0;
  const auto copies = std::ranges::count_if(run->holders, [&](const Holder& holder) {
    return (holder.cached & bit(page)) != 0 && holder.session != writer;
  });
  return copies + run->holders.size() / holders_per_step;
}

CopyTable::Writer CopyTable::last_writer(PageId page) const {
  const Run* run = find_in(runs_, run_of(page));
  return run != nullptr ? run->writer : Writer{};
}

void CopyTable::remove(RunIndex index, SessionId session) {
  Run& run = runs_.at(index);
  run.holders.erase(run.holders.begin() + run.position(session));
  --size_;
  if (run.holders.empty()) runs_.erase(index);
}

}  // namespace strake::core

#include "store/pages/snapshots.hpp"

#include <atomic>

#include "base/probe.hpp"
#include "store/pages/expiry.hpp"

namespace strake {

bool Snapshot::expired() const { return pin_ && pin_->expired; }

namespace storage {

struct Snapshots::Hold : Snapshot::Pin {
  Hold(std::shared_ptr<Snapshots> snapshots, CommitNumber pinned)
      : owner(std::move(snapshots)), commit(pinned) {}
  Hold(const Hold&) = delete;
  Hold& operator=(const Hold&) = delete;
  ~Hold() { owner->unpin(commit); }

  const std::shared_ptr<Snapshots> owner;
  const CommitNumber commit;
};

std::optional<CommitNumber> LiveStates::last_to_see(CommitNumber from, CommitNumber until) const {
  if (until > newest()) return until - 1;
  const auto later = std::ranges::lower_bound(commits_, until);
  if (later == commits_.begin() || *std::prev(later) < from) return std::nullopt;
  return *std::prev(later);
}

std::optional<CommitNumber> LiveStates::oldest_from(CommitNumber commit) const {
  const auto found = std::ranges::lower_bound(commits_, commit);
  return found == commits_.end() ? std::nullopt : std::optional(*found);
}

Snapshot Snapshots::pin(CommitNumber commit) {
  auto pin = std::make_shared<Hold>(shared_from_this(), commit);
  const Latched held(latch_);
  live_.emplace(commit, Live{pin.get()});
  commits_.push_back(commit);
  return {commit, std::move(pin)};
}

LiveStates Snapshots::live() const {
  const Latched held(latch_);
  return LiveStates(commits_);
}

void Snapshots::keep(CommitNumber snapshot, PageId page) {
  const Latched held(latch_);
  if (const auto found = live_.find(snapshot); found != live_.end()) {
    found->second.pages.push_back(page);
  } else {
    released_.push_back({page});
  }
}

std::vector<PageId> Snapshots::take_released(std::size_t limit) {
  std::vector<PageId> taken;
  const Latched held(latch_);
  while (!released_.empty() && taken.size() < limit) {
    taken.push_back(released_.front().back());
    released_.front().pop_back();
    if (released_.front().empty()) released_.pop_front();
  }
  return taken;
}

bool Snapshots::can_release() const {
  const Latched held(latch_);
  return !released_.empty() || (!commits_.empty() && commits_.front() < passed_to_);
}

void Snapshots::note_holders(std::vector<ViewHolder> holders) {
  const Latched held(latch_);
  holders_.swap(holders);
}

bool Snapshots::expire_one() {
  std::vector<ExpendableState> states;
  std::vector<ViewHolder> holders;
  {
    const Latched held(latch_);
    for (const CommitNumber commit : commits_) {
      if (commit >= passed_to_) break;
      states.push_back({commit, live_.at(commit).pages.size()});
      if (holders_.empty()) break;
    }
    holders = holders_;
  }
  if (states.empty()) return false;
  const CommitNumber chosen = choose_to_expire(states, holders);

  const Latched held(latch_);
  if (const Live* live = find_in(live_, chosen)) {
    probe<"snapshot expired">();
    live->pin->expired = true;
    release(chosen);
  }
  return true;
}

void Snapshots::unpin(CommitNumber commit) {
  const Latched held(latch_);
  release(commit);
}

void Snapshots::release(CommitNumber commit) {
  const auto snapshot = live_.find(commit);
  if (snapshot == live_.end()) return;  // It has expired.
  commits_.erase(std::ranges::lower_bound(commits_, commit));
  if (!snapshot->second.pages.empty()) released_.push_back(std::move(snapshot->second.pages));
  live_.erase(snapshot);
}

}  // namespace storage
}  // namespace strake

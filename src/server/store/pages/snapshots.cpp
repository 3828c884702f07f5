#include "store/pages/snapshots.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <ranges>
#include <utility>

#include "base/probe.hpp"
#include "store/pages/page_index.hpp"

namespace strake {

struct Snapshot::Pin : std::enable_shared_from_this<Pin> {
  Pin(std::shared_ptr<storage::Snapshots> snapshots, CommitNumber pinned)
      : owner(std::move(snapshots)), commit(pinned) {}
  Pin(const Pin&) = delete;
  Pin& operator=(const Pin&) = delete;
  ~Pin() {
    if (owner) owner->unpin(commit);
  }

  const std::shared_ptr<storage::Snapshots> owner;  // Null for a revision.
  const CommitNumber commit;
  // Readers look at this for each page, so it keeps clear of the count of owners in front.
  std::array<std::byte, 64> padding{};
  std::atomic<bool> expired = false;
};

class storage::Snapshots::BackupHold {
 public:
  explicit BackupHold(std::shared_ptr<Snapshot::Pin> pin) : pin_(std::move(pin)) {
    Snapshots& owner = *pin_->owner;
    const MutexLock lock(owner.mutex_);
    if (pin_->expired) return;
    owner.backups_.insert(pin_->commit);
    owner.has_backups_ = true;
  }
  BackupHold(const BackupHold&) = delete;
  BackupHold& operator=(const BackupHold&) = delete;

  ~BackupHold() {
    Snapshots& owner = *pin_->owner;
    const MutexLock lock(owner.mutex_);
    if (pin_->expired) return;
    owner.backups_.erase(owner.backups_.find(pin_->commit));
    owner.has_backups_ = !owner.backups_.empty();
  }

 private:
  std::shared_ptr<Snapshot::Pin> pin_;
};

Snapshot Snapshot::for_backup() const {
  if (!pin_->owner) return *this;
  const auto hold = std::make_shared<storage::Snapshots::BackupHold>(pin_->shared_from_this());
  return {commit_, {hold, pin_.get()}};
}

bool Snapshot::expired() const { return pin_ && pin_->expired; }

void Snapshot::make_current() const { pin_->owner->current_ = commit_; }

void Snapshot::note_viewers(std::vector<std::vector<CommitNumber>> users) const {
  const MutexLock lock(pin_->owner->mutex_);
  pin_->owner->users_.swap(users);
}

namespace storage {

Snapshot Snapshots::pin(CommitNumber commit) {
  auto pin = std::make_shared<Snapshot::Pin>(shared_from_this(), commit);
  const MutexLock lock(mutex_);
  live_.emplace_hint(live_.end(), commit, Live{pin.get()});
  return {commit, std::move(pin)};
}

Snapshot Snapshots::of_revision(CommitNumber commit) {
  return {commit, std::make_shared<Snapshot::Pin>(nullptr, commit)};
}

void Snapshots::end_revision(const Snapshot& state) { state.pin_->expired = true; }

std::optional<CommitNumber> Snapshots::newest_before(CommitNumber commit) const {
  const MutexLock lock(mutex_);
  const auto after = live_.lower_bound(commit);
  return after == live_.begin() ? std::nullopt : std::optional(std::prev(after)->first);
}

std::optional<CommitNumber> Snapshots::oldest_from(CommitNumber commit) const {
  const MutexLock lock(mutex_);
  const auto found = live_.lower_bound(commit);
  return found == live_.end() ? std::nullopt : std::optional(found->first);
}

std::vector<CommitNumber> Snapshots::backups() const {
  if (!has_backups_) return {};
  const MutexLock lock(mutex_);
  return {backups_.begin(), backups_.end()};
}

void Snapshots::keep(CommitNumber snapshot, PageId page, CommitNumber version) {
  constexpr std::size_t most_samples = 128;
  const MutexLock lock(mutex_);
  const auto found = live_.find(snapshot);
  if (found == live_.end()) return released_.push_back({page});
  Live& state = found->second;
  if (state.pages.size() % state.stride == 0) state.sample.push_back(version);
  state.pages.push_back(page);
  if (state.sample.size() < most_samples) return;
  for (std::size_t i = 0; i < most_samples / 2; ++i) state.sample[i] = state.sample[2 * i];
  state.sample.resize(most_samples / 2);
  state.stride *= 2;
}

// A version is listed under the newest state that sees it, and seen by all back to its own commit.
double Snapshots::seen_by(std::span<const States::value_type> states) const {
  double seen = 0;
  for (auto later = states.front(); later != live_.end(); ++later) {
    if (states.size() > 1 && states[1] == later) states = states.subspan(1);
    const Live& state = later->second;
    if (state.sample.empty()) continue;
    const auto shared = std::ranges::count_if(
        state.sample, [&](CommitNumber version) { return version <= states.front()->first; });
    seen += static_cast<double>(state.pages.size() * shared) / state.sample.size();
  }
  return seen;
}

// A state ends for all who view it. So each is judged by the viewer that keeps the least.
Snapshots::States Snapshots::sparing_the_modest(States states,
                                                std::span<const States> users) const {
  std::map<CommitNumber, double> least;
  for (const auto state : states) least[state->first] = std::numeric_limits<double>::max();
  for (const States& user : users) {
    std::optional<double> kept;
    for (const auto state : user) {
      const auto shared = least.find(state->first);
      if (shared == least.end()) continue;
      if (!kept) kept = seen_by(user);
      shared->second = std::min(shared->second, *kept);
    }
  }
  const double most = std::ranges::max(least | std::views::values);
  std::erase_if(states, [&](const auto state) { return least.at(state->first) < most / 2; });
  return states;
}

std::vector<PageId> Snapshots::take_released(std::size_t limit) {
  constexpr int most_takes = 32;
  std::vector<PageId> taken;
  for (int take = 0; take < most_takes && append_released(taken, limit); ++take) sort_unique(taken);
  return taken;
}

bool Snapshots::append_released(std::vector<PageId>& taken, std::size_t limit) {
  const std::size_t before = taken.size();
  const MutexLock lock(mutex_);
  while (!released_.empty() && taken.size() < limit) {
    taken.push_back(released_.front().back());
    released_.front().pop_back();
    if (released_.front().empty()) released_.pop_front();
  }
  return taken.size() > before;
}

bool Snapshots::oldest_is_expendable() const {
  return !live_.empty() && live_.begin()->first < current_;
}

bool Snapshots::can_release() const {
  const MutexLock lock(mutex_);
  return !released_.empty() || oldest_is_expendable();
}

bool Snapshots::expire_oldest(bool spare_backups, double excess) {
  const MutexLock lock(mutex_);
  if (!oldest_is_expendable()) return false;
  probe<"snapshot expired">();
  const auto spared = [&](CommitNumber commit) STRAKE_REQUIRES(mutex_) {
    return commit >= current_ || (spare_backups && backups_.contains(commit));
  };
  const auto first = std::ranges::find_if(
      live_, [&](const auto& state) STRAKE_REQUIRES(mutex_) { return !spared(state.first); });
  States chosen{first == live_.end() ? live_.begin() : first};
  std::vector<States> users;
  for (const std::vector<CommitNumber>& user : users_) {
    States& states = users.emplace_back();
    for (const CommitNumber commit : user) {
      const auto state = live_.find(commit);
      if (state != live_.end() && !spared(commit)) states.push_back(state);
    }
  }
  const States* greediest = nullptr;
  double most = users.empty() ? 0 : seen_by(chosen);
  for (const States& states : users) {
    if (states.size() < 2) continue;  // One state sees no more old versions than an older one.
    const double kept = seen_by(states);
    if (kept <= most) continue;
    most = kept;
    greediest = &states;
  }
  if (greediest != nullptr) chosen = sparing_the_modest(*greediest, users);
  // With fewer than a 64th, choosing would be quadratic.
  const auto more =
      static_cast<std::size_t>(static_cast<double>(chosen.size()) * std::max(excess, 1.0 / 64));
  chosen.resize(std::min(chosen.size(), 1 + more));
  for (const auto state : chosen) {
    state->second.pin->expired = true;
    release(state);
  }
  return true;
}

// A state ends for all who view it. Each hold owns its pin once, so any other owner is a view.
std::optional<CommitNumber> Snapshots::expendable_backup() const {
  for (const CommitNumber commit : backups_) {
    const long owners = live_.at(commit).pin->weak_from_this().use_count();
    if (commit < current_ && std::cmp_equal(owners, backups_.count(commit))) return commit;
  }
  return std::nullopt;
}

bool Snapshots::can_expire_backup() const {
  const MutexLock lock(mutex_);
  return expendable_backup().has_value();
}

bool Snapshots::has_released() const {
  const MutexLock lock(mutex_);
  return !released_.empty();
}

bool Snapshots::expire_backup() {
  const MutexLock lock(mutex_);
  const auto backup = expendable_backup();
  if (!released_.empty() || !backup) return false;
  const auto state = live_.find(*backup);
  state->second.pin->expired = true;
  release(state);
  return true;
}

void Snapshots::unpin(CommitNumber commit) {
  const MutexLock lock(mutex_);
  if (const auto found = live_.find(commit); found != live_.end()) release(found);
}

void Snapshots::release(std::map<CommitNumber, Live>::iterator snapshot) {
  if (!snapshot->second.pages.empty()) released_.push_back(std::move(snapshot->second.pages));
  if (backups_.erase(snapshot->first) > 0) has_backups_ = !backups_.empty();
  live_.erase(snapshot);
}

}  // namespace storage
}  // namespace strake

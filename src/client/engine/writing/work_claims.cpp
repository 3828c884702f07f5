// How a Work's commit is checked against the claims that its connection has lost.
#include <ranges>

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "base/probe.hpp"
#include "engine/commit_start.hpp"
#include "engine/reading/last_changes.hpp"
#include "engine/writing/work.hpp"

namespace strake::client {
namespace {

[[noreturn]] void refuse(const LastChange& change) {
  probe<"save under a lost claim refused">();
  throw ClaimLost(fmt::format("the claim on object {} was lost, and someone else {} changed it; "
                              "claim it again, read it on the thread that saves, merge "
                              "their change, and save under the new claim",
                              fmt::underlying(change.object), change.certain ? "has" : "may have"),
                  change.object);
}

}  // namespace

void Work::note_read_after_loss(ObjectId id) {
  if (!client_.may_have_claimed(id)) return;
  const Lock lock = participant_.lock();
  if (!client_.claimed_.knows(id) || writes_.find(id) != nullptr) return;
  if (participant_.footprint().failure || participant_.current() == nullptr) return;
  client_.claimed_.note_read(id, participant_.state(), client_.link_->thread());
}

std::vector<LastChange> Work::last_changes_to(Lock& lock,
                                              std::span<const ClaimedObjects::Entry> entries) {
  ClaimedObjects& claimed = client_.claimed_;
  const ClaimedObjects::IsHeld is_held = std::bind_front(&Client::has_claim, &client_);
  participant_.raise_failure();
  const std::uint64_t restores = client_.counters_.restores;
  std::vector<LastChange> changes;
  for (const ClaimedObjects::Entry& entry : entries) {
    const CommitNumber since = claimed.unchanged_through(entry, restores);
    if (changes.empty() || changes.back().object != entry.first) {
      changes.push_back({entry.first, since});
    }
    LastChange& change = changes.back();
    change.since = std::min(change.since, since);
    change.through = std::max(change.through, std::min(claimed.left_by(entry, restores),
                                                       claimed.held_from(entry.first, is_held)));
  }
  const auto keep_progress = [&]() STRAKE_REQUIRES(client_mutex) {  // For a rerun.
    for (auto change = changes.begin(); const ClaimedObjects::Entry& entry : entries) {
      if (change->object != entry.first) ++change;
      claimed.note_unchanged(entry, {restores, change->since});
    }
  };
  lock.unlock();
  try {
    find_last_changes(participant_, reader_, changes);
  } catch (const Error&) {
    lock.lock();
    keep_progress();
    throw;
  }
  lock.lock();
  keep_progress();
  participant_.raise_failure();
  return changes;
}

void Work::date_left_claims(std::vector<ClaimedObjects::Entry> entries) {
  std::ranges::sort(entries);
  entries.erase(std::ranges::unique(entries).begin(), entries.end());
  const auto ids = entries | std::views::keys;
  prefetch(std::vector(ids.begin(), ids.end()));
  for (const ObjectId id : ids) std::ignore = reader_.find(id);
  CommitStart pin(client_);
  std::ignore = pin.take();
  Lock lock = participant_.lock();
  client_.settle_claimed(lock);
  ClaimedObjects& claimed = client_.claimed_;
  std::erase_if(entries, [&](const auto& entry) {
    client_mutex.assume_held();
    return !claimed.is_checked(entry);
  });
  const std::vector<LastChange> changes = last_changes_to(lock, entries);
  const std::uint64_t restores = client_.counters_.restores;
  for (auto change = changes.begin(); const ClaimedObjects::Entry& entry : entries) {
    if (change->object != entry.first) ++change;
    claimed.date(entry, {restores, change->through}, {restores, change->commit});
  }
}

// The transaction locks what it checks, so nobody can change that before it commits.
void Work::check_lost_claims(Lock& lock, std::span<const Redo> parts,
                             ClaimedObjects::Moment began) {
  ClaimedObjects& claimed = client_.claimed_;
  std::vector<ClaimedObjects::Entry> entries = claimed.to_check(
      parts, began, client_.counters_.sessions, std::bind_front(&Client::has_claim, &client_));
  erase_if(only_added_, [&](ObjectId id) {  // Its page may have been cleared since.
    const WriteSet::Write* write = writes_.find(id);
    return write == nullptr || !write->kind;
  });
  std::erase_if(entries, [&](const auto& entry) {
    client_mutex.assume_held();
    return claimed.ignores(entry, only_added_);
  });
  if (entries.empty()) return;
  client_.settle_claimed(lock);
  lock.unlock();
  HashSet<ObjectId> revived;
  // Clearing a damaged page covers objects that have already gone, and does not change those.
  std::erase_if(entries, [&](const ClaimedObjects::Entry& entry) {
    if (reader_.find(entry.first)) return false;
    const WriteSet::Write* write = writes_.find(entry.first);
    if (write == nullptr || !write->kind) return true;
    revived.insert(entry.first);
    return false;
  });
  std::ranges::sort(entries);
  lock.lock();
  const std::vector<LastChange> changes = last_changes_to(lock, entries);

  // The error names one object. It also tells of all that are left, since no held() can.
  const LastChange* named = nullptr;
  std::set<protocol::Key> telling;
  for (auto change = changes.begin(); const ClaimedObjects::Entry& entry : entries) {
    if (change->object != entry.first) ++change;
    const ClaimedObjects::Save save{began, client_.link_->thread(), revived.contains(entry.first)};
    if (claimed.admit(entry, {client_.counters_.restores, change->commit}, save)) continue;
    if (named == nullptr) named = &*change;
    // An interrupted caller raises something else, and so tells nobody.
    if (client_.link_->interrupted()) break;
    if (claimed.note_refusal(entry, save) || named == &*change) telling.insert(entry.second);
  }
  for (const protocol::Key claim : telling) client_.tell_of_loss(claim);
  if (named != nullptr) refuse(*named);
}

}  // namespace strake::client

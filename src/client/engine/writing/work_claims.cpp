// How a Work's commit is checked against the claims that its connection has lost.
#include <fmt/format.h>
#include <strake/errors.hpp>

#include "base/probe.hpp"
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
  const Lock lock = participant_.lock();
  if (!client_.claimed_.knows(id) || writes_.find(id) != nullptr) return;
  if (participant_.footprint().failure || participant_.current() == nullptr) return;
  client_.claimed_.note_read(id, participant_.state(), client_.link_->thread());
}

// The transaction locks what it checks, so nobody can change that before it commits.
void Work::check_lost_claims(Lock& lock, std::span<const Redo> parts,
                             ClaimedObjects::Moment began) {
  ClaimedObjects& claimed = client_.claimed_;
  const ClaimedObjects::IsHeld is_held = std::bind_front(&Client::has_claim, &client_);
  std::vector<ClaimedObjects::Entry> entries =
      claimed.to_check(parts, began, client_.counters_.sessions, is_held);
  if (entries.empty()) return;
  client_.settle_claimed(lock);
  lock.unlock();
  // Clearing a damaged page covers objects that have already gone, and does not change those.
  std::erase_if(entries, [&](const ClaimedObjects::Entry& entry) {
    const WriteSet::Write* write = writes_.find(entry.first);
    return !reader_.find(entry.first) && (write == nullptr || !write->kind);
  });
  lock.lock();
  participant_.raise_failure();

  std::ranges::sort(entries);
  const std::uint64_t restores = client_.counters_.restores;
  std::vector<LastChange> changes;
  for (const ClaimedObjects::Entry& entry : entries) {
    const CommitNumber since = claimed.unchanged_through(entry, restores);
    if (changes.empty() || changes.back().object != entry.first) {
      changes.push_back({entry.first, since, claimed.held_from(entry.first, is_held)});
    }
    changes.back().since = std::min(changes.back().since, since);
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

  auto entry = entries.begin();
  for (const LastChange& change : changes) {
    std::vector<protocol::Key> refusing;
    for (; entry != entries.end() && entry->first == change.object; ++entry) {
      const ClaimedObjects::Save save{began, client_.link_->thread()};
      if (!claimed.admit(*entry, {restores, change.commit}, save)) {
        refusing.push_back(entry->second);
      }
    }
    for (const protocol::Key claim : refusing) client_.tell_of_loss(claim);
    if (!refusing.empty()) refuse(change);
  }
}

}  // namespace strake::client

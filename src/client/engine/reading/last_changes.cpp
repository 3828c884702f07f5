#include "engine/reading/last_changes.hpp"

#include <deque>
#include <ranges>

#include "base/probe.hpp"
#include "engine/reading/page_stream.hpp"

namespace strake::client {
namespace {

// Of objects' histories at once. Each may have the server read its disk.
constexpr std::size_t most_searches = 16;

bool is_open(const LastChange& change) { return change.commit > change.since && !change.certain; }

// Call when the answer has been lowered.
void note_if_unchanged(LastChange& change) {
  if (change.commit <= change.since) change.since = std::max(change.since, change.through);
}

// The server sends no page that is as old as the transaction's state, but tells each one's version.
void bound_by_pages(Participant& participant, Reader& reader, std::span<LastChange> wanted) {
  Participant::Lock lock = participant.lock();
  participant.raise_failure();
  const CommitNumber now = participant.state().commit;
  lock.unlock();
  PageStream stream(participant, reader);
  stream.read_once(now);
  HashMap<PageId, CommitNumber> versions;
  for (LastChange& one : wanted) {
    one.through = std::min(one.through, now);
    if (one.through != one.since && versions.emplace(page_of(one.object), now).second) {
      stream.push({page_of(one.object), 1}, limits::page / 64);
    }
  }
  for (auto pages = stream.next(); !pages.empty(); pages = stream.next()) {
    for (const protocol::PageReply& page : pages) versions[page.page] = page.version;
  }
  for (LastChange& one : wanted) {
    const CommitNumber* version = find_in(versions, page_of(one.object));
    one.commit = version != nullptr ? std::min(*version, one.through) : one.through;
    note_if_unchanged(one);
  }
}

// Reads the trail forwards, for all the objects at once.
class ForwardReading {
 public:
  ForwardReading(Participant& participant, std::span<LastChange> wanted)
      : participant_(participant), wanted_(wanted), found_(wanted.size()) {}

  // A busy trail is long, so it takes no more round trips than their histories would. Gives the
  // last commit that it has read, if any.
  std::optional<CommitNumber> run() {
    std::vector<ObjectId> ids;
    CommitNumber first = ~CommitNumber{0};
    for (const LastChange& one : wanted_ | std::views::filter(is_open)) {
      ids.push_back(one.object);
      first = std::min(first, one.since);
    }
    const std::size_t most_requests = 1 + (ids.size() / most_searches);
    protocol::ListCommits request{{participant_.history(), first}, UINT32_MAX, {}, by_page(ids)};
    Participant::Lock lock = participant_.lock();
    for (std::size_t i = 0; i < most_requests && std::ranges::any_of(wanted_, is_open); ++i) {
      participant_.raise_failure();
      probe<"trail asked about a lost claim">();
      const auto call = participant_.ask(request);
      const auto* listing = std::get_if<trail::Listing>(&participant_.await(lock, *call));
      if (listing == nullptr || listing->next.history != participant_.history()) break;
      for (const trail::Entry& entry : listing->entries) take(entry);
      request.after = listing->next;
      settle_through(request.after.commit);
      if (!listing->more) break;
    }
    return request.after.commit > first ? std::optional(request.after.commit) : std::nullopt;
  }

 private:
  void take(const trail::Entry& entry) {
    for (const trail::Item& item : entry.items) {
      auto one =
          std::ranges::lower_bound(wanted_, object_id(item.page, 0), {}, &LastChange::object);
      for (; one != wanted_.end() && page_of(one->object) == item.page; ++one) {
        if (item.covers(one->object) && entry.position.commit <= one->commit) {
          found_[one - wanted_.begin()] = entry.position.commit;
        }
      }
    }
  }

  void settle_through(CommitNumber last) {
    for (std::size_t i = 0; i < wanted_.size(); ++i) {
      LastChange& one = wanted_[i];
      if (!is_open(one)) continue;
      if (found_[i] <= one.since) {
        one.since = std::max(one.since, std::min(last, one.commit));
        note_if_unchanged(one);
      } else if (one.commit <= last) {
        one.commit = found_[i];
        one.certain = true;
      }
    }
  }

  Participant& participant_;
  std::span<LastChange> wanted_;
  std::vector<CommitNumber> found_;  // For each, the last commit so far that changed it.
};

// Lowers the answer by the object's history up to it. Says whether to search on from there.
bool narrow(LastChange& change, const trail::Listing& found, std::uint64_t history) {
  const auto commit_at = [&](const TrailPosition& position) {
    return position.history == history ? position.commit : 0;
  };
  if (commit_at(found.newest) < change.commit) return false;
  if (!found.entries.empty()) {
    change.commit = commit_at(found.entries.front().position);
    change.certain = true;
    return false;
  }
  const CommitNumber unsearched =
      found.more ? std::max<CommitNumber>(commit_at(found.next), 1) - 1 : commit_at(found.begins);
  if (unsearched >= change.commit) return false;
  change.commit = unsearched;
  return found.more;
}

// A history ends at a gap only if it has nothing after that. The failure tells where the gap
// begins. If that is before `read`, the gap is older than all that was read, and so does not
// matter.
bool is_an_older_gap(const protocol::Reply& reply, std::uint64_t history, CommitNumber read) {
  const auto* failure = std::get_if<protocol::Failure>(&reply);
  if (failure == nullptr || failure->cause != protocol::Cause::trail_gap) return false;
  const TrailPosition first_missing = TrailPosition::parse(failure->holder);
  return first_missing.history != history || first_missing.commit <= read;
}

// Any other gap, or a server that has no trail, leaves an answer as it is.
void search_histories(Participant& participant, std::span<LastChange> wanted,
                      std::optional<CommitNumber> read) {
  const std::uint64_t history = participant.history();
  std::deque<LastChange*> unasked;
  for (LastChange& one : wanted | std::views::filter(is_open)) unasked.push_back(&one);
  std::deque<std::pair<LastChange*, std::shared_ptr<Call>>> asked;
  Participant::Lock lock = participant.lock();
  while (!unasked.empty() || !asked.empty()) {
    participant.raise_failure();
    if (!unasked.empty() &&
        (asked.empty() || (asked.size() < most_searches && participant.may_ask_ahead()))) {
      LastChange* one = unasked.front();
      unasked.pop_front();
      asked.emplace_back(
          one, participant.ask(protocol::ListChanges{one->object, {history, one->commit + 1}, 1}));
      continue;
    }
    const auto [one, call] = std::move(asked.front());
    asked.pop_front();
    const protocol::Reply& reply = participant.await(lock, *call);
    if (const auto* found = std::get_if<trail::Listing>(&reply)) {
      if (narrow(*one, *found, history) && is_open(*one)) unasked.push_back(one);
    } else if (read && one->since >= *read && is_an_older_gap(reply, history, *read)) {
      one->commit = one->since;
    }
    note_if_unchanged(*one);
  }
}

}  // namespace

void find_last_changes(Participant& participant, Reader& reader, std::span<LastChange> wanted) {
  bound_by_pages(participant, reader, wanted);
  while (!wanted.empty()) {
    const auto batch = wanted.first(std::min(wanted.size(), limits::watched));  // For one request.
    wanted = wanted.subspan(batch.size());
    if (std::ranges::none_of(batch, is_open)) continue;
    search_histories(participant, batch, ForwardReading(participant, batch).run());
  }
}

}  // namespace strake::client

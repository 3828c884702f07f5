#include "engine/reading/last_changes.hpp"

#include <deque>

#include "base/probe.hpp"
#include "engine/reading/page_stream.hpp"

namespace strake::client {
namespace {

// Each may have the server read its disk.
constexpr std::size_t most_searches = 4;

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
  }
}

// Lowers the answer by what the trail has up to it. Says whether to search on from there.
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

// A gap, or a server that has no trail, leaves an answer as it is.
void search_trail(Participant& participant, std::span<LastChange> wanted) {
  std::deque<LastChange*> unasked;
  for (LastChange& one : wanted) unasked.push_back(&one);
  std::deque<std::pair<LastChange*, std::shared_ptr<Call>>> asked;
  Participant::Lock lock = participant.lock();
  while (!unasked.empty() || !asked.empty()) {
    participant.raise_failure();
    if (!unasked.empty() &&
        (asked.empty() || (asked.size() < most_searches && participant.may_ask_ahead()))) {
      LastChange& one = *unasked.front();
      unasked.pop_front();
      if (one.commit <= one.since) continue;
      probe<"trail asked about a lost claim">();
      asked.emplace_back(&one, participant.ask(protocol::ListChanges{
                                   one.object, {participant.history(), one.commit + 1}, 1}));
      continue;
    }
    const auto [one, call] = std::move(asked.front());
    asked.pop_front();
    const auto* found = std::get_if<trail::Listing>(&participant.await(lock, *call));
    if (found != nullptr && narrow(*one, *found, participant.history())) unasked.push_back(one);
  }
}

}  // namespace

void find_last_changes(Participant& participant, Reader& reader, std::span<LastChange> wanted) {
  bound_by_pages(participant, reader, wanted);
  search_trail(participant, wanted);
}

}  // namespace strake::client

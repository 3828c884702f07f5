// How a Work commits.
#include <deque>
#include <ranges>

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "engine/writing/work.hpp"

namespace strake::client {
namespace {

using protocol::Cause;

// Few enough that a callback's answer is never far behind them.
constexpr std::size_t parts_in_flight = 4;

[[noreturn]] void throw_in_doubt(const TransactionId& id) {
  try {
    throw OutcomeUnknown(
        fmt::format("the commit of transaction {} was not answered; ask for its outcome",
                    id.to_string()),
        id);
  } catch (const std::bad_alloc&) {
    throw OutcomeUnknown({}, id);  // The doubt matters more than the message.
  }
}

// It names every field, so that a new one cannot be overlooked.
bool changes_nothing(const protocol::Commit& commit) {
  const auto& [key, sequence, last_part, check_outs, revision] = commit;
  return last_part.size() == 0 && !revision &&
         (!check_outs || (!check_outs->change && check_outs->dropped_files.empty()));
}

}  // namespace

void Work::send_parts(Lock& lock, std::span<const Redo> parts) {
  // A crowd of large commits then waits for its turns here, and not in the server's memory. A
  // rerun may need that round trip to end within its grace.
  if (parts.size() >= parts_in_flight && participant_.footprint().begin.retries == 0) {
    const auto leave = participant_.ask(protocol::CommitPart{participant_.footprint().key, {}});
    std::ignore = expect<protocol::Done>(participant_.await(lock, *leave));
  }
  std::deque<std::shared_ptr<Call>> calls;
  for (auto next = parts.begin(); next != parts.end() || !calls.empty();) {
    if (next != parts.end() && calls.size() < parts_in_flight) {
      calls.push_back(
          participant_.ask(protocol::CommitPart{participant_.footprint().key, *next++}));
    } else {
      std::ignore = expect<protocol::Done>(participant_.await(lock, *calls.front()));
      calls.pop_front();
    }
  }
}

// Builds the pages as the commit will leave them, on a thread that would otherwise only wait.
void Work::foresee(Lock& lock, Call& commit) {
  decltype(commit.foreseen) pages;
  auto changes = std::views::join(std::views::transform(commit.parts, &Redo::pages));
  for (const PageRedo& redo : changes) {
    const auto* copy = client_.cache_.find(redo.page);
    if (copy != nullptr && copy->tracked()) pages[redo.page].first = copy->image;
  }
  lock.unlock();
  try {
    for (const PageRedo& redo : changes) {
      auto* page = find_in(pages, redo.page);
      if (page != nullptr) page->second = apply_redo(page->first, {&redo.records, 1});
    }
  } catch (const std::exception&) {
    pages.clear();  // They are built when the answer comes.
  }
  lock.lock();
  commit.foreseen = std::move(pages);
}

void Work::learn_habits(const Call& commit) {
  const Footprint& footprint = participant_.footprint();
  Client::Current* current = participant_.current();
  if (current == nullptr || footprint.begin.yields) return;
  try {
    current->session.habits().learn(footprint, commit.parts, client_.cache_, client_.now());
  } catch (const std::bad_alloc&) {
    current->session.habits() = {};
  }
}

// Says whether the commit was answered. Whatever else happens here, it may have been sent.
bool Work::send_commit(Lock& lock, protocol::Commit request,
                       const std::shared_ptr<Call>& call) noexcept {
  client_.contain([&]() STRAKE_REQUIRES(client_mutex) {
    if (!client_.claimed_.empty())
      client_.claimed_.note_commit(id_, participant_.state(), call, only_added_);
    client_.ask(std::move(request), call, &participant_.footprint());
    learn_habits(*call);
    foresee(lock, *call);
    std::ignore = participant_.answered(lock, *call);
  });
  return call->reply.has_value();
}

void Work::lock_presumed_ids() {
  std::vector<ObjectId> unwritten;
  // No other thread changes them.
  for (const auto& [page, serials] : participant_.footprint().presumed_free) {
    for_each_id(page, serials, [&](ObjectId id) {
      if (writes_.find(id) == nullptr) unwritten.push_back(id);
    });
  }
  if (unwritten.empty()) return;
  reader_.prefetch(unwritten, limits::page);
  // If one is in use, the notice of its adoption has come too.
  for (const ObjectId id : unwritten) std::ignore = reader_.find(id);
}

CommitNumber Work::commit(std::optional<ClaimedObjects::Moment> began) {
  ran_to_end_ = true;
  lock_presumed_ids();
  std::vector<Redo> parts = writes_.redo();
  if (parts.size() > 1) send_excess_orders(parts);
  Lock lock = participant_.lock();
  participant_.raise_failure();
  rely_on_check_outs(lock, parts);
  if (began) check_lost_claims(lock, parts, *began);
  Footprint& footprint = participant_.footprint();
  protocol::Commit request{{}, id_.sequence, parts.back(), check_out_terms_, revision_change_};
  if (footprint.overruled) {
    // It has lost its locks. If it was a view after all, it commits to make its id's outcome true.
    if (parts.size() > 1 || !changes_nothing(request)) footprint.fail(*footprint.overruled);
    participant_.raise_failure();
    participant_.start_afresh();
  }
  request.key = footprint.key;
  footprint.undisclosed_writes.clear();  // The redo names them.
  send_parts(lock, std::span(parts).first(parts.size() - 1));
  check_taken_ids();
  check_adds(parts);

  const auto call = std::make_shared<Call>(Call{.parts = std::move(parts)});
  // An id is in one commit at a time, so a verdict on it is a verdict on this one.
  if (id_given_) {
    client_.require_unused(lock, id_);
    client_.current_->unused.erase(id_.sequence);
  }
  if (!send_commit(lock, std::move(request), call)) throw_in_doubt(id_);
  if (auto* failure = std::get_if<protocol::Failure>(&*call->reply)) {
    if (id_given_ && failure->cause != Cause::settled && client_.issued_now(id_)) {
      client_.current_->unused.insert(id_.sequence);
    }
    if (footprint.overruled && !footprint.failure) {  // It may begin afresh, as above.
      lock.unlock();
      return commit();
    }
    note_lost_check_out(lock, *failure, call->parts);
    doubt_sizes(*failure);
    // A Loss, which comes first, says more than the reply to a commit that crossed it.
    footprint.fail(footprint.overruled.value_or(*failure));
    participant_.raise_failure();
  }
  participant_.finish(true);
  return expect<protocol::Committed>(*call->reply).commit;
}

}  // namespace strake::client

#include "engine/client.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "model/limits.hpp"
#include "model/sequence.hpp"

namespace strake::client {
namespace {

using namespace std::chrono_literals;
using protocol::Cause;

}  // namespace

void check_label(const std::string& label) {
  if (label.size() > limits::label) {
    throw LimitExceeded(fmt::format("a label may be {} bytes long; shorten it", limits::label));
  }
}

Client::Client(std::unique_ptr<Link> link, Settings settings)
    : link_(std::move(link)),
      settings_(std::move(settings)),
      cache_(settings_.cache_bytes),
      stored_(settings_.keeper ? settings_.keeper->load(settings_.cache_bytes) : std::nullopt),
      trouble_{Cause::unavailable, "it has not answered"} {
  check_label(settings_.label);
  link_->start(*this);
  Lock lock(mutex_);
  try {
    search();
    await_session(lock, deadline());
  } catch (...) {
    closing_ = true;
    lock.unlock();
    link_->stop();
    throw;
  }
}

Client::~Client() {
  if (disowned_) {
    // Its socket is the parent's, and its locks may be held by threads that did not come along.
    std::ignore = link_.release();
    std::ignore = waiters_.release();
    return;
  }
  {
    const Lock lock(mutex_);
    tell(protocol::Goodbye{});
    closing_ = true;
    if (settings_.keeper && current_) {
      witness_ = current_->session.witness();
      contain([&]() STRAKE_REQUIRES(client_mutex) { current_->session.end({}); });
    }
    current_.reset();
  }
  link_->stop();
  if (settings_.keeper) store_cache();
}

void Client::store_cache() noexcept try {
  Lock lock(mutex_);
  // What is stored stays right, so it is worth replacing only if this process has had to fetch.
  constexpr std::size_t share_worth_storing = 50;
  const bool has_news = counters_.bytes_received > stored_bytes_ / share_worth_storing ||
                        cache_.bytes() > stored_bytes_ + stored_bytes_ / share_worth_storing;
  if (broken_ || !witness_ || !has_news) return;
  const StoredCache cache{protocol::CachedState::of(*witness_),
                          cache_.copies_to_store(witness_->commit)};
  lock.unlock();
  settings_.keeper->save(cache);
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the next start fetches more.
}

void Client::disown() noexcept {
  disowned_ = true;
  contain([&]() STRAKE_REQUIRES(client_mutex) {
    trouble_ = {Cause::misuse,
                "this connection belongs to the process that forked this one: connect again here"};
    if (current_) current_->session.fail_all(trouble_);
  });
  current_.reset();
  broken_ = false;
}

void Client::check_process() const {
  if (disowned_) trouble_.raise();
}

bool Client::barred() const { return disowned_ || went_back_ || trouble_.cause == Cause::denied; }

void Client::raise_if_barred() const {
  if (!barred()) return;
  if (disowned_ || !went_back_) trouble_.raise();
  throw HistoryDiscarded(
      "the server has gone back to a database from before a restore, load or adoption that this "
      "connection had followed, and lacks all that was saved since. Tell the administrator, and "
      "connect again once the right one is served");
}

TransactionId Client::new_transaction_id() {
  require_more_than_views();
  Lock lock(mutex_);
  await_session(lock, deadline());
  const TransactionId id = next_id();
  current_->unused.insert(id.sequence);
  return id;
}

Verdict Client::outcome(const TransactionId& id) {
  Lock lock(mutex_);
  const auto verdict = insist<Verdict>(lock, protocol::AskOutcome{id});
  if (issued_now(id)) current_->unused.erase(id.sequence);
  return verdict;
}

std::string Client::status_json() {
  Lock lock(mutex_);
  return insist<protocol::Status>(lock, protocol::AskStatus{}).json;
}

protocol::CheckOuts Client::check_outs(protocol::ListCheckOuts wanted) {
  Lock lock(mutex_);
  return insist<protocol::CheckOuts>(lock, wanted);
}

protocol::Revisions Client::revisions() {
  Lock lock(mutex_);
  return insist<protocol::Revisions>(lock, protocol::RevisionRequest(protocol::ListRevisions{}));
}

protocol::Sizes Client::sizes(ExtentIndex first) {
  Lock lock(mutex_);
  return insist<protocol::Sizes>(lock, protocol::AskSizes{first});
}

void Client::note_finished(protocol::BackupFinished backup) {
  Lock lock(mutex_);
  std::ignore = insist<protocol::Done>(lock, backup);
}

// Asked only once: after a restart, the same number would name someone else.
void Client::end(protocol::End what) {
  Lock lock(mutex_);
  await_session(lock, deadline());
  const std::shared_ptr<Call> call = ask(what);
  if (!await(lock, *call)) {
    throw Unavailable("the server did not answer; see whether `strake status` still shows it");
  }
  std::ignore = expect<protocol::Done>(*call->reply);
}

CommitNumber Client::newest_commit() {
  const Lock lock(mutex_);
  return current_ ? current_->session.witness().commit : 0;
}

Counters Client::counters() {
  const Lock lock(mutex_);
  counters_.cached_bytes = cache_.bytes();
  return counters_;
}

std::uint64_t Client::random() {
  const Lock lock(mutex_);
  return link_->random();
}

void Client::back_off(unsigned retries) {
  Lock lock(mutex_);
  back_off(lock, retries);
}

void Client::back_off(Lock& lock, unsigned retries) {
  const Time until = now() + jitter(link_->random(), 100us, retries, 100ms);
  while (!over(until)) wait(lock, until, [] { return false; });
}

bool Client::timed_out() {
  const Lock lock(mutex_);
  return timed_out_;
}

bool Client::in_touch() {
  const Lock lock(mutex_);
  return connected() && !gave_up_;
}

std::uint64_t Client::failovers() {
  const Lock lock(mutex_);
  return search_.moves();
}

TransactionId Client::next_id() {
  const protocol::Witness& state = current_->session.witness();
  if (current_->issuer.is_used_up()) {
    broken_ = true;
    throw Unavailable("this session has used up its transaction ids; try again");
  }
  return {state.history, state.epoch, current_->session.id(), current_->issuer.next()};
}

bool Client::issued_now(const TransactionId& id) const {
  if (!current_) return false;
  const protocol::Witness& state = current_->session.witness();
  return id.history == state.history && id.epoch == state.epoch &&
         id.session == current_->session.id();
}

void Client::require_unused(Lock& lock, const TransactionId& id) {
  if (issued_now(id) && current_->unused.contains(id.sequence)) return;
  if (insist<Verdict>(lock, protocol::AskOutcome{id}).outcome == Outcome::committed) {
    throw Misuse("that transaction id has already committed; take a new one");
  }
  throw Unavailable(
      "that transaction id has aborted for good, or its session has ended; take a new one");
}

}  // namespace strake::client

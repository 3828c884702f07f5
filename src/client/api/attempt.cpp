#include "api/attempt.hpp"

#include <atomic>

#include <strake/errors.hpp>

#include "api/catalogue.hpp"
#include "api/staging.hpp"
#include "tree/rebalancer.hpp"

namespace strake::api {
namespace {

void declare_dropped_files(Attempt::Open& open) {
  std::vector<FileId> returned;
  for (const FileId file : open.dropped) {
    if (find_key(open, roots::file_ids, key_of(static_cast<std::uint64_t>(file))))
      returned.push_back(file);
  }
  open.work.check_out_terms().dropped_files = open.dropped;
  open.work.check_out_terms().returned_files = std::move(returned);
}

}  // namespace

Attempt::Attempt(std::shared_ptr<client::Client> client, bool managed) : managed_(managed) {
  open_.emplace(std::move(client));
}

Attempt::Attempt(std::shared_ptr<client::Client> client, const client::Inheritance& inherited,
                 bool managed)
    : managed_(managed) {
  client::Work& work = open_.emplace(std::move(client), inherited).work;
  id_ = work.id();
  work.participant().reword_with([&state = *open_](const protocol::Failure& failure) {
    return state.key_errors.reword(failure, state.work.sought_keys());
  });
  work.participant().allow_trades(managed);
  work.participant().enclose(managed);
}

std::uint64_t Attempt::savepoint() {
  static std::atomic<std::uint64_t> last = 0;
  std::ignore = open();
  return savepoints_.emplace(++last, mark()).first->first;
}

void Attempt::roll_back(std::uint64_t savepoint) {
  std::ignore = open();
  const auto found = savepoints_.find(savepoint);
  if (found == savepoints_.end()) {
    throw Misuse("that savepoint is another transaction's, or was undone by an earlier one");
  }
  restore(found->second);
  savepoints_.erase(std::next(found), savepoints_.end());
}

void Attempt::restore(Mark mark) {
  tree::Draft& draft = open_->editor.draft();
  if (spoiled_ || (open_->work.mark() == mark.writes && draft.mark() == mark.draft)) return;
  if (!mark.wrote) open_->work.withdraw_intention();
  try {
    open_->work.roll_back(mark.writes);
    draft.roll_back(mark.draft);
  } catch (...) {
    spoil();
    throw;
  }
  open_->erased.resize(mark.erased);
  open_->published.resize(mark.published);
  for (auto& uploads = open_->small_uploads; uploads.size() > mark.small_uploads;
       uploads.pop_back()) {
    open_->carried.erase(uploads.back().get());
  }
  open_->dropped.resize(mark.dropped);
  open_->objects.outdate_all();
  open_->editor.gaps().clear();
  open_->known_file.reset();
  open_->known_index.reset();
}

void Attempt::interrupt(const View& view) noexcept {
  if (view.attempt_ && view.attempt_->is_open()) view.attempt_->spoil("interrupted");
}

std::vector<std::optional<Bytes>> Attempt::read_many(const View& view,
                                                     std::span<const ObjectId> ids, bool required) {
  return view.attempt().open().objects.read_many(ids, required);
}

void Attempt::withdraw(const View& view) noexcept {
  if (!view.attempt_ || !view.attempt_->is_open()) return;
  view.attempt_->spoil("closed");
  client::Participant& participant = view.attempt_->open_->work.participant();
  const auto lock = participant.lock();
  participant.finish(false);
}

void Attempt::fail_with(const Error& error) {
  using protocol::Cause;
  Cause cause = Cause::unavailable;
  if (dynamic_cast<const StorageFull*>(&error) != nullptr) cause = Cause::storage_full;
  if (dynamic_cast<const Denied*>(&error) != nullptr) cause = Cause::denied;
  client::Participant& participant = open_->work.participant();
  const auto lock = participant.lock();
  try {
    participant.fail({cause, error.what()});
  } catch (const std::bad_alloc&) {
    participant.fail({Cause::unavailable, "out of memory"});
  }
  participant.raise_failure();
}

void Attempt::spoil(const char* reason) noexcept {
  spoiled_ = true;
  client::Participant& participant = open_->work.participant();
  const auto lock = participant.lock();
  // So short a message needs no memory.
  participant.fail({protocol::Cause::unavailable, reason});
}

CommitNumber Attempt::commit() {
  const std::shared_ptr<client::Client> client = open().client;
  client::CommitStart start(*client);
  return commit(start);
}

CommitNumber Attempt::commit(client::CommitStart& start) {
  Open& state = open();
  const std::shared_ptr<client::Client> client = state.client;
  std::vector<tree::RebalanceTask> tasks;
  CommitNumber number = 0;
  try {
    const auto began = start.take();
    small_uploads_ = std::move(state.small_uploads);
    for (const auto& upload : small_uploads_) upload->check_unspent(id_);
    if (!state.dropped.empty()) declare_dropped_files(state);
    // One that was begun by hand may have been passed into another's function since.
    if (!managed_) state.work.participant().enclose(false);
    state.work.lift_limit();  // Its keys have been counted, but not the splits that they need.
    state.editor.place(state.work);
    if (!state.published.empty()) unlist_published(state);
    tasks = state.editor.tasks();
    number = state.work.commit(began);
  } catch (const OutcomeUnknown&) {
    may_have_committed_ = true;
    end();
    throw;
  } catch (...) {
    end();
    tell_uploads(Outcome::aborted);
    throw;
  }
  may_have_committed_ = true;
  end();
  tell_uploads(Outcome::committed);
  tree::delegate(client, std::move(tasks));
  return number;
}

void Attempt::tell_uploads(Outcome outcome) noexcept {
  for (const auto& upload : std::exchange(small_uploads_, {})) upload->note_outcome(id_, outcome);
}

void Attempt::end() noexcept {
  if (!open_) return;
  lost_write_ = open_->work.lost_write();
  if (managed_) reservation_ = open_->work.next_reservation();
  timed_out_ = open_->work.timed_out();
  if (const auto tasks = open_->editor.tasks_if_aborted(); !tasks.empty() && !may_have_committed_) {
    if (tree::Rebalancer* rebalancer = tree::Rebalancer::of(open_->client))
      std::ignore = rebalancer->take(tasks);
  }
  open_.reset();
}

void Attempt::abort() {
  if (may_have_committed_) refuse();
  end();
}

void Attempt::refuse() const {
  throw Misuse(may_have_committed_ ? "this transaction's commit has been sent: begin another"
                                   : "this transaction has ended: begin another");
}

}  // namespace strake::api

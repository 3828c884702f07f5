#include "api/attempt.hpp"

#include <atomic>

#include <strake/errors.hpp>

#include "api/key_conflicts.hpp"
#include "tree/janitor.hpp"

namespace strake::api {

Attempt::Attempt(std::shared_ptr<client::Client> client) { open_.emplace(std::move(client)); }

Attempt::Attempt(std::shared_ptr<client::Client> client, client::Lineage lineage) {
  id_ = open_.emplace(std::move(client), std::move(lineage)).work.id();
  open_->work.reword_conflicts([&keys = open_->keys](const protocol::Failure& conflict) {
    return in_users_terms(keys, conflict);
  });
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
  if (open_->work.mark() == mark.writes && open_->keys.mark() == mark.keys) return;
  open_->keys.roll_back(mark.keys);
  open_->work.roll_back(mark.writes);
  open_->erased.resize(mark.erased);
  open_->objects.outdate_all();
  open_->known_file.reset();
}

CommitNumber Attempt::commit() {
  Open& state = open();
  const std::shared_ptr<client::Client> client = state.client;
  const auto end_and_keep_up = [&](bool committed) {
    std::vector<tree::Chore> chores = state.keys.chores(committed);
    end();
    if (committed) return tree::delegate(client, std::move(chores));
    tree::keep_up(*client, std::move(chores));  // Later, it could undo the room made for a rerun.
  };
  CommitNumber number = 0;
  try {
    state.keys.apply();
    number = state.work.commit();
  } catch (const OutcomeUnknown&) {
    may_have_committed_ = true;
    end();
    throw;
  } catch (const Unavailable&) {
    end();  // Upkeep would wait for the server again.
    throw;
  } catch (const Error&) {
    end_and_keep_up(false);
    throw;
  } catch (...) {
    end();
    throw;
  }
  may_have_committed_ = true;
  end_and_keep_up(true);
  return number;
}

void Attempt::end() noexcept {
  if (!open_) return;
  lost_write_ = open_->work.lost_write();
  timed_out_ = open_->work.timed_out();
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

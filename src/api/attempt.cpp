#include "api/attempt.hpp"

#include <strake/errors.hpp>

namespace strake::api {

Attempt::Attempt(std::shared_ptr<client::Client> client) { open_.emplace(std::move(client)); }

Attempt::Attempt(std::shared_ptr<client::Client> client, client::Lineage lineage) {
  id_ = open_.emplace(std::move(client), std::move(lineage)).work.id();
}

CommitNumber Attempt::commit() {
  Open& state = open();
  const std::shared_ptr<client::Client> client = state.client;
  std::vector<tree::Chore> chores = state.editor.chores();
  CommitNumber number = 0;
  try {
    number = state.work.commit();
  } catch (const OutcomeUnknown&) {
    may_have_committed_ = true;
    end();
    throw;
  } catch (...) {
    end();
    throw;
  }
  may_have_committed_ = true;
  end();
  tree::keep_up(*client, std::move(chores));
  return number;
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

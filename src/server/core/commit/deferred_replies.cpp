#include "core/commit/deferred_replies.hpp"

namespace strake::core {

void DeferredReplies::add(std::function<void()> reply, const Concerns& concerns) {
  Deferred deferred{std::move(reply)};
  for (const Transaction* large : partly_logged_) {
    if (concerns && concerns(*large)) deferred.awaited.push_back(large);
  }
  queue(std::move(deferred));
  on_forced(forced_);
}

void DeferredReplies::queue(Deferred deferred) {
  if (!deferred.awaited.empty()) return awaiting_parts_.push_back(std::move(deferred));
  deferred.after = appended_;
  awaiting_force_.push_back(std::move(deferred));
}

void DeferredReplies::on_last_part(const Transaction& transaction) {
  std::erase(partly_logged_, &transaction);
  for (Deferred& deferred : std::exchange(awaiting_parts_, {})) {
    std::erase(deferred.awaited, &transaction);
    queue(std::move(deferred));
  }
}

void DeferredReplies::on_forced(LogPosition through) {
  forced_ = through;
  for (; !awaiting_force_.empty() && awaiting_force_.front().after <= forced_;
       awaiting_force_.pop_front()) {
    awaiting_force_.front().reply();
  }
}

}  // namespace strake::core

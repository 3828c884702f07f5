#include "core/transactions/polling.hpp"

#include <algorithm>

namespace strake::core {
namespace {

constexpr std::size_t turns_per_interval = 64;

}  // namespace

void Polling::add(const Transaction& transaction, Duration pause, Time now) {
  if (turns_.empty()) next_ = now + interval_;
  if (due_.insert_or_assign(transaction.id(), now + pause).second) {
    turns_.push_back(transaction.id());
  }
}

void Polling::on_timer(Time now) {
  if (now < next_timer()) return;
  next_ = now + interval_;
  for (std::size_t left = std::min(turns_.size(), turns_per_interval); left > 0; --left) {
    const std::uint64_t id = turns_.front();
    turns_.pop_front();
    if (now < due_.at(id)) {
      turns_.push_back(id);
    } else {
      due_.erase(id);
      transactions_.wake(id);
    }
  }
  shrink_if_sparse(due_);
}

}  // namespace strake::core

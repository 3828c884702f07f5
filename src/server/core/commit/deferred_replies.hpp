#pragma once
#include <algorithm>
#include <deque>
#include <functional>
#include <vector>

#include "core/transactions/transaction.hpp"

namespace strake::core {

// Holds a reply back until the log that it depends on is forced and visible (S1). That means all
// that has been appended so far, and the remaining parts of any large commit that affects the
// reply.
class DeferredReplies {
 public:
  using Concerns = std::function<bool(const Transaction&)>;

  void add(std::function<void()> reply, const Concerns& concerns);
  void on_appended(LogPosition position) { appended_ = position; }
  // Of a commit of several parts, once that part has been appended.
  void on_first_part(const Transaction& transaction) { partly_logged_.push_back(&transaction); }
  void on_last_part(const Transaction& transaction);
  void on_forced(LogPosition through);
  [[nodiscard]] LogPosition appended() const { return appended_; }
  [[nodiscard]] const std::vector<const Transaction*>& partly_logged() const {
    return partly_logged_;
  }

 private:
  struct Deferred {
    std::function<void()> reply;
    std::vector<const Transaction*> awaited;
    LogPosition after = 0;
  };

  void queue(Deferred deferred);

  LogPosition appended_ = 0;
  LogPosition forced_ = 0;
  std::vector<const Transaction*> partly_logged_;
  std::vector<Deferred> awaiting_parts_;
  std::deque<Deferred> awaiting_force_;
};

}  // namespace strake::core

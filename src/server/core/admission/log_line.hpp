#pragma once
#include <deque>
#include <functional>

#include "core/admission/line.hpp"
#include "core/sessions/sessions.hpp"

namespace strake::core {

[[nodiscard]] Failure overloaded();
[[nodiscard]] Failure failure_for(Admission admission);

// The commits and small records that the store cannot take yet.
//
// 1. Small commits and large ones each go in order.
// 2. Small ones pass large ones, until a large one has been first for a while and still finds no
//    room.
// 3. New commits are refused while one of their size has waited too long.
class LogLine {
 public:
  static constexpr Duration retry_interval = std::chrono::milliseconds(1);

  LogLine(const Settings& settings, Store& store, Sessions& sessions)
      : settings_(settings), store_(store), sessions_(sessions) {}

  // For a commit that has so many bytes before its last part.
  [[nodiscard]] bool refuses(std::size_t leading_bytes, Time now) const;
  // Whether a certified commit may ask the store for room, ahead of those that wait.
  [[nodiscard]] bool lets_pass(const Transaction& transaction, Time now) const {
    return transaction.admission.large ? large_.empty() : small_.empty() && small_may_pass(now);
  }
  void join(Transaction& transaction, Time now);
  // Calls `log` once the store can take a small record, or else tells the requester why it cannot.
  void when_there_is_room(Requester requester, std::function<void()> log, Time now);
  // Calls `offer` for the commits whose turn it is. That says whether the commit has stopped
  // waiting for room.
  using Offer = std::function<bool(Transaction&)>;
  void advance(Time now, const Offer& offer);
  // Between two tries at admission.
  [[nodiscard]] Duration pause_for(const Transaction& transaction) const;

  // For a commit of several parts, as the first and the last enter the log.
  void on_first_part(const Transaction& transaction) {
    large_in_log_ += transaction.admission.large ? 1 : 0;
  }
  void on_last_part(const Transaction& transaction) {
    large_in_log_ -= transaction.admission.large ? 1 : 0;
  }
  void on_leading_part_forced(const Transaction& transaction, Time now) {
    if (transaction.admission.large) large_forced_ = now;
  }
  void on_end(Transaction& transaction) { leave(transaction); }

  // What to tell a client whose commit or record the store has refused.
  [[nodiscard]] Failure refuse(Admission admission);
  [[nodiscard]] bool has_refused_for_room() const { return has_refused_for_room_; }

  [[nodiscard]] bool empty() const { return small_.empty() && large_.empty() && records_.empty(); }
  [[nodiscard]] Time next_timer() const { return empty() ? never : next_try_; }
  [[nodiscard]] LineFigures figures() const;

 private:
  struct SmallRecord {
    Requester requester;
    std::function<void()> log;
    Time since;
  };

  void leave(Transaction& transaction) {
    if (std::exchange(transaction.admission.awaits_log, false))
      (transaction.admission.large ? large_ : small_).leave(transaction);
  }
  [[nodiscard]] bool small_may_pass(Time now) const;
  // Says whether the line is now empty.
  bool advance(Line& line, const Offer& offer);
  void advance_records(Time now);

  const Settings& settings_;
  Store& store_;
  bool has_refused_for_room_ = false;
  Sessions& sessions_;
  Line small_;
  Line large_;
  std::deque<SmallRecord> records_;
  std::size_t large_in_log_ = 0;  // Only in part.
  Time large_forced_;             // When a leading part of one last was.
  Time next_try_;
  Time next_large_try_;
};

}  // namespace strake::core

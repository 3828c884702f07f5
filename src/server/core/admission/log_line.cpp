#include "core/admission/log_line.hpp"

#include "base/probe.hpp"

namespace strake::core {

Failure overloaded() { return {Cause::unavailable, "the server is overloaded; try again shortly"}; }

Failure failure_for(Admission admission) {
  if (admission == Admission::disk_full) {
    return {Cause::storage_full, "the server's disk is full; free some space and try again"};
  }
  if (admission == Admission::page_too_large) {
    return {Cause::limit_exceeded,
            "a page would outgrow its limit; create objects near fewer others"};
  }
  if (admission == Admission::disk_failing) {
    return {Cause::unavailable, "the server's disk fails to read; try again shortly"};
  }
  if (admission == Admission::page_damaged) {
    return {Cause::corrupt,
            "it changes part of an object or index that is damaged on the server's disk; see "
            "`strake status`"};
  }
  return overloaded();
}

Failure LogLine::refuse(Admission admission) {
  has_refused_for_room_ |= admission == Admission::disk_full;
  return failure_for(admission);
}

bool LogLine::refuses(std::size_t leading_bytes, Time now) const {
  if (small_.empty() && large_.empty()) return false;
  const Line& line = store_.is_large(leading_bytes) ? large_ : small_;
  if (line.empty() || now - line.first().since <= settings_.longest_throttle) return false;
  probe<"commit refused under load">();
  return true;
}

bool LogLine::small_may_pass(Time now) const {
  return large_.empty() || large_in_log_ > 0 ||
         now - std::max(large_.first().since, large_forced_) < settings_.longest_throttle / 2;
}

void LogLine::join(Transaction& transaction, Time now) {
  probe<"commit throttled">();
  if (empty()) next_try_ = now + retry_interval;
  transaction.admission.awaits_log = true;
  (transaction.admission.large ? large_ : small_).join(transaction, now);
}

Duration LogLine::pause_for(const Transaction& transaction) const {
  const auto pages = static_cast<std::int64_t>(transaction.lock_count());
  return std::min<Duration>(settings_.retry_per_page * pages, refusal_period / 2);
}

void LogLine::advance(Time now, const Offer& offer) {
  next_try_ = now + retry_interval;
  advance_records(now);
  if (now >= next_large_try_ && !advance(large_, offer))
    next_large_try_ = now + pause_for(*large_.first().transaction);
  if (small_may_pass(now)) advance(small_, offer);
}

bool LogLine::advance(Line& line, const Offer& offer) {
  while (!line.empty()) {
    Transaction& first = *line.first().transaction;
    if (!offer(first)) return false;
    leave(first);
  }
  return true;
}

void LogLine::when_there_is_room(Requester requester, std::function<void()> log, Time now) {
  if (empty()) next_try_ = now + retry_interval;
  records_.push_back({requester, std::move(log), now});
  advance_records(now);
}

void LogLine::advance_records(Time now) {
  for (; !records_.empty(); records_.pop_front()) {
    const auto& [requester, log, since] = records_.front();
    const Admission admission = store_.admit({});
    if (admission == Admission::granted) {
      log();
    } else if (admission != Admission::later || now - since > settings_.longest_throttle) {
      sessions_.reply(requester, refuse(admission));
    } else {
      return;
    }
  }
}

LineFigures LogLine::figures() const {
  const LineFigures small = small_.figures();
  const LineFigures large = large_.figures();
  return {small.waiting + large.waiting + records_.size(), small.held + large.held};
}

}  // namespace strake::core

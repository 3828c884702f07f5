#include "core/admission/seat_line.hpp"

#include "base/probe.hpp"

namespace strake::core {

void SeatLine::on_begin(Transaction& transaction, Time now) {
  if (transaction.far) return;
  window_.advance(now);
  if (transaction.retries > 0 || transaction.yields || (line_.empty() && window_.has_room())) {
    transaction.admission.seated_in = window_.take_seat();
  } else {
    transaction.admission.awaits_seat = true;
    line_.join(transaction, now);
  }
}

bool SeatLine::holds_back(Transaction& transaction) {
  if (transaction.phase != Transaction::Phase::running || !transaction.outer.empty())
    release(transaction);
  if (transaction.admission.awaits_seat) probe<"update waits for a seat">();
  return transaction.admission.awaits_seat;
}

bool SeatLine::release(Transaction& transaction) {
  if (!std::exchange(transaction.admission.awaits_seat, false)) return false;
  line_.leave(transaction);
  transaction.admission.seated_in = window_.take_seat();
  return true;
}

Transaction* SeatLine::take_next(Time now) {
  if (line_.empty()) return nullptr;
  window_.advance(now);
  if (!window_.has_room()) return nullptr;
  Transaction* next = line_.first().transaction;
  release(*next);
  next->began = now;
  return next;
}

void SeatLine::leave(Transaction& transaction) {
  release(transaction);
  if (const auto era = std::exchange(transaction.admission.seated_in, {})) window_.leave(*era);
}

}  // namespace strake::core

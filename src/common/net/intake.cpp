#include "net/intake.hpp"

#include <fmt/core.h>

#include "base/codec.hpp"

namespace strake::net {
namespace {

using namespace std::chrono_literals;
using protocol::Frame;

// However many heartbeats come, the core hears of a few a second.
constexpr Duration least_news = 100ms;
// Receipts keep the client's window open, and its idea of the server's clock fresh.
constexpr std::size_t bytes_per_receipt = 1 * limits::kib;
constexpr Duration receipt_period = 10s;
// A client sends nothing more than a second after a heartbeat, so the network has held these up.
constexpr Duration overdue_after = 2s;

}  // namespace

void Intake::add(Frame frame, Time now) {
  last_arrival_ = now;
  if (frame.kind == Frame::Kind::heartbeat) {
    return take(decode<protocol::Heartbeat>(frame.bytes.bytes()), now);
  }
  waiting_cost_ += frame.cost();
  waiting_.push_back(std::move(frame));
}

void Intake::take(const protocol::Heartbeat& beat, Time now) {
  if (beat.answer) {
    owed_ = true;
    asked_for_ = taken_ + waiting_cost_;
  }
  // The first comes with the Hello.
  renew(std::exchange(beating_, true) ? beat.heard.value_or(Time{}) : now);
}

void Intake::take(const protocol::SideHeartbeat& beat) {
  if (beating_ && beat.ticket.secret == ticket_.secret) renew(beat.heard);
}

// Never past the last arrival, so that side heartbeats cannot keep up a connection that is cut.
void Intake::renew(Time heard) {
  last_beat_ = last_arrival_;
  heard = std::min(heard, last_arrival_);
  if (heard >= heard_ + least_news) news_ = heard_ = heard;
}

void Intake::note_arriving(Time now) {
  last_arrival_ = now;
  // Otherwise it is the server that keeps the next message waiting.
  if (beating_ && waiting_.empty()) owed_ = arriving_ = true;
}

std::optional<Buffer> Intake::next() {
  while (!waiting_.empty()) {
    Frame frame = std::move(waiting_.front());
    waiting_.pop_front();
    waiting_cost_ -= frame.cost();
    const bool last = frame.kind == Frame::Kind::message;
    owed_ |= !last || taken_ < asked_for_;
    if (beating_) taken_ += frame.cost();
    if (last && pieces_.empty()) return std::move(frame.bytes);

    if (pieces_.size() + frame.bytes.size() > limits::client_frame) {
      throw Malformed(fmt::format("its pieces pass the limit of {} bytes", limits::client_frame));
    }
    pieces_.insert(pieces_.end(), frame.bytes.bytes().begin(), frame.bytes.bytes().end());
    if (last) return Buffer::copy(std::exchange(pieces_, {}));
  }
  return std::nullopt;
}

std::optional<Frame> Intake::receipt(Time now, bool with_message) {
  const bool useful = taken_ - last_receipt_.taken >= bytes_per_receipt ||
                      now - last_receipt_.sent >= receipt_period;
  if (!beating_ || !(std::exchange(owed_, false) || (with_message && useful))) return std::nullopt;
  last_receipt_ = {.taken = taken_, .sent = now, .arriving = std::exchange(arriving_, false)};
  if (last_arrival_ - last_beat_ >= overdue_after) last_receipt_.overdue = ticket_;
  return Frame{encode(last_receipt_), Frame::Kind::heartbeat};
}

}  // namespace strake::net

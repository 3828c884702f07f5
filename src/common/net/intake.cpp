#include "net/intake.hpp"

#include <fmt/core.h>

#include "base/codec.hpp"

namespace strake::net {
namespace {

using namespace std::chrono_literals;
using protocol::Frame;

// However many heartbeats come, the core hears of a few a second.
constexpr Duration least_news = 100ms;
// Acks keep the client's window open, and its idea of the server's clock fresh.
constexpr std::size_t bytes_per_ack = 1 * limits::kib;
constexpr Duration ack_period = 10s;

}  // namespace

void Intake::add(Frame frame, Time now) {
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
  const Time heard = std::exchange(beating_, true) ? beat.heard.value_or(Time{}) : now;
  if (std::min(heard, now) >= heard_ + least_news) news_ = heard_ = std::min(heard, now);
}

void Intake::note_arriving() {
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

std::optional<Frame> Intake::ack(Time now, bool with_message) {
  const bool useful =
      taken_ - last_ack_.taken >= bytes_per_ack || now - last_ack_.sent >= ack_period;
  if (!beating_ || !(std::exchange(owed_, false) || (with_message && useful))) return std::nullopt;
  last_ack_ = {taken_, now, std::exchange(arriving_, false)};
  return Frame{encode(last_ack_), Frame::Kind::heartbeat};
}

}  // namespace strake::net

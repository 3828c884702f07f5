#include "cluster/copy_sender.hpp"

namespace strake::cluster {
namespace {

constexpr std::uint64_t most_sent_at_once = 128 * limits::kib;  // Large reads, but an even flow.

}  // namespace

CopySender::CopySender(Parts& parts, Store& store, CatchUpPace& pace, Name to, std::uint64_t stream,
                       Time now)
    : parts_(parts),
      store_(store),
      pace_(pace),
      to_(std::move(to)),
      id_(parts.draw_id()),
      stream_(stream),
      source_(store.begin_copy(parts.settings.piece_bytes)),
      heard_(now) {
  heartbeat();
}

void CopySender::on_ack(const CopyAck& ack, Time now) {
  if (ack.copy != id_) return;
  heard_ = now;
  // A later process may have taken up a late offer, and want pieces that are gone.
  const bool began_anew = ack.missed && ack.received < written_;
  refused_ |= ack.refused || began_anew;
  for (; written_ < ack.written && !unwritten_.empty(); ++written_) {
    unwritten_bytes_ -= unwritten_.front().bytes.size();
    unwritten_.pop_front();
  }
  next_ = std::max(ack.missed ? std::min(ack.received, next_) : next_, written_);
  pump(now);
}

void CopySender::pump(Time now) {
  if (refused_) return;
  for (; next_ < written_ + unwritten_.size() && pace_.allowance(now) > 0; ++next_) {
    const StorePiece& piece = unwritten_[next_ - written_];
    pace_.on_sent(piece.bytes.size(), now);
    send(next_, piece);
  }
  if (reading_ || read_all_ || unwritten_bytes_ >= parts_.settings.window_bytes) return;
  reading_ = true;
  parts_.jobs.run(
      owner_, [source = source_] { return source->next(); },
      [this](StorePiece piece, Time read) {
        reading_ = false;
        take(std::move(piece));
        pump(read);
      });
}

void CopySender::take(StorePiece piece) {
  read_all_ = piece.is_last();
  unwritten_bytes_ += piece.bytes.size();
  while (!read_all_ && piece.bytes.size() > most_sent_at_once) {
    unwritten_.emplace_back(piece).bytes = piece.bytes.part(0, most_sent_at_once);
    piece.offset += most_sent_at_once;
    piece.bytes = piece.bytes.part(most_sent_at_once, piece.bytes.size() - most_sent_at_once);
  }
  unwritten_.push_back(std::move(piece));
}

void CopySender::send(std::uint64_t number, std::optional<StorePiece> piece) {
  parts_.host.send(
      to_, Copy{parts_.term, id_, stream_, store_.progress().durable, number, std::move(piece)});
}

bool CopySender::over(Time now) const {
  return refused_ || (read_all_ && unwritten_.empty()) ||
         now >= heard_ + parts_.settings.copy_silence;
}

}  // namespace strake::cluster

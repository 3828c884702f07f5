#include "cluster/copy_receiver.hpp"

namespace strake::cluster {

CopyReceiver::CopyReceiver(Parts& parts, Disk& disk, Name from, std::uint64_t id)
    : parts_(parts), from_(std::move(from)), id_(id), sink_(std::make_shared<CopySink>(disk)) {}

void CopyReceiver::on_copy(Copy copy) {
  if (!copy.piece) return acknowledge(copy.number > received_);
  if (copy.number != received_ || stage_ != Stage::writing) return;
  ++received_;
  bytes_ += copy.piece->bytes.size();
  inbox_.push_back(std::move(*copy.piece));
}

void CopyReceiver::write() {
  if (inbox_.empty() || stage_ != Stage::writing) return;
  const bool last = inbox_.back().is_last();
  parts_.jobs.run(
      owner_,
      [sink = sink_, first = !std::exchange(cleared_, true), pieces = std::exchange(inbox_, {})] {
        if (first) sink->clear();
        return std::ranges::all_of(pieces, [&](const auto& piece) { return sink->write(piece); });
      },
      [this, last, through = received_](bool fitted, Time /*now*/) {
        if (fitted) written_ = through;
        if (!fitted || last) stage_ = fitted ? Stage::complete : Stage::failed;
        acknowledge(false);
      });
}

void CopyReceiver::acknowledge(bool missed) {
  parts_.host.send(from_, CopyAck{id_, received_, written_, missed, stage_ == Stage::failed});
}

}  // namespace strake::cluster

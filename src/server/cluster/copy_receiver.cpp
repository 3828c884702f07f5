#include "cluster/copy_receiver.hpp"

namespace strake::cluster {

CopyReceiver::CopyReceiver(Parts& parts, Disk& disk, Name from, Time now)
    : parts_(parts),
      from_(std::move(from)),
      request_(parts.draw_id()),
      sink_(std::make_shared<CopySink>(disk)),
      heard_(now) {
  ask(false);
}

void CopyReceiver::heartbeat(Time now) {
  if (stage_ > Stage::writing) return;
  const bool waits = stage_ == Stage::asking || written_ == received_;
  if (waits && now >= heard_ + parts_.settings.copy_silence) {
    stage_ = Stage::failed;
  } else {
    ask(false);
  }
}

void CopyReceiver::on_copy(const Name& from, Copy copy, Time now) {
  if (from != from_ || copy.request != request_ || stage_ > Stage::writing) return;
  // A sender whose disk hangs still has a heartbeat.
  if (copy.piece || !parts_.peers[from].report.disk_is_out()) heard_ = now;
  if (received_ == 0) sending_ = copy.sending;
  if (copy.sending == 0 || copy.sending != sending_) {
    stage_ = Stage::failed;
    return;
  }
  if (!copy.piece && copy.number > received_) ask(true);
  if (!copy.piece || copy.number != received_) return;
  if (++received_ == 1) check_room(copy.piece->file_size);  // That of the page file.
  bytes_ += copy.piece->bytes.size();
  inbox_.push_back(std::move(*copy.piece));
}

void CopyReceiver::check_room(std::uint64_t page_bytes) {
  parts_.jobs.run(
      owner_, [sink = sink_, page_bytes] { return sink->has_room_for(page_bytes); },
      [this](bool fits, Time /*now*/) {
        if (stage_ == Stage::asking) stage_ = fits ? Stage::writing : Stage::no_room;
      });
}

void CopyReceiver::write() {
  if (inbox_.empty() || stage_ != Stage::writing) return;
  if (!cleared_) parts_.host.note("taking a copy of the database from " + from_);
  const bool last = inbox_.back().is_last();
  parts_.jobs.run(
      owner_,
      [sink = sink_, &host = parts_.host, first = !std::exchange(cleared_, true),
       pieces = std::exchange(inbox_, {})] {
        if (first) sink->clear();  // First, since that makes room.
        if (first && !host.remember_unchecked_copy()) return Stage::failed;
        const bool fitted =
            std::ranges::all_of(pieces, [&](const auto& piece) { return sink->write(piece); });
        return fitted ? Stage::complete : Stage::no_room;
      },
      [this, last, through = received_](Stage outcome, Time /*now*/) {
        if (outcome == Stage::complete) written_ = through;
        if (outcome != Stage::complete || last) stage_ = outcome;
        ask(false);
      });
}

void CopyReceiver::ask(bool missed) {
  parts_.host.send(from_, CopyWanted{request_, received_, written_, missed});
}

}  // namespace strake::cluster

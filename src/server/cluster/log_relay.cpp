#include "cluster/log_relay.hpp"

namespace strake::cluster {

void LogRelay::on_wanted(const RelayWanted& wanted, Time now) {
  heard_ = now;
  taken_ = std::max(taken_, wanted.taken);
  pump(now);
}

void LogRelay::pump(Time now) {
  const Settings& settings = parts_.settings;
  while (sent_ != unsent_.end() && sent_.address < taken_ + settings.window_bytes) {
    const std::uint64_t most = std::min(settings.piece_bytes, parts_.pace.allowance(now));
    if (most == 0) break;
    RelayedLog next{request_, sent_.address, {unsent_.after(sent_, most)}};
    for (const Buffer& group : next.groups) sent_ = end_of(sent_, group);
    unsent_.forget_before(sent_.address);
    parts_.pace.on_sent(sent_.address - next.from, now);
    parts_.host.send(to_, next);
  }
  if (!read_all_) return read_ahead();
  if (sent_ == unsent_.end() && !std::exchange(said_so_, true)) {
    parts_.host.send(to_, RelayedLog{request_, sent_.address});
  }
}

void LogRelay::read_ahead() {
  const std::uint64_t piece = parts_.settings.piece_bytes;
  if (reading_ || unsent_.end().address > sent_.address + piece) return;
  reading_ = true;
  parts_.jobs.run(
      owner_,
      [&replica = replica_, from = unsent_.end(), piece] { return replica.read_log(from, piece); },
      std::bind_front(&LogRelay::on_read, this));
}

// A short read has reached the durable end, or log that only the primary can judge.
void LogRelay::on_read(const OldLog& old, Time now) {
  reading_ = false;
  const std::uint64_t from = unsent_.end().address;
  for (const Buffer& group : old.groups) unsent_.add(group);
  read_all_ = unsent_.end().address < from + parts_.settings.piece_bytes;
  pump(now);
}

}  // namespace strake::cluster

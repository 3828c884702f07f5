#include "cluster/feed.hpp"

namespace strake::cluster {

Feed::Feed(Parts& parts, Store& store, const RecentLog& recent, CatchUpPace& pace, Name name)
    : parts_(parts),
      store_(store),
      recent_(recent),
      pace_(pace),
      name_(std::move(name)),
      heard_(parts.peers[name_].heard) {}

void Feed::on_ack(const Ack& ack, Time now) {
  heard_ = now;
  answered_ = std::max(answered_, std::min(ack.answered, now));
  if (ack.answered > Time::min()) {
    quickest_lately_ = std::min(quickest_lately_.value_or(Duration::max()), now - answered_);
  }
  const bool fresh = ack.stream != stream_.id;
  if (fresh) {
    stream_ = {.id = ack.stream,
               .lineage = ack.lineage,
               .whole = store_.progress().appended.address,
               .sent = ack.start,
               .taken = ack.start.address,
               .forced = ack.start};
  } else if (ack.forced.address > stream_.forced.address) {
    stream_.forced = ack.forced;
  }
  stream_.taken = std::max(stream_.taken, ack.taken);
  pump_log(now);
  if (fresh && stream_.fit == Fit::on_log) send({}, now);
  if (!stream_.mark || stream_.forced.address >= stream_.mark->address) measure(now);
}

Duration Feed::take_queueing(Time now) {
  if (answered_ == Time::min()) return {};
  const Duration quickest = std::exchange(quickest_lately_, {}).value_or(now - answered_);
  quickest_ever_ = std::min(quickest_ever_, quickest);
  return quickest - quickest_ever_;
}

void Feed::pump(Time now) {
  pump_log(now);
  if (copy_) copy_->pump(now);
}

void Feed::pump_log(Time now) {
  if (stream_.id == 0 || (stream_.fit != Fit::unknown && stream_.fit != Fit::on_log)) return;
  while (!stream_.reading && stream_.sent.address < stream_.taken + parts_.settings.window_bytes) {
    if (stream_.sent == recent_.end()) stream_.fit = Fit::on_log;
    // A read of the log may have run ahead of the writer's news.
    if (stream_.fit == Fit::on_log && stream_.sent.address >= recent_.end().address) return;
    const std::uint64_t from = stream_.sent.address;
    std::uint64_t most = parts_.settings.piece_bytes;
    const bool paced = !parts_.in_sync(name_) && recent_.end().address > from + most;
    if (paced) most = std::min(most, pace_.allowance(now));
    if (most == 0) return;
    std::vector<Buffer> groups = recent_.after(stream_.sent, most);
    if (groups.empty()) groups = stream_.old.after(stream_.sent, most);
    if (groups.empty()) return read_old_log();
    stream_.fit = Fit::on_log;
    send(std::move(groups), now);
    stream_.old.forget_before(stream_.sent.address);
    if (paced) pace_.on_sent(stream_.sent.address - from, now);
  }
}

void Feed::read_old_log() {
  stream_.reading = true;
  parts_.jobs.run(
      stream_.owner,
      [&store = store_, from = stream_.sent, most = parts_.settings.piece_bytes] {
        return store.read_groups(from, most);
      },
      [this](std::optional<std::vector<Buffer>> groups, Time now) {
        stream_.reading = false;
        if (!groups) {
          stream_.fit = store_.has_had(stream_.lineage) ? Fit::out_of_reach : Fit::diverged;
          return;
        }
        stream_.fit = Fit::on_log;
        stream_.old = RecentLog(stream_.sent);
        for (const Buffer& group : *groups) stream_.old.add(group);
        if (groups->empty()) send({}, now);
        pump_log(now);
      });
}

void Feed::send(std::vector<Buffer> groups, Time now) {
  const std::uint64_t from = stream_.sent.address;
  for (const Buffer& group : groups) stream_.sent = end_of(stream_.sent, group);
  parts_.host.send(name_, Append{.term = parts_.term,
                                 .history = store_.history(),
                                 .sent = now,
                                 .durable = store_.progress().durable,
                                 .stream = stream_.fit == Fit::on_log ? stream_.id : 0,
                                 .whole = stream_.whole,
                                 .from = from,
                                 .groups = std::move(groups)});
}

void Feed::heartbeat(Time now) {
  send({}, now);
  measure(now);
  if (copy_) copy_->heartbeat();
}

void Feed::measure(Time now) {
  if (stream_.fit != Fit::on_log) return;
  auto& mark = stream_.mark;
  if (mark && stream_.forced.address < mark->address) return;
  if (mark) stream_.lateness = now - std::exchange(mark, {})->set;
  const std::uint64_t own = store_.progress().forced.address;
  if (stream_.forced.address < own) {
    mark = {own, now};
  } else {
    stream_.lateness = Duration{};
  }
}

void Feed::on_copy_ack(const CopyAck& ack, Time now) {
  if (copy_) copy_->on_ack(ack, now);
}

void Feed::tend_copy(Time now) {
  if (copy_ && copy_->over(now)) {
    copy_.reset();
    next_copy_ = now + parts_.settings.copy_retry;
  }
  if (copy_ || now < next_copy_ || !parts_.peers.hears(name_, now)) return;
  const Report& report = parts_.peers[name_].report;
  if (!report.hears_you) return;
  if (report.role == Role::empty || report.role == Role::copying) {
    copy_.emplace(parts_, store_, pace_, name_, 0, now);
  } else if (report.role == Role::standby && stream_.fit == Fit::out_of_reach) {
    copy_.emplace(parts_, store_, pace_, name_, stream_.id, now);
  }
}

std::optional<LogPoint> Feed::forced() const {
  return stream_.fit == Fit::on_log ? std::optional(stream_.forced) : std::nullopt;
}

std::optional<std::uint64_t> Feed::wants_from(Time now) const {
  if (stream_.fit != Fit::on_log || silent(now)) return std::nullopt;
  return stream_.sent.address;
}

bool Feed::silent(Time now) const { return now >= heard_ + parts_.settings.standby_silence; }

bool Feed::keeps_up(bool in_sync, Time now) const {
  if (silent(now) || parts_.peers[name_].report.role != Role::standby) return false;
  if (stream_.fit != Fit::on_log) return in_sync && stream_.fit == Fit::unknown;
  const Duration waited = stream_.mark ? now - stream_.mark->set : Duration{};
  if (in_sync) return waited < parts_.settings.longest_stall;
  return stream_.lateness &&
         std::max(waited, *stream_.lateness) < parts_.settings.standby_silence / 2;
}

Trouble Feed::trouble(bool in_sync, Time now) const {
  if (!parts_.is_member(name_)) return Trouble::not_a_member;
  if (!parts_.peers.hears(name_, now)) return Trouble::silent;
  const Report& report = parts_.peers[name_].report;
  if (report.trouble != Trouble::none) return report.trouble;
  if (silent(now)) return Trouble::silent;
  if (stream_.fit == Fit::diverged) return Trouble::diverged;
  return keeps_up(in_sync, now) ? Trouble::none : Trouble::behind;
}

}  // namespace strake::cluster

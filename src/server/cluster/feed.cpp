#include "cluster/feed.hpp"

namespace strake::cluster {

Feed::Feed(Parts& parts, OpenStore& open, const Outflow& outflow, Name name)
    : parts_(parts),
      replica_(open.store.replica()),
      repairer_(open.log_repairer),
      outflow_(outflow),
      name_(std::move(name)),
      heard_(parts.peers[name_].heard) {}

void Feed::on_ack(Ack ack, Time now) {
  heard_ = now;
  link_lost_ = false;
  if (parts_.in_sync(name_)) unreadable_at_.clear();
  answered_ = std::max(answered_, std::min(ack.answered, now));
  if (ack.streamed > streamed_) {
    streamed_ = std::min(ack.streamed, now);
    quickest_lately_ = std::min(quickest_lately_.value_or(Duration::max()), now - streamed_);
  }
  const bool fresh = ack.stream != stream_.id;
  if (fresh) {
    stream_ = {.id = ack.stream,
               .state_id = ack.state_id,
               .whole = replica_.log().progress().appended.address,
               .sent = ack.start};
    if (!parts_.in_sync(name_)) lateness_ = {};
  }
  stream_.forced = ack.forced;
  stream_.marked = ack.marked;
  stream_.room = {ack.taken, std::move(ack.room), std::move(ack.refused)};
  pump(now);
  if (fresh && on_log()) send({}, now);
  on_own_force(now);
}

void Feed::on_own_force(Time now) {
  if (on_log()) lateness_.note(stream_.forced, replica_.log().progress().forced.address, now);
}

void Feed::compare_with(std::uint64_t address, Time now) {
  if (on_log()) slowness_.note(stream_.forced, address, outflow_.recent.end().address, now);
}

Duration Feed::take_queueing(Time now) {
  if (streamed_ == Time::min()) return {};
  const Duration quickest = std::exchange(quickest_lately_, {}).value_or(now - streamed_);
  quickest_ever_ = std::min(quickest_ever_, quickest);
  return quickest - quickest_ever_;
}

void Feed::pump(Time now) {
  if (stream_.id == 0 || (stream_.fit != Fit::unknown && !on_log())) return;
  const RecentLog& recent = outflow_.recent;
  while (now >= stream_.next_read &&
         stream_.sent.address < stream_.room.taken + parts_.settings.window_bytes) {
    if (stream_.sent == recent.end()) {
      stream_.fit = Fit::on_log;
      return;
    }
    const std::uint64_t from = stream_.sent.address;
    std::uint64_t most = parts_.settings.piece_bytes;
    const bool paced = !parts_.in_sync(name_) && recent.end().address > from + most;
    if (paced) most = std::min(most, parts_.pace.allowance(now));
    if (most == 0) return;
    std::vector<Buffer> groups = recent.after(stream_.sent, most);
    if (groups.empty()) groups = stream_.old.after(stream_.sent, most);
    if (groups.empty()) return read_old_log();
    stream_.fit = Fit::on_log;
    send(std::move(groups), now);
    stream_.old.forget_before(stream_.sent.address);
    if (paced) parts_.pace.on_sent(stream_.sent.address - from, now);
  }
}

void Feed::read_old_log() {
  stream_.next_read = never;
  parts_.jobs.run(
      stream_.owner,
      [&replica = replica_, from = stream_.sent, most = parts_.settings.piece_bytes] {
        return replica.read_log(from, most);
      },
      std::bind_front(&Feed::on_old_log, this));
}

void Feed::on_old_log(const OldLog& old, Time now) {
  switch (old.result) {
    case OldLog::Result::read: break;
    case OldLog::Result::reused: stream_.fit = Fit::out_of_reach; return;
    case OldLog::Result::not_found: return on_unreadable(now);
    // All of this log that is not durable was in memory.
    case OldLog::Result::ahead: stream_.fit = Fit::diverged; return;
  }
  stream_.next_read = now;
  stream_.unreadable_since.reset();
  if (!old.groups.empty()) unreadable_at_.clear();
  stream_.fit = Fit::on_log;
  stream_.old = RecentLog(stream_.sent);
  for (const Buffer& group : old.groups) stream_.old.add(group);
  pump(now);
}

void Feed::on_unreadable(Time now) {
  constexpr Duration time_to_mend = 3s;
  stream_.next_read = now + parts_.settings.heartbeat;
  if (stream_.sent.address > replica_.log().progress().visible.address) return;  // Too soon to say.
  if (!on_log() && !replica_.has_had(stream_.state_id)) {
    stream_.fit = Fit::diverged;
    return;
  }
  if (!stream_.unreadable_since) {
    stream_.unreadable_since = now;
    unreadable_at_.insert(stream_.sent.address);
    parts_.host.note("the log that " + name_ + " lacks is damaged on this disk");
  }
  repairer_.on_damage(stream_.sent);
  if (now >= *stream_.unreadable_since + time_to_mend) stream_.fit = Fit::out_of_reach;
}

void Feed::send(std::vector<Buffer> groups, Time now, const std::optional<Append::Beat>& beat) {
  const std::uint64_t from = stream_.sent.address;
  for (const Buffer& group : groups) stream_.sent = end_of(stream_.sent, group);
  const bool out_of_reach = stream_.fit == Fit::out_of_reach;
  parts_.host.send(name_, Append{.term = parts_.term,
                                 .sent = now,
                                 .durable = replica_.log().progress().durable,
                                 .mark = outflow_.mark,
                                 .stream = on_log() || out_of_reach ? stream_.id : 0,
                                 .out_of_reach = out_of_reach,
                                 .whole = stream_.whole,
                                 .from = from,
                                 .groups = {std::move(groups)},
                                 .beat = beat});
}

void Feed::heartbeat(const std::optional<Append::Beat>& beat, Time now) {
  pump(now);
  send({}, now, beat);
  if (stream_.id != 0) {
    parts_.host.send(name_, Append{.term = parts_.term, .sent = now, .mark = outflow_.mark});
  }
  on_own_force(now);
}

std::optional<std::uint64_t> Feed::wants_from(Time now) const {
  if (!on_log() || silent(now)) return std::nullopt;
  return stream_.sent.address;
}

bool Feed::silent(Time now) const {
  return link_lost_ || now >= heard_ + parts_.peers.standby_silence(now);
}

bool Feed::keeps_up(bool in_sync, Duration allowed, Time now) const {
  if (silent(now) || parts_.peers[name_].report.role != Role::standby) return false;
  if (!on_log()) return in_sync && stream_.fit == Fit::unknown;
  if (in_sync) return lateness_.waited(now) < allowed;
  return lateness_.latest(now).value_or(allowed) < allowed;
}

Trouble Feed::trouble(bool in_sync, Time now) const {
  if (!parts_.is_member(name_)) return Trouble::not_a_member;
  if (!parts_.peers.hears(name_, now)) return Trouble::silent;
  if (stream_.fit == Fit::diverged) return Trouble::diverged;
  const Trouble reported = parts_.peers[name_].report.trouble;
  if (reported != Trouble::none && reported != Trouble::unreachable) return reported;
  if (silent(now)) return Trouble::silent;
  const Peers& peers = parts_.peers;
  const Duration allowed = in_sync ? peers.longest_stall(now) : peers.standby_silence(now) / 2;
  return keeps_up(in_sync, allowed, now) ? reported : Trouble::behind;
}

}  // namespace strake::cluster

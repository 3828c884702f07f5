#include "cluster/follower.hpp"

#include "base/check.hpp"
#include "base/codec.hpp"

namespace strake::cluster {
namespace {

constexpr Duration acceptance_retry = 1ms;
constexpr std::uint64_t most_lost_links = 2;

}  // namespace

void Follower::restart() {
  stream_ = parts_.draw_id();
  state_id_ = replica_.state_id();
  start_ = shared_ = log_.progress().durable;
  received_ = taken_ = start_.address;
  relay_.reset();
  whole_.reset();
  needs_copy_ = false;
  inbox_.clear();
}

void Follower::note_durable(LogPoint point) {
  if (log_.note_durable(point)) parts_.host.wake_log();
}

void Follower::on_durable(LogPoint point) {
  if (point.address > durable_.address) durable_ = point;
  note_durable(shared_.address < durable_.address ? shared_ : durable_);
}

void Follower::on_append(Append append, Time now) {
  answered_ = std::max(answered_, append.sent);
  if (append.stream != 0) streamed_ = std::max(streamed_, append.sent);
  if (append.durable.address > durable_.address) durable_ = append.durable;
  if (append.sent == answered_) log_.mark_every_force(append.mark);
  if (append.beat) {
    prepare_for(std::move(append.beat->wanted), now);
    parts_.pace.revise(append.beat->queueing, now);
  }

  if (append.beat) seek_relay(now);
  const bool in_stream = stream_ != 0 && append.stream == stream_;
  if (in_stream && append.out_of_reach) {
    on_out_of_reach();
  } else if ((stream_ == 0 && !relay_) || (in_stream && append.from != received_)) {
    note_durable(durable_);
    restart();
  } else if (in_stream) {
    whole_ = append.whole;
    if (!append.groups.empty() || received_ >= append.whole) lost_links_ = 0;
    for (const Buffer& group : append.groups) parts_.pace.on_logged(group.size());
    receive(std::move(append.groups));
  }
  take_inbox(now);
  tend_relay(now);
  if (append.beat && append.beat->archived) {
    log_.archives_tail().release_through(*append.beat->archived);
  }
  // The end of the force will bring an answer anyway.
  if (append.groups.empty() || !log_.has_work()) acknowledge();
}

void Follower::receive(std::vector<Buffer> groups) {
  for (Buffer& group : groups) {
    received_ += group.size();
    inbox_.push_back(std::move(group));
  }
}

// What is durable on a trusted standby of this term is on this primary's log. A member that has
// fallen behind in its stream keeps that, since the primary holds the log for it in memory.
void Follower::seek_relay(Time now) {
  may_seek_relay_ |= has_whole_log();
  const bool is_far =
      log_.progress().appended.address + parts_.settings.window_bytes < durable_.address;
  if (!may_seek_relay_ || has_whole_log() || !is_far || needs_copy_ || trouble() != Trouble::none ||
      parts_.in_sync(parts_.name())) {
    return;
  }
  const Names standbys = parts_.others(now, [&](const Report& it) {
    return it.term == parts_.term && it.role == Role::standby && it.trusted && it.in_sync &&
           it.hears_you && it.trouble == Trouble::none;
  });
  if (standbys.empty()) return;
  may_seek_relay_ = false;
  restart();
  relay_ = {standbys.front(), std::exchange(stream_, 0), now};
  parts_.host.note("catching up from " + relay_->from);
}

void Follower::on_relayed(RelayedLog relayed, Time now) {
  if (!relay_ || relayed.request != relay_->request || relay_->ended) return;
  relay_->heard = now;
  relay_->ended = relayed.groups.empty() || relayed.from != received_;
  if (!relay_->ended) receive(std::move(relayed.groups));
  take_inbox(now);
  tend_relay(now);
}

void Follower::tend_relay(Time now) {
  if (!relay_) return;
  if (!inbox_.empty()) relay_->heard = now;  // It is the sender that waits.
  const bool is_silent = now >= relay_->heard + parts_.settings.longest_stall;
  if (is_silent || (relay_->ended && inbox_.empty()) || trouble_ != Trouble::none ||
      parts_.in_sync(parts_.name())) {
    return restart();
  }
  if (!relay_->ended) parts_.host.send(relay_->from, RelayWanted{relay_->request, start_, taken_});
}

// Erasing goes round the log, of which a standby can free only what it knows to be durable. So it
// is given a while before it refuses that.
void Follower::prepare_for(std::vector<storage::Space::Demand> wanted, Time now) {
  refused_ = log_.prepare_for(std::move(wanted));
  const auto erases = [](const storage::Space::Demand& demand) { return demand.pages == 0; };
  erases_refused_ = std::ranges::any_of(refused_, erases) ? std::min(erases_refused_, now) : never;
  if (now - parts_.settings.longest_stall < erases_refused_) std::erase_if(refused_, erases);
}

// A log that has all that is durable may be one of only two that do, so it is never given up.
void Follower::on_out_of_reach() {
  note_durable(durable_);
  if (log_.progress().durable != start_) return restart();
  needs_copy_ = start_.address < durable_.address;
}

void Follower::on_link_lost(const Name& from, Lane lane) {
  if (from == primary_) lost_links_ = lane == Lane::bulk ? lost_links_ + 1 : 0;
}

Trouble Follower::trouble() const {
  return trouble_ == Trouble::none && lost_links_ > most_lost_links ? Trouble::gets_no_log
                                                                    : trouble_;
}

bool Follower::primary_has_halted() const { return !parts_.peers[primary_].report.halted.empty(); }

// A store that is short of room may say `later` for good.
bool Follower::is_stuck(Time now) const {
  return now - 3 * parts_.settings.longest_stall >= waiting_since_ && taken_ < durable_.address;
}

void Follower::on_forced(Time now) {
  if (!inbox_.empty()) take_inbox(now);
  tend_relay(now);
  acknowledge();
}

void Follower::retry(Time now) {
  if (now < retry_at_) return;
  const std::uint64_t before = taken_;
  take_inbox(now);
  if (taken_ == before) return;
  tend_relay(now);
  acknowledge();
}

void Follower::take_inbox(Time now) {
  using Result = Acceptance::Result;
  Result result = Result::accepted;
  while (!inbox_.empty()) {
    const Acceptance acceptance = offer(inbox_.front());
    result = acceptance.result;
    if (result != Result::accepted) break;
    taken_ += inbox_.front().size();
    inbox_.pop_front();
    waiting_since_ = never;
    if (acceptance.shared.address > shared_.address) shared_ = acceptance.shared;
  }
  if (log_.has_work()) parts_.host.wake_log();
  on_durable(durable_);

  if (result == Result::gap) restart();
  if (result == Result::accepted) trouble_ = Trouble::none;
  if (result == Result::disk_full) trouble_ = Trouble::disk_full;
  if (result == Result::diverged) trouble_ = Trouble::diverged;
  if (!inbox_.empty()) waiting_since_ = std::min(waiting_since_, now);
  if (result == Result::later && is_stuck(now) && log_.is_cramped()) trouble_ = Trouble::disk_full;
  retry_at_ = inbox_.empty()
                  ? never
                  : now + (result == Result::later ? acceptance_retry : parts_.settings.heartbeat);
}

Acceptance Follower::offer(const Buffer& group) {
  try {
    const bool sole =
        parts_.in_sync(parts_.name()) && parts_.configuration().in_sync.size() < full_cluster;
    return log_.accept(group.bytes(), sole, /*may_cut=*/!primary_has_halted());
  } catch (const Malformed& error) {
    parts_.host.note(primary_ + " sent bad log: " + error.what());
    return {Acceptance::Result::gap};
  }
}

std::uint64_t Follower::forced() const {
  return std::min(log_.progress().forced.address, shared_.address);
}

void Follower::acknowledge() {
  const std::uint64_t marked = log_.progress().marked;
  const std::uint64_t own = forced();
  check(taken_ <= received_, "a standby acknowledges only what the current stream brought");
  parts_.host.send(primary_, Ack{parts_.term, answered_, streamed_, stream_, start_, state_id_,
                                 taken_, own, std::min(marked, own), log_.room(), refused_});
}

}  // namespace strake::cluster

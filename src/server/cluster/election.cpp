#include "cluster/election.hpp"

namespace strake::cluster {
namespace {

// The greater makes the better primary.
auto merit(const Name& name, const Report& report) {
  return std::tuple(report.trouble == Trouble::none, report.trusted, report.rank, name);
}

}  // namespace

Election::Election(Parts& parts, Time now)
    : parts_(parts), patient_until_(now + parts.settings.primary_silence) {}

void Election::on_register(Time now) {
  if (!claim_ || !claim_->settled_by(parts_.registered)) return;
  const Configuration claimed = std::exchange(claim_, {})->next();
  const Configuration& current = parts_.configuration();
  if (current.epoch == claimed.epoch && current.term == parts_.term) win_ = {claimed.epoch, now};
}

void Election::on_new_term(Time now) {
  patient_until_ = now + parts_.settings.primary_silence;
  win_.reset();
}

void Election::on_handover(const Handover& handover, Time now) {
  handover_ = handover;
  patient_until_ = now + parts_.settings.primary_silence;
}

void Election::end() { win_.reset(); }

std::optional<std::uint64_t> Election::won() const {
  return win_ ? std::optional(win_->epoch) : std::nullopt;
}

bool Election::leases_ended() const {
  return handover_ && handover_->leases_ended && handover_->term + 1 == parts_.term;
}

bool Election::is_successor() const {
  return handover_ && handover_->term == parts_.term && handover_->successor == parts_.name();
}

bool Election::wants_primary(Time now) const {
  if (win_) return false;
  return parts_.alone() || (now >= patient_until_ && !parts_.peers.leader(parts_.term, now));
}

Election::Verdict Election::advance(const Report& self, Time now) {
  if (win_) return judge_win(self, now);
  if (!may_stand(self, now)) {
    willing_since_.reset();
    return Verdict::wait;
  }
  if (!willing_since_) willing_since_ = now;
  const auto better = parts_.peers.count(now, [&](const Name& name, const Report& report) {
    return parts_.in_sync(name) && report.role == Role::standby &&
           merit(name, report) > merit(parts_.name(), self);
  });
  if (!is_successor() && now < *willing_since_ + better * parts_.settings.candidate_spacing) {
    return Verdict::wait;
  }
  if (!claim_) {
    Configuration next = parts_.configuration();
    next.term = std::max(parts_.term, self.rank.term) + 1;
    next.primary = parts_.name();
    next.epoch = parts_.draw_id();
    claim_.emplace(parts_, std::move(next), now);
  }
  claim_->send_if_due(parts_, now);
  return Verdict::wait;
}

bool Election::may_stand(const Report& self, Time now) const {
  if (!parts_.in_sync(parts_.name())) return false;
  if (parts_.alone() || is_successor()) return true;
  const auto seconds = [](const Name& /*name*/, const Report& report) {
    return report.wants_primary && report.hears_you;
  };
  if (!wants_primary(now) || parts_.peers.count(now, seconds) == 0) return false;
  if (self.trusted) return true;

  // Otherwise it would win only to give way.
  const auto vouches = [&](const Name& name, const Report& report) {
    return can_vouch(name, report) && report.hears_you;
  };
  const auto is_ahead = [&](const Name& name, const Report& report) {
    return can_vouch(name, report) && report.rank > self.rank;
  };
  return parts_.peers.count(now, vouches) > 0 && parts_.peers.count(now, is_ahead) == 0;
}

// A member without a store vouches with an empty log: its disk is then the one that was lost.
bool Election::can_vouch(const Name& name, const Report& report) const {
  return parts_.in_sync(name) && report.role != Role::unknown && report.role != Role::recovering &&
         report.trouble != Trouble::other_history;
}

Election::Verdict Election::judge_win(const Report& self, Time now) const {
  if (now >= win_->at + parts_.settings.longest_stall) return Verdict::give_way;
  if (self.trusted || parts_.alone()) return Verdict::lead;
  Verdict verdict = Verdict::wait;
  for (const Name& name : parts_.configuration().in_sync) {
    const Report& report = parts_.peers[name].report;
    const bool sealed = report.term == parts_.term;
    if (!sealed || !can_vouch(name, report)) continue;
    if (report.rank > self.rank) return Verdict::give_way;
    verdict = Verdict::lead;
  }
  return verdict;
}

}  // namespace strake::cluster

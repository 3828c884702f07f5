#include "cluster/election.hpp"

#include <fmt/format.h>

#include "base/check.hpp"

namespace strake::cluster {
namespace {

// The greater makes the better primary.
auto merit(const Report& report) {
  return std::tuple(report.trouble == Trouble::none, !report.lacks_archive, report.rank,
                    report.membership.name);
}

Term next_term(Term term) { return {term.founding, term.number + 1}; }

}  // namespace

Election::Election(Parts& parts, Time now)
    : parts_(parts), patient_until_(now + parts.settings.primary_silence) {}

void Election::on_register(Time now) {
  if (!claim_ || !claim_->settled_by(parts_.registered)) return;
  const Configuration claimed = std::exchange(claim_, {})->next();
  const Configuration& current = parts_.configuration();
  if (current.epoch != claimed.epoch || current.term != parts_.term) return end();
  win_ = {claimed.epoch, now};
}

void Election::on_new_term(Time now) {
  patient_until_ = now + parts_.peers.primary_silence(now);
  if (win_) end();
}

void Election::on_handover(const Handover& handover, Time now) {
  handover_ = handover;
  patient_until_ = now + parts_.peers.primary_silence(now);
}

void Election::create_register(Configuration first, Time now) {
  if (confirmed_) return;
  confirmed_ = now;
  claim_.emplace(parts_, std::move(first), now);
}

void Election::end() {
  confirmed_.reset();
  claim_.reset();
  win_.reset();
}

bool Election::is_successor() const {
  return handover_ && handover_->term == parts_.term && handover_->successor == parts_.name();
}

bool Election::wants_primary(Time now) const {
  if (win_) return false;
  return parts_.alone() || (now >= patient_until_ && !parts_.peers.leader(parts_.term, now));
}

std::optional<Election::Victory> Election::advance(const Report& self, Time now) {
  if (win_) return judge_win(self, now);
  if (!confirmed_) {
    if (!may_stand(self, now)) {
      willing_since_.reset();
      return std::nullopt;
    }
    if (!willing_since_) willing_since_ = now;
    const auto better = std::ssize(parts_.others(now, [&](const Report& it) {
      return it.trusted && it.in_sync && it.role == Role::standby && merit(it) > merit(self);
    }));
    if (!is_successor() && now < *willing_since_ + better * parts_.settings.candidate_spacing) {
      return std::nullopt;
    }
  }
  if (!claim_) {
    check(confirmed_ || (self.trusted && self.in_sync),
          "only a founder or a trusted member in sync stands");
    Configuration next = parts_.configuration();
    next.term = next_term(parts_.term);
    next.primary = parts_.name();
    next.epoch = parts_.draw_id();
    claim_.emplace(parts_, std::move(next), now);
  }
  claim_->send_if_due(parts_, now);
  return std::nullopt;
}

bool Election::may_stand(const Report& self, Time now) const {
  if (!self.trusted || !self.in_sync || !parts_.is_member(parts_.name())) return false;
  if (parts_.alone() || is_successor()) return true;
  const auto seconds = [&](const Report& it) {
    return it.wants_primary && it.hears_you && it.founding == parts_.founding && it.revision != 0;
  };
  return wants_primary(now) && !parts_.others(now, seconds).empty();
}

std::optional<Election::Victory> Election::judge_win(const Report& self, Time now) {
  if (confirmed_) return Victory{win_->epoch, false, *confirmed_};
  if (!self.trusted || now >= win_->at + parts_.peers.longest_stall(now)) {
    parts_.host.note(fmt::format("giving up term {}", parts_.term.number));
    end();
    return std::nullopt;
  }
  const bool follows_handover = handover_ && next_term(handover_->term) == parts_.term;
  return Victory{win_->epoch, follows_handover && handover_->leases_ended};
}

}  // namespace strake::cluster

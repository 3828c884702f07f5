#include "cluster/foundings.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/check.hpp"
#include "cluster/witnesses.hpp"

namespace strake::cluster {
namespace {

using Step = Proposal::Step;

// Whether it knows what log it has, which may be none.
bool knows_its_log(const Report* report) {
  return report->role != Role::unknown && report->role != Role::recovering &&
         report->trouble != Trouble::other_history;
}

bool does_without(const Report& first, const Report& other) {
  return first.membership.stage == Stage::alone && other.awaits_first_copy();
}

// The greatest is the one to found. Equals take turns, since a founder needs its own voter to work.
auto claim_to_found(const Report* report) {
  return std::tuple(has_open_store(report->role), report->rank, report->membership.doubt.empty(),
                    ~report->failed_foundings, !report->lacks_archive, report->membership.name);
}

}  // namespace

bool are_behind_archive(const std::vector<const Report*>& reports) {
  const auto best = std::ranges::max_element(
      reports, {}, [](const Report* it) { return std::pair(it->rank, it->behind_archive); });
  return best != reports.end() && (*best)->behind_archive;
}

bool await_archive(const std::vector<const Report*>& reports) {
  return std::ranges::count(reports, ArchiveWait::pending, &Report::archive_wait) > 0 &&
         std::ranges::count(reports, ArchiveWait::over, &Report::archive_wait) == 0;
}

bool may_found(const std::vector<const Report*>& reports, bool vouched) {
  if (unmet_witness(reports) != nullptr) return false;
  Stage stage = Stage::alone;
  int doubts = 0;
  for (const Report* report : reports) {
    stage = std::max(stage, report->membership.stage);
    doubts += report->membership.doubt.empty() ? 0 : 1;
  }
  if (are_behind_archive(reports)) return false;
  if (!vouched) return reports.size() == full_cluster && stage == Stage::formed && doubts <= 1;
  return doubts == 0 && (reports.size() == 1 ? stage == Stage::alone : stage >= Stage::first);
}

bool may_found_once_vouched_for(std::vector<const Report*> reports) {
  const auto all = reports;
  std::erase_if(reports, [&](const Report* it) {
    return std::ranges::any_of(all, [&](const Report* first) { return does_without(*first, *it); });
  });
  return may_found(reports, true);
}

bool could_lead(const std::vector<const Report*>& reports) {
  const auto has_begun = [](const Report* it) {
    const bool founds = it->proposal ? it->proposal->founder == it->membership.name
                                     : it->role == Role::candidate && !it->trusted;
    return founds || leads(it->role);
  };
  const auto may_stand = [](const Report* it) { return it->trusted && it->in_sync; };
  return std::ranges::any_of(reports, has_begun) || std::ranges::any_of(reports, may_stand);
}

void Foundings::advance(const Report& self, Time now) {
  if (!parts_.is_member(parts_.name())) return withdraw("it has been removed", now);
  // The operator's word is for one founding, and for none once service has resumed without.
  const bool founded = parts_.has_read_register() && std::exchange(proposal_, {});
  if (founded || self.needs_no_operator() ||
      (self.trusted && !parts_.others(now, &Report::needs_no_operator).empty())) {
    vouched_ = founds_alone_ = false;
  }
  if (has_lost_first_etcd(self, now)) vouched_ = founds_alone_ = true;

  if (parts_.has_read_register()) failures_ = 0;
  const std::optional<Proposal> wanted = called_for(self, now);
  if (wanted && parts_.has_read_register()) return withdraw("the cluster cannot go on", now);
  if (accept_any(self, now)) return;
  if (proposal_) {
    if (is_alive(*proposal_, wanted, now)) return carry_on(self, now);
    if (proposal_->founder == parts_.name()) {
      if (proposal_->step == Step::confirmed) ++failures_;
      return withdraw("its founding has failed", now);
    }
  }
  if (wanted) return propose(*wanted, self, now);
  // As one of two voters, it would take the quorum with it if it stopped.
  if (!self.awaits_first_copy()) join_one_that_works(now);
}

Foundings::Reports Foundings::reports_of(const Names& names, const Report& self) const {
  Reports reports;
  for (const Name& name : names) {
    reports.push_back(name == parts_.name() ? &self : &parts_.peers[name].report);
  }
  return reports;
}

Names Foundings::with_self(Names others) const {
  others.insert(std::ranges::upper_bound(others, parts_.name()), parts_.name());
  return others;
}

// No quorum can write, or no member could take over.
bool Foundings::cannot_go_on(const Reports& all, Time now) {
  const bool works = std::ranges::any_of(all, &Report::register_works) &&
                     std::ranges::none_of(all, &Report::writes_fail);
  if (all.size() < full_cluster || (works && could_lead(all))) {
    stalled_since_.reset();
    return false;
  }
  if (!stalled_since_) stalled_since_ = now;
  if (std::ranges::none_of(all, &Report::revision)) return true;

  const Settings& settings = parts_.settings;
  Duration patience = settings.standby_silence;  // For news that is on its way.
  if (!works && std::ranges::count_if(all, &Report::seated) >= 2) {
    patience = settings.founding_patience;
  }
  if (std::ranges::any_of(all, &Report::serving)) patience = 2 * settings.founding_patience;
  return now >= *stalled_since_ + patience;
}

// While a cluster grows, its etcd has two voters, and the loss of either ends it. Then no joiner
// can come into sync. A first member that still serves has never shared a commit or lost one, so it
// needs no operator's word to begin again.
bool Foundings::has_lost_first_etcd(const Report& self, Time now) {
  const bool is_lost = self.serving && !self.register_works && parts_.alone() &&
                       parts_.membership.stage == Stage::alone &&
                       !parts_.others(now, &Report::hears_you).empty();
  first_etcd_lost_ = is_lost ? first_etcd_lost_.value_or(now) : std::optional<Time>();
  return is_lost && now >= *first_etcd_lost_ + 2 * parts_.settings.founding_patience;
}

std::optional<Proposal> Foundings::called_for(const Report& self, Time now) {
  const auto possible = [&](const Proposal& proposal) {
    const Reports reports = reports_of(proposal.invited, self);
    return may_found(reports, proposal.vouched) && !await_archive(reports) &&
           std::ranges::all_of(reports, knows_its_log);
  };
  Proposal of_all{parts_.name(), with_self(parts_.others(now, &Report::hears_you))};
  if (cannot_go_on(reports_of(of_all.invited, self), now) && possible(of_all)) return of_all;
  if (!vouched_) return std::nullopt;

  const auto vouched = [&](const Report& it) {
    return !founds_alone_ && it.vouched && it.hears_you && knows_its_log(&it) &&
           !does_without(self, it);
  };
  const Proposal of_some{parts_.name(), with_self(parts_.others(now, vouched)), true};
  return possible(of_some) ? std::optional(of_some) : std::nullopt;
}

bool Foundings::is_alive(const Proposal& proposal, const std::optional<Proposal>& wanted,
                         Time now) const {
  if (proposal.founder != parts_.name()) {
    // A founder that has given up may have joined this etcd again, as any member might.
    const Report& founder = parts_.peers[proposal.founder].report;
    return parts_.peers.hears(proposal.founder, now) && founder.founding == parts_.founding &&
           (founder.proposal || founder.revision != 0);
  }
  const auto will_not_accept = [&](const Report& it) {
    return contains(proposal.invited, it.membership.name) && it.founding != parts_.founding &&
           (it.membership.founding >= parts_.founding.number || it.revision != 0);
  };
  return now < entered_ + 2 * parts_.settings.founding_patience &&
         parts_.others(now, will_not_accept).empty() &&
         (!wanted || wanted->invited == proposal.invited || proposal.step == Step::confirmed);
}

bool Foundings::accept_any(const Report& self, Time now) {
  if (parts_.has_read_register() || !knows_its_log(&self)) return false;
  const auto acceptable = [&](const Report& it) {
    if (!it.proposal || it.proposal->founder != it.membership.name) return false;
    const Proposal& proposal = *it.proposal;
    const auto is_member = [&](const Name& name) { return parts_.is_member(name); };
    return it.founding.number > parts_.membership.founding && self.rank <= proposal.rank &&
           contains(proposal.invited, parts_.name()) &&
           std::ranges::all_of(proposal.invited, is_member) && (vouched_ || !proposal.vouched);
  };
  const Names founders = parts_.others(now, acceptable);
  if (founders.empty()) return false;
  const Report& founder = parts_.peers[founders.front()].report;
  enter(founder.founding, *founder.proposal, now);
  return true;
}

void Foundings::propose(Proposal proposal, const Report& self, Time now) {
  const Reports reports = reports_of(proposal.invited, self);
  if (self.role != Role::standby || std::ranges::any_of(reports, &Report::revision) ||
      std::ranges::max(reports, {}, claim_to_found) != &self) {
    return;
  }
  std::uint64_t number = std::max(parts_.membership.founding, self.rank.term.founding);
  for (const Report* report : reports) number = std::max(number, report->membership.founding);
  proposal.rank = self.rank;
  enter({number + 1, parts_.draw_id()}, std::move(proposal), now);
}

void Foundings::enter(const Founding& founding, Proposal proposal, Time now) {
  check(!parts_.has_read_register(), "a member leaves its etcd before it joins a founding");
  withdraw("another founding has begun", now);
  parts_.host.note(fmt::format("founding {} of etcd: {}, led by {}", founding.number,
                               fmt::join(proposal.invited, ", "), proposal.founder));
  parts_.founding = founding;
  parts_.membership.founding = founding.number;
  parts_.write_refused = Time::min();
  proposal_ = std::move(proposal);
  proposal_->step = Step::preparing;
  entered_ = now;
  voter_started_ = false;
}

void Foundings::carry_on(const Report& self, Time now) {
  Proposal& proposal = *proposal_;
  if (proposal.step == Step::preparing) {
    if (!parts_.is_saved()) return;
    if (!std::exchange(voter_started_, true)) {
      std::vector<Address> seats = parts_.membership.members;
      std::erase_if(seats, [&](const Address& it) { return !contains(proposal.invited, it.name); });
      check(parts_.saved.founding >= parts_.founding.number,
            "a founding is on the disk before its voter starts");
      parts_.the_register.found(parts_.founding, seats);
    }
    if (parts_.voter.founding != parts_.founding) return;
    proposal.step = Step::accepted;
  }

  const auto has_reached = [&](Step step) {
    return [this, step](const Name& name) {
      const Report& it = parts_.peers[name].report;
      return name == parts_.name() ||
             (it.founding == parts_.founding && it.proposal && it.proposal->step >= step);
    };
  };
  if (proposal.founder != parts_.name()) {
    if (has_reached(Step::confirmed)(proposal.founder)) proposal.step = Step::confirmed;
    return;
  }
  if (!std::ranges::all_of(proposal.invited, has_reached(Step::accepted))) return;
  proposal.step = Step::confirmed;
  const Reports reports = reports_of(proposal.invited, self);
  if (!std::ranges::all_of(proposal.invited, has_reached(Step::confirmed)) ||
      !may_found(reports, proposal.vouched)) {
    return;
  }
  std::uint64_t last_term = self.rank.term.number;
  for (const Report* report : reports) last_term = std::max(last_term, report->term.number);
  const std::uint64_t number = parts_.founding.number;
  election_.create_register({.term = {number, last_term + 1},
                             .primary = parts_.name(),
                             .epoch = parts_.draw_id(),
                             .in_sync = proposal.invited,
                             .members = parts_.membership.members,
                             .version = {number, 0}},
                            now);
}

void Foundings::join_one_that_works(Time now) {
  const Names guides = parts_.others(now, [&](const Report& it) {
    return it.register_works && it.founding != parts_.founding &&
           (!parts_.has_read_register() || it.founding.number > parts_.founding.number);
  });
  const auto same_works = [&](const Report& it) {
    return it.register_works && it.founding == parts_.founding;
  };
  if (guides.empty()) return;
  const Founding founding = parts_.peers[guides.front()].report.founding;
  if (stalled_since_ && founding == left_) return;
  if (founding.number <= parts_.founding.number && !parts_.others(now, same_works).empty()) return;
  withdraw("a later founding has taken its place", now);
  parts_.founding = founding;
  parts_.write_refused = Time::min();
  parts_.the_register.join(founding);
}

void Foundings::withdraw(const std::string& reason, Time now) {
  if (parts_.founding == Founding{}) return;
  parts_.host.note(fmt::format("leaving founding {} of etcd: {}", parts_.founding.number, reason));
  forget_(reason, now);
  proposal_.reset();
  left_ = std::exchange(parts_.founding, {});
  parts_.the_register.leave();
}

}  // namespace strake::cluster

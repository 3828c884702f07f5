#include "cluster/member_state.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/check.hpp"

namespace strake::cluster {
namespace {

// The most that a switchover waits for each of two things that save reopening the store.
constexpr Duration time_to_retire = 40ms;

}  // namespace

Member::State::State(const Settings& settings, Membership membership, Disk& disk, Host& host,
                     Register& the_register, Time now)
    : parts{settings,         host,
            the_register,     {host, [this](Time at) { advance(at); }},
            CatchUpPace(now), std::move(membership)},
      keeper(parts, disk),
      watch(parts, disk),
      election(parts, now),
      foundings(parts, election, std::bind_front(&State::forget_register, this)),
      gate(parts, now),
      started(now),
      next_heartbeat(now) {}

void Member::State::advance(Time now) {
  if (incarnation_ == 0) return;
  if (follower && follower->has_whole_log()) trusted = true;
  if (!trusted) keeper.heed_witnesses(now);
  foundings.advance(report(now), now);
  if (retirement_ && now >= retirement_->began + parts.settings.longest_stall) {
    retirement_.reset();
    keeper.release();
  }
  if (!leadership && !retirement_) campaign(now);
  if (leadership) rule(now);
  if (trusted && keeper.open() != nullptr) parts.membership.doubt.clear();
  if (parts.pace.take_due(now)) {
    if (leadership) leadership->pump(now);
    keeper.pump(now);
  }
  save_membership();
  tend_store(now);
  check_rules();

  const Report self = report(now);
  const bool is_sound = follower && trusted && self.trouble == Trouble::none;
  readers.advance(is_sound ? &*follower : nullptr, now);
  const News news(self.founding, self.revision, self.term, self.role, self.wants_primary,
                  self.serving, self.proposal ? std::optional(self.proposal->step) : std::nullopt);
  if (std::exchange(announced_, news) != news) announce(self, now);
  woken = now;
}

void Member::State::check_rules() {
  if (!leadership && !follower) return;
  check(!leadership || !follower, "a member never both leads and follows");
  check(keeper.open() != nullptr, "a member leads or follows only with its store open");
  check(!follower || parts.has_read_register(), "a member follows only after reading the register");
  check(!leadership || trusted, "a primary is trusted");
}

void Member::State::heartbeat(Time now) {
  if (incarnation_ == 0) {
    incarnation_ = parts.draw_id();
    parts.host.set_members(parts.membership.members);
  }
  next_heartbeat = now + parts.settings.heartbeat;
  if (leadership) leadership->heartbeat(now);
  if (OpenStore* open = keeper.open()) {
    note_work(now);
    watch.heartbeat(open->store, now);
    if (trusted) open->ask_for_what_is_damaged(now);
    // Until then, nothing that the check found would be mended.
    if (trusted && open->copy_check) open->copy_check->persist(now);
    if (now >= next_mark_) {
      next_mark_ = now + 1s;
      log().request_mark();
      if (log().has_work()) parts.host.wake_log();
    }
  }
  keeper.heartbeat(now);
  readers.heartbeat(now);
  if (witnesses.unmet()) judge_witnesses(now);
  const Report self = report(now);
  announce(self, now);

  const auto knows_more = [&](const Report& it) {
    return it.founding == parts.founding && it.revision > self.revision;
  };
  const bool unsure = self.wants_primary || !self.register_works ||
                      read_at_ > parts.register_heard || !parts.others(now, knows_more).empty();
  if (self.seated &&
      now >= read_at_ + (unsure ? parts.settings.register_retry : parts.settings.register_poll)) {
    read_at_ = now;
    parts.the_register.read();
  }
}

Report Member::State::report(Time now) const {
  const Duration recently = 3 * parts.settings.register_poll;
  const bool seated = parts.is_seated();
  // One that has left its etcd for that reason goes on saying so, or the others would stay.
  const bool writes_fail = parts.has_read_register() ? now < parts.write_refused + recently
                                                     : parts.write_refused > Time::min();
  Report self{.membership = parts.saved,
              .incarnation = incarnation_,
              .founding = parts.founding,
              .revision = parts.registered.revision,
              .term = parts.term,
              .proposal = foundings.proposal(),
              .failed_foundings = foundings.failures(),
              .vouched = foundings.vouched(),
              .seated = seated,
              .register_works = seated && parts.voter.problem.empty() &&
                                now < parts.register_heard + recently && !writes_fail,
              .writes_fail = writes_fail,
              .trusted = trusted,
              .in_sync = parts.in_sync(parts.name()),
              .serving = gate.serves(now),
              .wants_primary = leadership ? leadership->stranded(now) : election.wants_primary(now),
              .heir = heir,
              .force_time = watch.force_time(now)};
  // A doubt counts from when it arises until it is cleared on the disk.
  if (!parts.membership.doubt.empty()) self.membership.doubt = parts.membership.doubt;
  self.archive_wait = archive_wait;
  self.lacks_archive = lacks_archive;
  keeper.describe(self);
  const auto add = [&](Trouble trouble) {
    if (self.trouble == Trouble::none) self.trouble = trouble;
  };
  if (self.role == Role::standby) {
    self.room = watch.room();
    self.behind_archive = behind_archive;
    self.unmet = witnesses.unmet();
    self.data_bytes = watch.data_bytes();
    add(watch.trouble(now));
    add(disk_trouble);
    if (follower) add(follower->trouble());
    if (leadership && leadership->cannot_read_log()) add(Trouble::log_damaged);
    if (!parts.has_read_register()) add(Trouble::no_voter);
    if (unreachable) add(Trouble::unreachable);
  } else if (left_for != Trouble::none) {
    self.trouble = left_for;
  } else if (self.role == Role::recovering && disk_trouble != Trouble::none) {
    self.trouble = disk_trouble;
  }
  // Its successor then goes on without it.
  if (retirement_ && now >= retirement_->began + time_to_retire) self.role = Role::recovering;
  if (!parts.is_member(parts.name())) self.trouble = Trouble::not_a_member;
  if (election.has_won()) self.role = Role::candidate;
  if (leadership) self.role = gate.role();
  return self;
}

void Member::State::announce(Report self, Time now) {
  for (const Address& member : parts.membership.members) {
    self.hears_you = parts.peers.hears(member.name, now);
    self.your_durable = parts.peers[member.name].durable;
    if (member.name != parts.name()) parts.host.send(member.name, self);
  }
}

// Witnesses

bool Member::State::in_serving_quorum(Time now) const {
  return parts.configuration().in_sync.size() > 1 &&
         (gate.serves(now) || !parts.others(now, &Report::serving).empty());
}

void Member::State::take_witness(const Evidence& evidence, Time now) {
  const std::uint64_t history = evidence.position.history;
  if (history != 0 && history != parts.membership.history) return;
  if (witnesses.add(evidence)) judge_witnesses(now);
}

void Member::State::judge_witnesses(Time now) {
  if (keeper.open() == nullptr) return;
  LogOutline outline = log().outline();
  witnesses.judge({.lineage = parts.settings.lineage,
                   .history = keeper.open()->store.history(),
                   .epochs = std::move(outline.epochs),
                   .commit = outline.commit,
                   .is_serving_quorum = in_serving_quorum(now)});
}

// Its file, and the register

void Member::State::save_membership() {
  if (parts.is_saved() || std::exchange(parts.saving, true)) return;
  parts.jobs.run(
      owner_,
      [&host = parts.host, membership = parts.membership] {
        host.save(membership);
        return membership;
      },
      [this](Membership saved, Time /*now*/) {
        parts.saved = std::move(saved);
        parts.saving = false;
      });
}

void Member::State::set_members(const std::vector<Address>& members, ListVersion version) {
  parts.membership.version = version;
  if (std::exchange(parts.membership.members, members) != members) parts.host.set_members(members);
}

void Member::State::on_register(const Registered& registered, Time now) {
  parts.register_heard = now;
  learn_register(registered, now);
}

void Member::State::learn_register(const Registered& registered, Time now) {
  if (registered.revision <= parts.registered.revision) return;
  parts.write_refused = Time::min();
  const Configuration before = std::exchange(parts.registered, registered).configuration;
  const Configuration& current = parts.configuration();
  parts.membership.founding = std::max(parts.membership.founding, parts.founding.number);
  set_members(current.members, current.version);
  if (current.in_sync != before.in_sync) {
    parts.host.note(fmt::format("in sync: {}", fmt::join(current.in_sync, ", ")));
  }
  if (parts.term.founding != current.term.founding) parts.term = {};
  learn_term(current.term, now);
  election.on_register(now);
  if (leadership) leadership->on_register(before, now);
}

// It keeps its term, so an answer that is still on its way cannot take it back to an earlier one.
void Member::State::forget_register(const std::string& reason, Time now) {
  if (leadership) resign(reason, now);
  follower.reset();
  election.end();
  trusted = false;
  parts.registered = {};
  parts.register_heard = Time::min();
}

void Member::State::learn_term(Term term, Time now) {
  if (term <= parts.term) return;
  if (leadership) resign(fmt::format("term {} has begun", term.number), now);
  parts.term = term;
  follower.reset();
  election.on_new_term(now);
}

bool Member::State::heeds(const Name& from, Term term, Time now) {
  if (!parts.has_read_register() || parts.peers[from].report.founding != parts.founding ||
      term.founding != parts.founding.number) {
    return false;
  }
  if (term > parts.term) {
    learn_term(term, now);
    advance(now);
  }
  return term == parts.term && parts.has_read_register();
}

// Its store

void Member::State::on_opened(Store& store) {
  if (!keeper.on_opened(store)) trusted = false;
  left_for = Trouble::none;
  watch.on_opened();

  const auto relay = [this](auto event) {
    return
        [&host = parts.host, alive = std::weak_ptr(keeper.open()->alive), event](auto... details) {
          host.post([=](Time now) {
            if (!alive.expired()) event(details..., now);
          });
        };
  };
  log().listen({.on_sealed = relay([this](const Buffer& group, Time now) {
                  if (leadership) leadership->on_sealed(group, now);
                  note_work(now);
                }),
                .on_forced = relay([this](Time now) {
                  watch.on_forced(now);
                  on_forced(now);
                }),
                .on_marked = relay([this](Time now) {
                  watch.on_marked();
                  on_forced(now);
                }),
                .on_room_wanted = relay([this](Time now) {
                  if (leadership) leadership->heartbeat(now);
                }),
                .on_opened = relay([this](Time now) { advance(now); })});
  store.replica().listen_for_damage(relay([this](Time now) {
    if (trusted) keeper.open()->ask_for_what_is_damaged(now);
  }));
}

void Member::State::on_forced(Time now) {
  if (follower) follower->on_forced(now);
  if (leadership) leadership->on_forced(now);
  note_work(now);
  if (!trusted || election.has_won() || (leadership && leadership->changing())) advance(now);
}

void Member::State::note_work(Time now) { watch.note_work(log(), now); }

// What would free a full disk may lie behind log that does not fit. Only a copy then reaches it.
bool Member::State::needs_copy(Time now) const {
  if (!follower || follower->primary_has_halted()) return false;
  if (follower->needs_copy()) return true;
  const auto has_far_less = [&](const Report& it) {
    return it.trusted && it.in_sync && has_open_store(it.role) &&
           it.data_bytes < watch.page_bytes() / 8 * 7;
  };
  return follower->is_stuck(now) && !parts.in_sync(parts.name()) &&
         !parts.others(now, has_far_less).empty();
}

void Member::State::tend_store(Time now) {
  if (parts.has_read_register() && parts.is_saved()) {
    keeper.want_copy(keeper.absent() || needs_copy(now), parts.peers.leader(parts.term, now), now);
  } else if (keeper.absent() && report(now).awaits_first_copy()) {
    for (const Name& primary : parts.others(now, &Report::serving))
      keeper.want_copy(true, primary, now);
  }
  if (keeper.must_make_way() && needs_copy(now)) {
    follower.reset();
    election.end();
    trusted = false;
    keeper.release();
  }
  keeper.advance(now);
}

// Leading

void Member::State::campaign(Time now) {
  if (keeper.open() == nullptr || keeper.foreign()) return election.end();
  const auto victory = election.advance(report(now), now);
  if (!victory || !readers.is_closed()) return;
  const auto groups = log().lead(victory->epoch, parts.term);
  if (!groups) return;
  check(!follower, "a new term has no earlier primary");
  parts.host.note(fmt::format("taking over in term {}", parts.term.number));
  parts.host.wake_log();
  trusted = true;
  election.end();
  keeper.want_copy(false, std::nullopt, now);
  gate.on_answered(victory->others_quiet_since);
  gate.prepare(victory->leases_ended, now);
  leadership.emplace(parts, *keeper.open(), *groups, now);
}

void Member::State::rule(Time now) {
  leadership->advance(now);
  for (const Address& member : parts.membership.members) {
    if (leadership->trouble(member.name, now) == Trouble::diverged) {
      halt(fmt::format("{} has commits that {} lacks", member.name, parts.name()), now);
    }
  }
  halt_for_a_witness(now);
  if (log().opened() && !parts.alone()) parts.membership.stage = Stage::formed;
  gate.advance(log().opened() && log().halted().empty(), leadership->lease_end(), now);
  // With two in sync, a successor would have to wait until this store had opened on that disk.
  const bool is_needed = disk_trouble != Trouble::none && watch.trouble(now) == Trouble::none &&
                         parts.configuration().in_sync.size() < full_cluster;
  if (const Trouble sick = report(now).trouble; !successor && sick != Trouble::none && !is_needed) {
    if (const auto best = best_successor(now)) {
      left_for = sick;
      step_down(*best, std::string(describe(sick)), now);
    }
  }
  if (successor && (gate.role() != Role::leaving || gate.leases_ended(now))) hand_over(now);
}

void Member::State::hand_over(Time now) {
  // A store whose disk is sick gets a fresh start. A full one is sound, and only its memory may
  // have the trail's last entries.
  const bool is_sound = left_for == Trouble::none || left_for == Trouble::disk_full;
  const bool may_stay_open = gate.role() == Role::leaving && is_sound;
  const bool stays_open = may_stay_open && log().is_settled();
  if (may_stay_open && !stays_open && now < gate.stopped_at() + time_to_retire) return;

  const Handover handover{parts.term, *successor, gate.leases_ended(now)};
  for (const Address& member : parts.membership.members) {
    if (member.name != parts.name()) parts.host.send(member.name, handover);
  }
  election.on_handover(handover, now);
  if (!stays_open) return resign("it has handed over", now);
  stop_leading("it has handed over", now);
  left_for = Trouble::none;
  retirement_ = {now};
  parts.host.end_service();
}

// A client may have called after the founding, and others would be served beside it. Without a
// lease this member may have been deposed, and then the commit is a successor's.
void Member::State::halt_for_a_witness(Time now) {
  if (!witnesses.unmet() || gate.role() != Role::opening) return;
  if (!log().opened() || now >= leadership->lease_end()) return;
  judge_witnesses(now);  // Only now are all of the log's epochs sure to be in its outline.
  const std::optional<Evidence>& unmet = witnesses.unmet();
  if (unmet && unmet->position.commit != 0) halt(describe(*unmet), now);
}

std::optional<Name> Member::State::best_successor(Time now) const {
  Names names = parts.configuration().in_sync;
  std::ranges::stable_partition(names, [&](const Name& name) {
    return name == parts.name() || !parts.peers[name].report.lacks_archive;
  });
  const auto found = std::ranges::find_if(
      names, [&](const Name& name) { return leadership->could_succeed(name, now); });
  return found == names.end() ? std::nullopt : std::optional(*found);
}

void Member::State::step_down(const Name& next, const std::string& reason, Time now) {
  parts.host.note(fmt::format("handing over to {}: {}", next, reason));
  successor = next;
  gate.stop(address_of(next), now);
}

// It goes on leading, so that the others get the record.
void Member::State::halt(const std::string& reason, Time now) {
  if (!log().halted().empty()) return;
  parts.host.note("no longer serving, since commits have been lost: " + reason);
  if (gate.role() == Role::primary) gate.stop(std::nullopt, now);
  log().halt(reason);
  parts.host.wake_log();
}

const Address& Member::State::address_of(const Name& member) const {
  return *std::ranges::find(parts.membership.members, member, &Address::name);
}

void Member::State::stop_leading(const std::string& reason, Time now) {
  parts.host.note("no longer the primary: " + reason);
  gate.stop(std::nullopt, now);
  heir.clear();
  successor.reset();
  leadership.reset();
}

void Member::State::resign(const std::string& reason, Time now) {
  stop_leading(reason, now);
  keeper.release();
}

void Member::State::finish_retiring(Time now) {
  auto retirement = std::exchange(retirement_, std::nullopt);
  if (!retirement) return;
  if (!log().stop_leading()) return keeper.release();
  if (auto& message = retirement->unanswered) on(message->first, std::move(message->second), now);
}

// Messages

void Member::State::on_report(const Name& from, const Report& report, Time now) {
  Membership& own = parts.membership;
  const Membership& theirs = report.membership;
  if (theirs.history != own.history || theirs.name != from)
    return parts.peers.on_foreign(from, now);
  const bool same_register =
      parts.has_read_register() && theirs.version.founding <= parts.founding.number;
  if (theirs.version > own.version && !same_register) set_members(theirs.members, theirs.version);
  // A primary counts a joiner only as it adds that to the in-sync set.
  const bool counts = !leadership && !foundings.founds_alone() && !report.awaits_first_copy();
  if (parts.is_member(from)) {
    if (own.stage == Stage::alone && counts) own.stage = Stage::first;
    if (theirs.stage == Stage::formed) own.stage = Stage::formed;
  }
  if (parts.is_member(from) && (parts.saved.stage != Stage::alone || !counts)) {
    parts.peers.on_heard(from, now);
    parts.peers.on_report(from, report);
    if (report.unmet && !report.unmet->from_serving_quorum) take_witness(*report.unmet, now);
    if (report.revision != 0) std::ignore = heeds(from, report.term, now);
  }
  advance(now);
}

void Member::State::on(const Name& from, Append append, Time now) {
  if (!heeds(from, append.term, now) || keeper.open() == nullptr || keeper.foreign() || leadership)
    return;
  if (retirement_) {
    retirement_->unanswered = {from, std::move(append)};
    return;
  }
  if (!follower && !parts.is_saved()) return;
  if (!follower) follower.emplace(parts, keeper.open()->store.replica(), from);
  gate.on_answered(now);
  follower->on_append(std::move(append), now);
  note_work(now);
  if (!trusted) advance(now);
}

void Member::State::on(const Name& from, Ack ack, Time now) {
  if (!heeds(from, ack.term, now) || !leadership) return;
  leadership->on_ack(from, std::move(ack), now);
  if (leadership->changing() || gate.role() != Role::primary) return advance(now);
  gate.advance(true, leadership->lease_end(), now);
}

void Member::State::on(const Name& from, const Handover& handover, Time now) {
  if (heeds(from, handover.term, now)) election.on_handover(handover, now);
  advance(now);
}

void Member::State::on(const Name& from, const SwapWanted& wanted, Time /*now*/) {
  if (wanted.founding != parts.founding || !parts.is_seated()) return;
  if (parts.registered.revision > wanted.expected) {
    parts.host.send(from, SwapSettled{parts.founding, parts.registered});
  } else {
    parts.the_register.compare_and_swap(wanted.expected, wanted.next);
  }
}

// It may be old, and meant for an earlier process. So it is a first reading only for the founder.
void Member::State::on(const Name& /*from*/, const SwapSettled& settled, Time now) {
  if (settled.founding != parts.founding) return;
  if (parts.has_read_register() || election.is_founder()) learn_register(settled.registered, now);
  advance(now);
}

void Member::State::on(const Name& from, const CopyWanted& wanted, Time now) {
  keeper.on_copy_wanted(from, wanted, trusted, now);
}

void Member::State::on(const Name& from, Copy copy, Time now) {
  keeper.on_copy(from, std::move(copy), now);
  tend_store(now);
}

void Member::State::on(const Name& from, const PagesWanted& wanted, Time /*now*/) {
  if (keeper.open() != nullptr) keeper.open()->repairer.on_request(from, wanted, trusted);
}

void Member::State::on(const Name& from, const PageCopies& copies, Time now) {
  if (trusted && keeper.open() != nullptr) keeper.open()->repairer.on_copies(from, copies, now);
}

void Member::State::on(const Name& from, const ReceiptsWanted& wanted, Time /*now*/) {
  if (trusted && keeper.open() != nullptr) keeper.open()->receipt_repairer.on_request(from, wanted);
}

void Member::State::on(const Name& /*from*/, const ReceiptsCopy& copy, Time /*now*/) {
  if (trusted && keeper.open() != nullptr) keeper.open()->receipt_repairer.on_copy(copy);
}

void Member::State::on(const Name& from, const LogWanted& wanted, Time /*now*/) {
  if (LogRepairer* repairer = keeper.log_repairer()) repairer->on_request(from, wanted);
}

void Member::State::on(const Name& /*from*/, LogCopy copy, Time /*now*/) {
  if (LogRepairer* repairer = keeper.log_repairer()) repairer->on_copy(std::move(copy));
}

void Member::State::on(const Name& from, const CacheWanted& wanted, Time /*now*/) {
  if (OpenStore* open = keeper.open()) open->mirror.on_request(from, wanted);
}

void Member::State::on(const Name& /*from*/, const CacheListing& listing, Time now) {
  if (OpenStore* open = keeper.open()) open->mirror.on_listing(listing, now);
}

void Member::State::on(const Name& from, const RelayWanted& wanted, Time now) {
  OpenStore* const open = keeper.open();
  if (open == nullptr || !trusted) return;
  if (const LogRelay* relay = find_in(open->relays, from);
      relay != nullptr && relay->request() != wanted.request) {
    open->relays.erase(from);
  }
  const auto entry = open->relays.try_emplace(from, parts, open->store.replica(), from, wanted);
  entry.first->second.on_wanted(wanted, now);
}

void Member::State::on(const Name& /*from*/, RelayedLog relayed, Time now) {
  if (!follower) return;
  follower->on_relayed(std::move(relayed), now);
  note_work(now);
}

void Member::State::on(const Name& from, const StateWanted& wanted, Time now) {
  if (wanted.term != parts.term || !leadership || !gate.serves(now)) return;
  const std::optional<CommitNumber> commit = parts.host.visible_commit();
  if (!commit) return;
  parts.host.send(from, StateShown{parts.term, wanted.asked, *commit, log().progress().visible});
}

void Member::State::on(const Name& /*from*/, const StateShown& shown, Time now) {
  if (shown.term != parts.term || !follower) return;
  if (readers.on_answer(shown, now)) follower->on_durable(shown.applied);
}

}  // namespace strake::cluster

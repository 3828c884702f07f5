#include "cluster/member.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/check.hpp"
#include "cluster/disk_watch.hpp"
#include "cluster/election.hpp"
#include "cluster/follower.hpp"
#include "cluster/overview.hpp"
#include "cluster/reign.hpp"
#include "cluster/service_gate.hpp"
#include "cluster/store_keeper.hpp"

namespace strake::cluster {

// 1. It says nothing until it has read the register, and refuses terms before the highest it knows.
// 2. It is trusted to have all that it ever acknowledged once it has led, or has forced a primary's
//    whole log, in this process and on this copy of the store.
// 3. It follows, leads or takes a copy, never two at once. After a reign its store is opened anew.
struct Member::State {
  State(Settings settings, Disk& disk, Host& host, Register& the_register, Time now)
      : parts{std::move(settings), host, the_register, {host, [this](Time at) { advance(at); }}},
        keeper(parts, disk),
        watch(parts, disk),
        election(parts, now),
        gate(parts, now),
        next_heartbeat(now) {}

  // Does whatever the present state calls for. Events that are frequent skip it.
  void advance(Time now) {
    if (!reign) campaign(now);
    if (reign) rule(now);
    if (follower && follower->has_whole_log()) trusted = true;
    keeper.advance();
    const Report self = report(now);
    const auto news = std::tuple(self.term, self.revision, self.role, self.wants_primary);
    if (std::exchange(announced, news) != news) announce(self, now);
    woken = now;
  }

  void heartbeat(Time now) {
    next_heartbeat = now + parts.settings.heartbeat;
    if (follower) follower->retry();
    if (reign) reign->heartbeat(now);
    if (keeper.open() != nullptr) watch.heartbeat(store(), now);
    keeper.heartbeat(now);
    const Report self = report(now);
    announce(self, now);

    const bool unsure = self.wants_primary || parts.registered.revision == 0 ||
                        parts.registered.revision < highest_revision;
    if (now >= read_at + (unsure ? parts.settings.register_retry : parts.settings.register_poll)) {
      read_at = now;
      parts.the_register.read();
    }
  }

  [[nodiscard]] Store& store() const { return keeper.open()->store; }

  [[nodiscard]] Report report(Time now) const {
    Report self{.term = parts.term,
                .revision = parts.registered.revision,
                .trusted = trusted,
                .wants_primary = reign ? reign->stranded(now) : election.wants_primary(now),
                .heir = heir,
                .force_time = watch.force_time(now)};
    keeper.describe(self);
    if (self.role == Role::standby) {
      self.room = watch.room();
      if (self.trouble == Trouble::none) self.trouble = watch.trouble(now);
      if (self.trouble == Trouble::none && follower) self.trouble = follower->trouble();
    } else if (left_for != Trouble::none) {
      self.trouble = left_for;
    }
    if (!parts.is_member(parts.name())) self.trouble = Trouble::not_a_member;
    if (election.won()) self.role = Role::candidate;
    if (reign) self.role = gate.role();
    return self;
  }

  void announce(Report self, Time now) {
    for (const Address& member : parts.configuration().members) {
      self.hears_you = parts.peers.hears(member.name, now);
      if (member.name != parts.name()) parts.host.send(member.name, self);
    }
  }

  void learn_term(std::uint64_t term, Time now) {
    if (term <= parts.term) return;
    if (reign) resign(fmt::format("term {} has begun", term), now);
    parts.term = term;
    follower.reset();
    election.on_new_term(now);
  }

  void campaign(Time now) {
    if (keeper.open() == nullptr || keeper.foreign()) return election.end();
    switch (election.advance(report(now), now)) {
      case Election::Verdict::wait: return;
      case Election::Verdict::lead: return lead(now);
      case Election::Verdict::give_way:
        parts.host.note(fmt::format("giving up term {}", parts.term));
        return election.end();
    }
  }

  void lead(Time now) {
    const LogPoint end = store().progress().appended;
    const OpenStore open = *keeper.open();
    if (open.driver.begin_epoch(election.won().value(), parts.term) != Admission::granted) return;
    check(!follower, "a new term has no earlier primary");
    parts.host.note(fmt::format("taking over in term {}", parts.term));
    trusted = true;
    election.end();
    gate.prepare(election.leases_ended(), now);
    reign.emplace(parts, open, end, now);
  }

  void rule(Time now) {
    if (keeper.foreign() || !parts.in_sync(parts.name()))
      return resign("the cluster was forced", now);
    reign->advance(now);
    gate.advance(store().leading(), reign->lease_end(), now);
    if (const Trouble sick = report(now).trouble; !successor && sick != Trouble::none) {
      if (const auto best = best_successor(now)) {
        left_for = sick;
        step_down(*best, std::string(describe(sick)), now);
      }
    }
    if (successor && (gate.role() != Role::leaving || gate.leases_ended(now))) {
      const Handover handover{parts.term, *successor, gate.leases_ended(now)};
      for (const Address& member : parts.configuration().members) {
        if (member.name != parts.name()) parts.host.send(member.name, handover);
      }
      election.on_handover(handover, now);
      resign("it has handed over", now);
    }
  }

  [[nodiscard]] std::optional<Name> best_successor(Time now) const {
    const Names& names = parts.configuration().in_sync;
    const auto found = std::ranges::find_if(
        names, [&](const Name& name) { return reign->could_succeed(name, now); });
    return found == names.end() ? std::nullopt : std::optional(*found);
  }

  void step_down(const Name& next, const std::string& reason, Time now) {
    parts.host.note(fmt::format("handing over to {}: {}", next, reason));
    successor = next;
    gate.stop(address_of(next), now);
  }

  [[nodiscard]] const Address& address_of(const Name& member) const {
    return *std::ranges::find(parts.configuration().members, member, &Address::name);
  }

  void resign(const std::string& reason, Time now) {
    parts.host.note("no longer the primary: " + reason);
    gate.stop(std::nullopt, now);
    heir.clear();
    successor.reset();
    reign.reset();
    keeper.release();
  }

  // Says whether a message of that term counts.
  [[nodiscard]] bool heeds(std::uint64_t term, Time now) {
    if (term > parts.term) {
      learn_term(term, now);
      advance(now);
    }
    return term == parts.term;
  }

  void on(const Name& from, const Report& report, Time now) {
    parts.peers.on_report(from, report);
    highest_revision = std::max(highest_revision, report.revision);
    learn_term(report.term, now);
    advance(now);
  }

  void on(const Name& from, Append append, Time now) {
    if (!heeds(append.term, now) || keeper.open() == nullptr || reign) return;
    if (append.history != store().history()) return;
    if (!follower) follower.emplace(parts, *keeper.open(), from);
    gate.on_answered(now);
    const bool has_groups = !append.groups.empty();
    follower->on_append(std::move(append));
    if (has_groups) watch.note_work(store().has_unforced(), now);
    if (!trusted) advance(now);
  }

  void on(const Name& from, const Ack& ack, Time now) {
    if (!reign || ack.term != parts.term) return;
    reign->on_ack(from, ack, now);
    if (reign->changing() || gate.role() != Role::primary) return advance(now);
    gate.advance(true, reign->lease_end(), now);
  }

  void on(const Name& /*from*/, const Handover& handover, Time now) {
    if (heeds(handover.term, now)) election.on_handover(handover, now);
    advance(now);
  }

  void on(const Name& from, Copy piece, Time now) {
    if (!heeds(piece.term, now)) return;
    if (keeper.copy() == nullptr || keeper.copy()->id() != piece.copy) {
      if (!wants_copy(piece)) return parts.host.send(from, CopyAck{piece.copy, 0, 0, false, true});
      parts.host.note("taking a copy of the database from " + from);
      follower.reset();
      trusted = false;
      keeper.begin_copy(from, piece.copy);
    }
    keeper.copy()->on_copy(std::move(piece));
    advance(now);
  }

  [[nodiscard]] bool wants_copy(const Copy& offer) {
    if (offer.number != 0) return false;
    if (keeper.absent()) return true;
    if (!follower || follower->stream() != offer.stream) return false;
    // Its log may be one of the few that hold some commit.
    if (!follower->reaches(offer.durable)) return true;
    follower->restart();
    return false;
  }

  void on(const Name& from, const CopyAck& ack, Time now) {
    if (reign) reign->on_copy_ack(from, ack, now);
  }

  void on(const Name& from, const PagesWanted& wanted, Time /*now*/) {
    if (PageMender* mender = keeper.mender()) mender->on_request(from, wanted);
  }

  void on(const Name& /*from*/, PageCopies copies, Time now) {
    if (PageMender* mender = keeper.mender()) mender->on_copies(std::move(copies), now);
  }

  void on(const Name& from, const CacheWanted& wanted, Time /*now*/) {
    if (CacheMirror* mirror = keeper.mirror()) mirror->on_request(from, wanted);
  }

  void on(const Name& /*from*/, const CacheListing& listing, Time now) {
    if (CacheMirror* mirror = keeper.mirror()) mirror->on_listing(listing, now);
  }

  Parts parts;
  StoreKeeper keeper;
  DiskWatch watch;
  Election election;
  ServiceGate gate;
  bool trusted = false;
  Trouble left_for = Trouble::none;  // Why it gave up leading, until its store is open again.

  std::optional<Follower> follower;
  std::optional<Reign> reign;
  Name heir;                      // While its clients are warned of a switchover.
  std::optional<Name> successor;  // Once it has stopped serving.

  Time next_heartbeat;
  Time woken = Time::min();
  std::tuple<std::uint64_t, Revision, Role, bool> announced;
  Revision highest_revision = 0;  // That a peer has seen.
  Time read_at = Time::min();
  Time register_heard = Time::min();
};

Member::Member(Settings settings, Disk& disk, Host& host, Register& the_register, Time now)
    : state_(std::make_unique<State>(std::move(settings), disk, host, the_register, now)) {}

Member::~Member() = default;

bool Member::may_serve(Time now) const { return state_->gate.is_open(now); }

void Member::on_message(const Name& from, Message message, Time now) {
  State& state = *state_;
  if (from == state.parts.name() || !state.parts.is_member(from)) return;
  state.parts.peers.on_heard(from, now);
  std::visit([&](auto& content) { state.on(from, std::move(content), now); }, message);
}

void Member::on_register(const Registered& registered, Time now) {
  State& state = *state_;
  Parts& parts = state.parts;
  state.register_heard = now;
  if (registered.revision <= parts.registered.revision) return;
  const Configuration before = std::exchange(parts.registered, registered).configuration;
  const Configuration& current = parts.configuration();
  if (current.members != before.members) parts.host.set_members(current.members);
  if (current.in_sync != before.in_sync) {
    parts.host.note(fmt::format("in sync: {}", fmt::join(current.in_sync, ", ")));
  }
  state.learn_term(current.term, now);
  state.election.on_register(now);
  if (state.reign) state.reign->on_register();
  state.advance(now);
}

void Member::on_opened(Store& store, LogDriver& driver, Time now) {
  State& state = *state_;
  state.keeper.on_opened({store, driver});
  state.left_for = Trouble::none;
  state.watch.on_opened();
  state.advance(now);
}

void Member::on_no_store(const std::string& reason, Time now) {
  State& state = *state_;
  state.parts.host.note("waiting for a copy of the database: " + reason);
  state.keeper.on_no_store();
  state.trusted = false;
  state.left_for = Trouble::none;
  state.advance(now);
}

void Member::on_closed(Time now) {
  state_->keeper.on_closed();
  state_->advance(now);
}

void Member::on_group(const Buffer& group, Time now) {
  if (!state_->reign) return;
  state_->reign->on_group(group, now);
  state_->watch.note_work(true, now);
}

void Member::on_forced(Time now) {
  State& state = *state_;
  if (state.keeper.open() == nullptr) return;
  state.watch.on_forced(now);
  if (state.follower) state.follower->on_forced();
  state.watch.note_work(state.store().has_unforced(), now);
  if (!state.trusted || (state.reign && state.reign->changing())) state.advance(now);
}

void Member::on_published(Time now) {
  if (state_->reign) state_->advance(now);
}

void Member::on_clients_warned(Time now) {
  State& state = *state_;
  const Name heir = std::exchange(state.heir, {});
  if (heir.empty() || state.successor) return;
  if (state.reign->could_succeed(heir, now)) {
    state.step_down(heir, "an operator asked", now);
  } else {
    state.parts.host.note(fmt::format("not handing over: {} is no longer healthy", heir));
  }
  state.advance(now);
}

void Member::on_leases_returned(Time last_lost, Time now) {
  state_->gate.on_leases_returned(last_lost);
  state_->advance(now);
}

void Member::on_timer(Time now) {
  State& state = *state_;
  if (now >= state.next_heartbeat) state.heartbeat(now);
  state.advance(now);
}

Time Member::next_timer() const {
  const State& state = *state_;
  const Time due = state.gate.due();
  return std::min({state.next_heartbeat, due > state.woken ? due : never,
                   state.reign ? state.reign->due() : never});
}

std::optional<std::string> Member::switch_over(const Name& successor, Time now) {
  State& state = *state_;
  if (state.gate.role() != Role::primary) return state.parts.name() + " is not the primary";
  if (successor == state.parts.name()) return successor + " is the primary already";
  const auto next = successor.empty() ? state.best_successor(now) : std::optional(successor);
  if (!next) return "no standby is healthy and in sync";
  if (!state.parts.is_member(*next)) return fmt::format("{:?} is not a member", *next);
  if (!state.reign->could_succeed(*next, now)) return *next + " is not healthy and in sync";
  if (!state.heir.empty()) return "a switchover to " + state.heir + " is under way";
  state.heir = *next;
  state.announce(state.report(now), now);
  state.parts.host.warn_clients(state.address_of(*next));
  return std::nullopt;
}

Status Member::status(Time now) const {
  const State& state = *state_;
  const bool answers = now < state.register_heard + 3 * state.parts.settings.register_poll;
  return overview(state.parts, state.report(now), state.reign ? &*state.reign : nullptr, answers,
                  now);
}

}  // namespace strake::cluster

#include "cluster/member.hpp"

#include <fmt/format.h>

#include "cluster/member_state.hpp"
#include "cluster/overview.hpp"

namespace strake::cluster {

Member::Member(const Settings& settings, Membership membership, Disk& disk, Host& host,
               Register& the_register, Time now)
    : state_(std::make_unique<State>(settings, std::move(membership), disk, host, the_register,
                                     now)) {}

Member::~Member() = default;

bool Member::may_serve(Time now) const { return state_->gate.is_open(now); }

bool Member::needs_a_standby() const { return state_->gate.needs_a_standby(); }

bool Member::in_serving_quorum(Time now) const { return state_->in_serving_quorum(now); }

void Member::on_message(const Name& from, Message message, Time now) {
  State& state = *state_;
  if (from == state.parts.name()) return;
  std::visit(
      [&]<class Content>(Content& content) {
        if constexpr (std::is_same_v<Content, Report>) {
          state.on_report(from, content, now);
        } else if (state.parts.is_member(from) &&
                   state.parts.peers[from].report.role != Role::unknown) {
          state.parts.peers.on_heard(from, now);
          state.on(from, std::move(content), now);
        }
      },
      message);
}

void Member::on_link_lost(const Name& from, Lane lane, Time now) {
  if (state_->leadership && lane == Lane::prompt) state_->leadership->on_link_lost(from);
  if (state_->follower) state_->follower->on_link_lost(from, lane);
  state_->advance(now);
}

void Member::on_register(const Founding& founding, const Registered& registered, Time now) {
  if (founding != state_->parts.founding || registered.revision == 0) return;
  state_->on_register(registered, now);
  state_->advance(now);
}

void Member::on_voter(const Voter& voter, Time now) {
  state_->parts.voter = voter;
  state_->advance(now);
}

void Member::on_unchecked_copy() { state_->keeper.on_unchecked_copy(); }

// A missing store may only be a late mount.
void Member::on_old_disk(const std::string& reason, bool has_store) {
  has_store ? state_->keeper.doubt(reason) : state_->keeper.doubt_until_opened(reason);
}

void Member::on_opened(Store& store, Time now) {
  state_->on_opened(store);
  state_->judge_witnesses(now);
  state_->advance(now);
}

void Member::on_no_store(const std::exception_ptr& error, Time now) {
  State& state = *state_;
  state.trusted = false;
  state.left_for = Trouble::none;
  state.keeper.on_no_store(error, now);
  state.advance(now);
}

void Member::on_closed(Time now) {
  state_->keeper.on_closed();
  state_->advance(now);
}

void Member::on_clients_warned(Time now) {
  State& state = *state_;
  const Name heir = std::exchange(state.heir, {});
  if (heir.empty() || state.successor) return;
  if (state.leadership->could_succeed(heir, now)) {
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

void Member::on_service_ended(Time now) {
  state_->finish_retiring(now);
  state_->advance(now);
}

void Member::on_reader(Time now) {
  state_->readers.on_reader(now);
  if (!state_->readers.is_open()) state_->advance(now);
}

void Member::on_readers_gone(Time now) {
  state_->readers.on_readers_gone();
  state_->advance(now);
}

void Member::on_unreachable(bool unreachable, Time now) {
  state_->unreachable = unreachable;
  state_->advance(now);
}

void Member::on_disk_trouble(Trouble trouble, Time now) {
  if (std::exchange(state_->disk_trouble, trouble) != trouble) state_->advance(now);
}

void Member::on_lost_commit(const std::string& reason, Time now) {
  if (state_->leadership) state_->halt(reason, now);
  state_->advance(now);
}

void Member::on_witness(const Evidence& evidence, Time now) {
  State& state = *state_;
  if (!evidence.from_serving_quorum) return state.take_witness(evidence, now);
  const Lineage& lineage = state.parts.settings.lineage;
  // A cluster that has formed serves only as a quorum, and then stops the one that it lists.
  const bool will_outrank = state.parts.membership.stage == Stage::formed &&
                            lineage.replaces(evidence.lineage.generation);
  const CopyState own{.lineage = lineage,
                      .history = state.parts.membership.history,
                      .is_serving_quorum = will_outrank || state.in_serving_quorum(now)};
  if (judge_copy(own, evidence) == Currency::replaced) state.parts.host.give_way_to(evidence);
}

void Member::on_archive_read(bool is_ahead, Time now) {
  if (std::exchange(state_->behind_archive, is_ahead) != is_ahead) state_->advance(now);
}

void Member::on_archive_sought(ArchiveWait wait, bool lacks, Time now) {
  state_->lacks_archive = lacks;
  if (std::exchange(state_->archive_wait, wait) != wait) state_->advance(now);
}

void Member::on_archive_changed(Time now) {
  State& state = *state_;
  if (state.leadership && state.parts.alone()) {
    state.resign("the archive has been changed", now);
    state.advance(now);
  } else {
    std::ignore = switch_over({}, now);
  }
}

void Member::on_timer(Time now) {
  State& state = *state_;
  if (state.follower) state.follower->retry(now);
  if (now >= state.next_heartbeat) state.heartbeat(now);
  state.advance(now);
}

Time Member::next_timer() const {
  const State& state = *state_;
  const Time due = state.gate.due();
  return std::min({state.next_heartbeat, due > state.woken ? due : never, state.parts.pace.due(),
                   state.successor && due <= state.woken ? state.woken + 1ms : never,
                   state.follower ? state.follower->due() : never});
}

Member::Refusal Member::switch_over(const Name& successor, Time now) {
  State& state = *state_;
  if (state.gate.role() != Role::primary) return state.parts.name() + " is not the primary";
  if (successor == state.parts.name()) return successor + " is the primary already";
  const auto next = successor.empty() ? state.best_successor(now) : std::optional(successor);
  if (!next) return "no standby is healthy and in sync";
  if (!state.parts.is_member(*next)) return fmt::format("{:?} is not a member", *next);
  if (!state.leadership->could_succeed(*next, now)) return *next + " is not healthy and in sync";
  if (!state.heir.empty()) return "a switchover to " + state.heir + " is under way";
  state.heir = *next;
  state.announce(state.report(now), now);
  state.parts.host.warn_clients(state.address_of(*next));
  return std::nullopt;
}

Member::Refusal Member::vouch(Time now) {
  State& state = *state_;
  const Parts& parts = state.parts;
  const Report self = state.report(now);
  if (!self.membership.doubt.empty()) {
    return fmt::format("the disk of {} is in doubt: {}", parts.name(), self.membership.doubt);
  }
  if (self.needs_no_operator() || !parts.others(now, &Report::needs_no_operator).empty()) {
    return std::string(already_serving);
  }
  if (parts.membership.stage != Stage::alone && parts.others(now, &Report::hears_you).empty()) {
    return fmt::format("{} {}", parts.name(), hears_nobody);
  }
  std::vector<const Report*> heard{&self};
  for (const Name& name : parts.others(now, &Report::hears_you))
    heard.push_back(&parts.peers[name].report);
  if (are_behind_archive(heard)) {
    if (std::ranges::count(heard, Role::recovering, &Report::role) > 0)
      return std::string(another_recovers);
    return "the archive has changes that no running member has. Bring another member back, or see "
           "`strake restore`";
  }
  if (const Evidence* unmet = unmet_witness(heard)) {
    if (std::ranges::count(heard, Role::recovering, &Report::role) > 0)
      return std::string(another_recovers);
    return fmt::format("{}. The cluster is waiting for another member, or for {}", describe(*unmet),
                       way_past(*unmet));
  }
  if (parts.membership.stage != Stage::alone && now < state.started + parts.settings.clients_return)
    return std::string(awaits_clients);
  state.foundings.vouch();
  state.advance(now);
  return std::nullopt;
}

Member::Refusal Member::add_member(const Address& added, const Name& replaced, Time now) {
  State& state = *state_;
  if (!state.leadership) return state.parts.name() + " is not the primary";
  std::vector<Address> members = state.leadership->members();
  if (std::ranges::count(members, added) > 0) return std::nullopt;
  if (replaced == state.parts.name()) return replaced + " is the primary. Switch over first";
  const auto is_replaced = [&](const Address& member) { return member.name == replaced; };
  if (std::ranges::count(members, added.name, &Address::name) > 0) {
    return fmt::format("{:?} is a member already", added.name);
  }
  if (std::erase_if(members, is_replaced) == 0 && !replaced.empty()) {
    return fmt::format("{:?} is not a member", replaced);
  }
  if (members.size() >= full_cluster) return "the cluster has all three members. Replace one";
  for (const Address& member : members) {
    if (member.for_members == added.for_members) return member.name + " has that address";
  }
  members.push_back(added);
  state.leadership->set_members(std::move(members));
  state.advance(now);
  return std::nullopt;
}

Member::Refusal Member::check_store(std::uint64_t request) {
  OpenStore* open = state_->keeper.open();
  if (open == nullptr) return std::string(describe(Trouble::no_store));
  std::optional<StoreCheck>& check = open->check;
  if (!check || check->request() != request) {
    check.emplace(state_->parts, open->store, open->log_repairer, request);
  }
  check->carry_on();
  std::string flaw = check->verdict().value_or(std::string(still_checking));
  return flaw.empty() ? std::nullopt : Refusal(std::move(flaw));
}

std::optional<LogOutline> Member::outline() const {
  OpenStore* open = state_->keeper.open();
  return open != nullptr ? std::optional(open->store.replica().log().outline()) : std::nullopt;
}

Status Member::status(Time now) const {
  const State& state = *state_;
  return overview(state.parts, state.report(now), state.leadership ? &*state.leadership : nullptr,
                  now);
}

}  // namespace strake::cluster

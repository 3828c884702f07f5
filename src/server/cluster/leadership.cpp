#include "cluster/leadership.hpp"

#include <ranges>

#include <fmt/format.h>

#include "base/check.hpp"

namespace strake::cluster {

Leadership::Leadership(Parts& parts, OpenStore& open, const std::vector<Buffer>& groups, Time now)
    : parts_(parts),
      open_(open),
      log_(open.store.replica().log()),
      expects_answers_from_(now),
      outflow_{RecentLog(log_.progress().durable)},
      wanted_members_(parts.configuration().members) {
  for (const Buffer& group : groups) outflow_.recent.add(group);
  log_.mark_every_force(false);
  on_register(parts.configuration(), now);
  heartbeat(now);
}

std::array<const Names*, 2> Leadership::sets() const {
  const Names* current = &parts_.configuration().in_sync;
  return {current, change_ ? &change_->in_sync : current};
}

template <class Value>
Value Leadership::least_of(const Names& set, Value (Feed::*get)() const, Value alone) const {
  std::optional<Value> least;
  for (const auto& [name, feed] : feeds_) {
    if (!contains(set, name)) continue;
    const Value value = (feed.*get)();
    least = std::min(least.value_or(value), value);
  }
  return least.value_or(alone);
}

void Leadership::on_sealed(const Buffer& group, Time now) {
  RecentLog& recent = outflow_.recent;
  recent.add(group);
  parts_.pace.on_logged(group.size());
  const std::uint64_t end = recent.end().address;
  std::uint64_t wanted = end;
  for (auto& [name, feed] : feeds_) {
    feed.pump(now);
    wanted = std::min(wanted, feed.wants_from(now).value_or(end));
  }
  wanted = std::max(wanted, end - std::min(end, parts_.settings.recent_bytes));
  recent.forget_before(std::min(wanted, log_.progress().durable.address));
  if (parts_.alone()) replicate(now);
  compare_members(now);
}

void Leadership::on_forced(Time now) {
  for (auto& [name, feed] : feeds_) feed.on_own_force(now);
  compare_members(now);
  tell_of_durable_end(now);
}

// A standby's anchor takes only what it knows to be durable. Of two in sync, it is all that is left
// to show an old disk once the primary has died. A later group would bring the news by itself.
void Leadership::tell_of_durable_end(Time now) {
  const std::uint64_t end = outflow_.recent.end().address;
  if (!outflow_.mark || end == told_durable_end_ || log_.progress().durable.address != end) return;
  told_durable_end_ = end;
  for (auto& [name, feed] : feeds_) {
    if (parts_.in_sync(name)) feed.heartbeat(std::nullopt, now);
  }
}

void Leadership::compare_members(Time now) {
  const std::uint64_t own = log_.progress().forced.address;
  for (auto& [name, feed] : feeds_) {
    for (const auto& [other_name, other] : feeds_) {
      if (other_name != name) feed.compare_with(std::min(own, other.forced()), now);
    }
  }
  if (feeds_.size() + 1 < full_cluster) return;
  const auto forced = [](const auto& entry) { return entry.second.forced(); };
  own_slowness_.note(own, std::ranges::min(feeds_ | std::views::transform(forced)),
                     outflow_.recent.end().address, now);
}

// Where all disks stall alike, each member is often the last. To drop one would gain nothing, and
// its return would add to the load.
bool Leadership::is_slow(const Feed& feed, Time now) const {
  if (!feed.slowness().slow()) return false;
  Duration others = own_slowness_.long_waits(now);
  for (const auto& [name, other] : feeds_) {
    if (&other != &feed) others += other.slowness().long_waits(now);
  }
  return feed.slowness().long_waits(now) > 2 * others;
}

void Leadership::on_link_lost(const Name& name) {
  if (Feed* feed = find_in(feeds_, name)) feed->on_link_lost();
}

void Leadership::on_ack(const Name& from, Ack ack, Time now) {
  Feed* feed = find_in(feeds_, from);
  if (feed == nullptr) return;
  feed->on_ack(std::move(ack), now);
  tell_of_rooms();
  replicate(now);
  compare_members(now);
  tell_of_durable_end(now);
}

void Leadership::pump(Time now) {
  for (auto& [name, feed] : feeds_) feed.pump(now);
}

void Leadership::replicate(Time now) {
  const std::uint64_t end = outflow_.recent.end().address;
  std::uint64_t if_forced = end;
  std::uint64_t if_marked = end;
  bool mark = false;
  for (const Names* set : sets()) {
    const bool three = set->size() >= full_cluster;
    const std::uint64_t by_three = three ? least_of(*set, &Feed::forced, end) : 0;
    if_forced = std::min(if_forced, by_three);
    if_marked = std::min(if_marked, std::max(by_three, least_of(*set, &Feed::marked, end)));
    mark |= !three;
  }
  if (log_.note_replicated(if_forced, if_marked)) parts_.host.wake_log();

  if (std::exchange(outflow_.mark, mark) == mark) return;
  log_.mark_every_force(mark);
  if (!mark) return;
  parts_.host.wake_log();
  for (auto& [name, feed] : feeds_) feed.heartbeat(std::nullopt, now);
}

void Leadership::tell_of_rooms() {
  std::vector<StandbyRoom> rooms;
  for (const auto& [name, feed] : feeds_) {
    if (contains(*sets().back(), name)) rooms.push_back(feed.room());
  }
  log_.set_standby_rooms(std::move(rooms));
}

Time Leadership::lease_end() const {
  Time answered = never;
  for (const Names* set : sets()) {
    answered = std::min(answered, least_of(*set, &Feed::answered, never));
  }
  return answered == never ? never : answered + parts_.settings.lease;
}

void Leadership::on_register(const Configuration& before, Time now) {
  if (change_ && change_->swap && change_->swap->settled_by(parts_.registered)) change_.reset();
  const auto feed = [&](const Name& name) {
    if (name != parts_.name()) feeds_.try_emplace(name, parts_, open_, outflow_, name);
  };
  for (const Address& member : parts_.configuration().members) feed(member.name);
  for (const Name& name : parts_.configuration().in_sync) {
    feed(name);
    if (!contains(before.in_sync, name)) probations_[name].on_admitted(now);
  }
  for (const Name& name : before.in_sync) {
    if (!parts_.in_sync(name))
      probations_[name].on_dropped(parts_.peers[name].report.incarnation, now);
  }
  std::erase_if(feeds_, [&](const auto& entry) {
    const Name& name = entry.first;
    return !parts_.is_member(name) && !parts_.in_sync(name) && !contains(*sets().back(), name);
  });
  tell_of_rooms();
}

void Leadership::heartbeat(Time now) {
  Append::Beat beat{.wanted = log_.take_wanted(), .archived = log_.archives_tail().safe_point()};
  for (auto& [name, feed] : feeds_) {
    const Duration own = feed.take_queueing(now);
    if (parts_.in_sync(name) && feed.keeps_up(true, parts_.peers.longest_stall(now), now)) {
      beat.queueing = std::max(beat.queueing.value_or(own), own);
    }
  }
  for (auto& [name, feed] : feeds_) feed.heartbeat(beat, now);
  parts_.pace.revise(beat.queueing, now);
  compare_members(now);
}

void Leadership::advance(Time now) {
  const auto cannot_follow = [](const Report& report) {
    return !has_open_store(report.role) || report.revision == 0;
  };
  if (!parts_.others(now, cannot_follow).empty()) expects_answers_from_ = now;
  if (!change_ || !change_->swap) plan_change(now);
  if (change_ && !change_->swap && ready(*change_)) {
    const bool shared = change_->in_sync.size() > 1;
    if (shared && parts_.membership.stage == Stage::alone) parts_.membership.stage = Stage::first;
    if (!shared || parts_.saved.stage != Stage::alone) begin_swap(now);
  }
  if (change_ && change_->swap) change_->swap->send_if_due(parts_, now);
  replicate(now);
}

void Leadership::plan_change(Time now) {
  const Configuration& current = parts_.configuration();
  Names wanted = wanted_set(now);
  if (wanted == current.in_sync && wanted_members_ == current.members) return change_.reset();
  if (change_ && change_->in_sync == wanted && change_->members == wanted_members_) return;
  check(wanted.size() >= 2 || wanted == current.in_sync, "a change leaves two members in sync");
  change_ = {std::move(wanted), wanted_members_, log_.progress().appended.address, now};
  for (auto& [name, feed] : feeds_) feed.heartbeat(std::nullopt, now);
}

// The healthy members. If there is none, a sick one that keeps up is better than stopping.
Names Leadership::wanted_set(Time now) const {
  Names healthy;
  Names sick;
  for (const auto& [name, feed] : feeds_) {
    const bool keeps_up = feed.keeps_up(parts_.in_sync(name), parts_.peers.longest_stall(now), now);
    if (!keeps_up || !parts_.is_member(name)) continue;
    const Trouble found = trouble(name, now);
    (found == Trouble::none || found == Trouble::unreachable ? healthy : sick).push_back(name);
  }
  Names wanted = healthy.empty() ? sick : healthy;
  if (wanted.empty()) return parts_.configuration().in_sync;
  wanted.insert(std::ranges::upper_bound(wanted, parts_.name()), parts_.name());
  return wanted;
}

bool Leadership::ready(const Change& change) const {
  if (change.in_sync == parts_.configuration().in_sync) return true;
  const bool three = change.in_sync.size() >= full_cluster;
  const LogProgress own = log_.progress();
  const std::uint64_t held =
      least_of(change.in_sync, three ? &Feed::forced : &Feed::marked, change.whole);
  return std::min(held, three ? own.forced.address : own.marked) >= change.whole &&
         least_of(change.in_sync, &Feed::answered, never) >= change.began;
}

void Leadership::begin_swap(Time now) {
  Configuration next = parts_.configuration();
  next.in_sync = change_->in_sync;
  if (std::exchange(next.members, change_->members) != change_->members) ++next.version.changes;
  change_->swap.emplace(parts_, std::move(next), now);
  for (const auto& [name, feed] : feeds_) {
    if (!parts_.in_sync(name) || contains(change_->in_sync, name)) continue;
    parts_.host.note(fmt::format("dropping {}: {}", name, describe(trouble(name, now))));
  }
}

bool Leadership::stranded(Time now) const {
  if (parts_.alone()) return false;
  Time heard = expects_answers_from_;
  bool held_up = false;
  bool followed = false;
  bool loses_log = false;
  for (const auto& [name, feed] : feeds_) {
    heard = std::max(heard, feed.heard());
    const bool needed = std::ranges::any_of(
        sets(), [&, &who = name](const Names* set) { return contains(*set, who); });
    const bool keeps_up = feed.keeps_up(true, parts_.peers.longest_stall(now), now);
    held_up |= needed && !keeps_up;
    followed |= keeps_up;
    loses_log |= needed && feed.trouble(true, now) == Trouble::gets_no_log;
  }
  const bool unregistered =
      change_ && change_->swap && now >= change_->swap->began() + parts_.settings.register_patience;
  return now >= heard + parts_.peers.primary_silence(now) || (held_up && unregistered) ||
         (loses_log && !followed);
}

Trouble Leadership::trouble(const Name& name, Time now) const {
  const Feed* feed = find_in(feeds_, name);
  if (feed == nullptr) return Trouble::not_a_member;
  const Trouble own = feed->trouble(parts_.in_sync(name), now);
  if (own != Trouble::none && own != Trouble::unreachable && own != Trouble::behind) return own;
  const auto quicker = [&](const auto& other) {
    return !is_slow(other.second, now) && other.second.trouble(true, now) == Trouble::none;
  };
  if (is_slow(*feed, now) && std::ranges::any_of(feeds_, quicker)) return Trouble::slow;
  const Probation* probation = find_in(probations_, name);
  const bool kept_out = probation != nullptr && !parts_.in_sync(name) &&
                        probation->keeps_out(parts_.peers[name].report.incarnation, now);
  return kept_out ? Trouble::unsteady : own;
}

bool Leadership::could_succeed(const Name& name, Time now) const {
  const Report& report = parts_.peers[name].report;
  return parts_.in_sync(name) && contains(*sets().back(), name) &&
         trouble(name, now) == Trouble::none && report.trusted && report.register_works;
}

}  // namespace strake::cluster

#include "cluster/reign.hpp"

#include <fmt/format.h>

#include "base/check.hpp"

namespace strake::cluster {

Reign::Reign(Parts& parts, OpenStore open, LogPoint end, Time now)
    : parts_(parts), open_(open), expects_answers_from_(now), recent_(end), pace_(now) {
  on_register();
  heartbeat(now);
}

bool Reign::required(const Name& name) const {
  return parts_.in_sync(name) || (change_ && contains(change_->in_sync, name));
}

void Reign::on_group(const Buffer& group, Time now) {
  recent_.add(group);
  pace_.on_logged(group.size());
  const std::uint64_t end = recent_.end().address;
  std::uint64_t wanted = end;
  for (auto& [name, feed] : feeds_) {
    feed.pump(now);
    wanted = std::min(wanted, feed.wants_from(now).value_or(end));
  }
  recent_.forget_before(std::max(wanted, end - std::min(end, parts_.settings.recent_bytes)));
  replicate();
}

void Reign::on_ack(const Name& from, const Ack& ack, Time now) {
  if (const auto feed = feeds_.find(from); feed != feeds_.end()) feed->second.on_ack(ack, now);
  replicate();
}

void Reign::on_copy_ack(const Name& from, const CopyAck& ack, Time now) {
  if (const auto feed = feeds_.find(from); feed != feeds_.end()) feed->second.on_copy_ack(ack, now);
}

void Reign::replicate() {
  LogPoint everywhere = recent_.end();
  for (const auto& [name, feed] : feeds_) {
    if (!required(name)) continue;
    const LogPoint forced = feed.forced().value_or(LogPoint{});
    if (forced.address < everywhere.address) everywhere = forced;
  }
  if (everywhere.address <= replicated_) return;
  replicated_ = everywhere.address;
  open_.driver.note_replicated(everywhere);
}

Time Reign::lease_end() const {
  Time end = never;
  for (const auto& [name, feed] : feeds_) {
    if (required(name)) end = std::min(end, feed.answered() + parts_.settings.lease);
  }
  return end;
}

void Reign::on_register() {
  if (change_ && change_->swap && change_->swap->settled_by(parts_.registered)) change_.reset();
  const auto feed = [&](const Name& name) {
    if (name != parts_.name()) feeds_.try_emplace(name, parts_, open_.store, recent_, pace_, name);
  };
  for (const Address& member : parts_.configuration().members) feed(member.name);
  for (const Name& name : parts_.configuration().in_sync) feed(name);
  std::erase_if(feeds_, [&](const auto& entry) {
    return !parts_.is_member(entry.first) && !required(entry.first);
  });
}

void Reign::heartbeat(Time now) {
  std::optional<Duration> queueing;
  for (auto& [name, feed] : feeds_) {
    const Duration own = feed.take_queueing(now);
    if (parts_.in_sync(name) && feed.keeps_up(true, now)) {
      queueing = std::max(queueing.value_or(own), own);
    }
    feed.heartbeat(now);
  }
  pace_.revise(queueing, now);
}

void Reign::advance(Time now) {
  const bool may_send_more = pace_.take_due(now);
  for (auto& [name, feed] : feeds_) {
    feed.tend_copy(now);
    if (may_send_more) feed.pump(now);
  }
  const auto has_no_store = [](const Name& /*name*/, const Report& report) {
    return report.role == Role::recovering || report.role == Role::empty ||
           report.role == Role::copying;
  };
  if (parts_.peers.count(now, has_no_store) > 0) expects_answers_from_ = now;
  if (!change_ || !change_->swap) {
    Names wanted = wanted_set(now);
    if (wanted == parts_.configuration().in_sync) {
      change_.reset();
    } else if (!change_ || change_->in_sync != wanted) {
      check(wanted.size() >= 2, "a change leaves two members in sync");
      change_ = {std::move(wanted), open_.store.progress().appended.address, now};
      heartbeat(now);
    }
  }
  if (change_ && !change_->swap && ready(*change_)) {
    Configuration next = parts_.configuration();
    next.in_sync = change_->in_sync;
    change_->swap.emplace(parts_, std::move(next), now);
    for (const auto& [name, feed] : feeds_) {
      if (!parts_.in_sync(name) || contains(change_->in_sync, name)) continue;
      parts_.host.note(fmt::format("dropping {}: {}", name, describe(trouble(name, now))));
    }
  }
  if (change_ && change_->swap) change_->swap->send_if_due(parts_, now);
  replicate();
}

// The healthy members. If there is none, a sick one that keeps up is better than stopping.
Names Reign::wanted_set(Time now) const {
  Names healthy;
  Names sick;
  for (const auto& [name, feed] : feeds_) {
    if (!parts_.is_member(name) || !feed.keeps_up(parts_.in_sync(name), now)) continue;
    (trouble(name, now) == Trouble::none ? healthy : sick).push_back(name);
  }
  Names wanted = healthy.empty() ? sick : healthy;
  if (wanted.empty()) return parts_.configuration().in_sync;
  wanted.insert(std::ranges::upper_bound(wanted, parts_.name()), parts_.name());
  return wanted;
}

bool Reign::ready(const Change& change) const {
  if (open_.store.progress().forced.address < change.whole) return false;
  return std::ranges::all_of(change.in_sync, [&](const Name& name) {
    if (name == parts_.name()) return true;
    const Feed& feed = feeds_.at(name);
    const bool has_log = feed.forced() && feed.forced()->address >= change.whole;
    return has_log && feed.answered() >= change.began;
  });
}

bool Reign::stranded(Time now) const {
  if (lease_end() == never) return false;
  Time heard = expects_answers_from_;
  bool held_up = false;
  for (const auto& [name, feed] : feeds_) {
    heard = std::max(heard, feed.heard());
    held_up |= required(name) && !feed.keeps_up(true, now);
  }
  const bool unregistered =
      change_ && change_->swap && now >= change_->swap->began() + parts_.settings.register_patience;
  return now >= heard + parts_.settings.primary_silence || (held_up && unregistered);
}

Trouble Reign::trouble(const Name& name, Time now) const {
  const Feed* feed = find_in(feeds_, name);
  return feed != nullptr ? feed->trouble(parts_.in_sync(name), now) : Trouble::not_a_member;
}

bool Reign::could_succeed(const Name& name, Time now) const {
  return parts_.in_sync(name) && (!change_ || contains(change_->in_sync, name)) &&
         trouble(name, now) == Trouble::none && parts_.peers[name].report.trusted;
}

}  // namespace strake::cluster

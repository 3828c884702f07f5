#include "sim/cluster/referee.hpp"

namespace strake::sim {

void Referee::on_visible(const std::string& member, Store& store) {
  Replica& replica = store.replica();
  const LogPoint visible = replica.log().progress().visible;
  if (std::exchange(last_seen_[member], visible) == visible) return;
  auto& states = visible_[store.history()];
  if (const auto later = states.upper_bound(visible.address); later != states.begin()) {
    const StateId earlier = std::prev(later)->second;
    if (!replica.has_had(earlier)) {
      complain(fmt::format("{} has another commit {} than was visible", member, earlier.commit));
    }
  }
  const StateId state = replica.state_id();  // It lies between the visible and the durable point.
  states.emplace(replica.log().progress().durable.address, state);
}

void Referee::on_serving(const std::string& member, Term term, Store& store) {
  if (const auto& states = visible_[store.history()]; !states.empty()) {
    // A successor may have begun its epoch already, but cannot have committed in it.
    const auto commit_of = [](const auto& entry) { return entry.second.commit; };
    const StateId newest = std::ranges::max_element(states, {}, commit_of)->second;
    if (!store.replica().has_had(newest)) {
      complain(fmt::format("{} serves without commit {}", member, newest.commit));
    }
  }
  const auto lasts = [&](const auto& lease) {
    return scheduler_.now() < lease.second + read_lease_;
  };
  for (const auto& [other, leases] : last_willing_) {
    if (other < term && std::ranges::any_of(leases, lasts)) {
      complain(
          fmt::format("{} serves while a read lease of term {} may last", member, other.number));
    }
  }
  if (term == newest_served_) complain(fmt::format("{} serves term {} again", member, term.number));
  newest_served_ = std::max(newest_served_, term);
}

void Referee::on_willing(const std::string& member, Term term, const void* client, Duration ago) {
  Duration& last = last_willing_[term][client];
  last = std::max(last, scheduler_.now() - ago);
  if (term < newest_served_) {
    complain(fmt::format("{} answers in term {}, after {} has", member, term.number,
                         newest_served_.number));
  }
}

void Referee::complain(const std::string& text) {
  scheduler_.trace("BREACH: {}", text);
  if (std::ranges::count(breaches, text) == 0) breaches.push_back(text);
}

}  // namespace strake::sim

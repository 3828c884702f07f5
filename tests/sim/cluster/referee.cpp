#include "sim/cluster/referee.hpp"

namespace strake::sim {

void Referee::on_visible(const std::string& member, const Store& store) {
  const Lineage state = store.lineage();
  const auto [entry, added] = epochs_.emplace(state.commit, state.epoch);
  const auto earlier = added && entry != epochs_.begin() ? std::prev(entry) : entry;
  if (!store.has_had({earlier->first, earlier->second})) {
    complain(fmt::format("{} has another commit {} than was visible", member, earlier->first));
  }
}

void Referee::on_serving(const std::string& member, std::uint64_t term, const Store& store) {
  if (!epochs_.empty()) {
    const auto [commit, epoch] = *epochs_.rbegin();
    if (!store.has_had({commit, epoch})) {
      complain(fmt::format("{} serves without commit {}", member, commit));
    }
  }
  const auto lasts = [&](const auto& lease) {
    return scheduler_.now() < lease.second + read_lease_;
  };
  for (const auto& [other, leases] : last_willing_) {
    if (other < term && std::ranges::any_of(leases, lasts)) {
      complain(fmt::format("{} serves while a read lease of term {} may last", member, other));
    }
  }
  if (term == newest_served_) complain(fmt::format("{} serves term {} again", member, term));
  newest_served_ = std::max(newest_served_, term);
}

void Referee::on_willing(const std::string& member, std::uint64_t term, const void* client,
                         Duration ago) {
  Duration& last = last_willing_[term][client];
  last = std::max(last, scheduler_.now() - ago);
  if (term < newest_served_) {
    complain(fmt::format("{} answers in term {}, after {} has", member, term, newest_served_));
  }
}

void Referee::complain(const std::string& text) {
  scheduler_.trace("BREACH: {}", text);
  if (std::ranges::count(breaches, text) == 0) breaches.push_back(text);
}

}  // namespace strake::sim

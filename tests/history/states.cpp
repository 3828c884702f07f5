#include "history/states.hpp"

#include <algorithm>

namespace strake::history {

void States::apply(CommitNumber commit, std::span<const Operation> operations) {
  for (const auto& [kind, key, value] : operations) {
    if (kind == Operation::Kind::read) continue;
    std::vector<Version>& versions = versions_[key];
    const Value before = versions.empty() ? absent : versions.back().value;
    if (versions.empty() || versions.back().commit != commit) versions.push_back({commit, absent});
    versions.back().value = kind == Operation::Kind::add ? before + value : value;
  }
}

std::optional<CommitNumber> States::next_match(const Operation& read, CommitNumber from) const {
  std::span<const Version> versions;
  if (const auto found = versions_.find(read.key); found != versions_.end()) {
    versions = found->second;
  }
  const auto later = std::ranges::upper_bound(versions, from, {}, &Version::commit);
  if (read.value == (later == versions.begin() ? absent : later[-1].value)) return from;
  const auto match = std::ranges::find(later, versions.end(), read.value, &Version::value);
  if (match == versions.end()) return std::nullopt;
  return match->commit;
}

Value States::value_at(Key key, CommitNumber state) const {
  const auto found = versions_.find(key);
  if (found == versions_.end()) return absent;
  const auto later = std::ranges::upper_bound(found->second, state, {}, &Version::commit);
  return later == found->second.begin() ? absent : later[-1].value;
}

std::vector<Key> States::written_between(CommitNumber from, CommitNumber to) const {
  std::vector<Key> keys;
  for (const auto& [key, versions] : versions_) {
    const auto later = std::ranges::upper_bound(versions, from, {}, &Version::commit);
    if (later != versions.end() && later->commit <= to) keys.push_back(key);
  }
  return keys;
}

States::Fit States::fit(std::span<const Operation> operations, CommitNumber from) const {
  Fit fit{.state = from};
  for (bool moved = true; moved;) {
    moved = false;
    for (const Operation& read : operations) {
      if (read.kind != Operation::Kind::read) continue;
      const std::optional<CommitNumber> match = next_match(read, fit.state);
      if (!match) return {fit.state, &read, fit.newest};
      if (*match == fit.state) continue;
      fit = {.state = *match, .newest = &read};
      moved = true;
    }
  }
  return fit;
}

}  // namespace strake::history

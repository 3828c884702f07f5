#include "history/succession.hpp"

#include <set>

#include <fmt/format.h>

namespace strake::history {
namespace {

using GivenId = std::pair<Key::Space, std::uint64_t>;

std::set<GivenId> ids_given(const History& history) {
  std::set<GivenId> ids;
  for (const Event& event : history) {
    const auto* attempt = std::get_if<Attempt>(&event);
    if (attempt == nullptr) continue;
    for (const auto& [kind, key, value] : attempt->operations) {
      if (kind == Operation::Kind::create) ids.emplace(key.space, key.index);
      if (kind == Operation::Kind::write && key.space == Key::Space::index && value != absent) {
        ids.emplace(key.space, value);
      }
    }
  }
  return ids;
}

}  // namespace

Report check_succession(const History& kept, const History& discarded, const History& later) {
  History whole = kept;
  whole.insert(whole.end(), later.begin(), later.end());
  Report report = check_history(whole);
  const std::set<GivenId> old_ids = ids_given(discarded);
  for (const GivenId& id : ids_given(later)) {
    if (!old_ids.contains(id)) continue;
    report.breaches.push_back(
        {Anomaly::id_reused, fmt::format("{}{:x} was given in a discarded history too",
                                         static_cast<char>(id.first), id.second)});
    break;
  }
  return report;
}

}  // namespace strake::history

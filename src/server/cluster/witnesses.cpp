#include "cluster/witnesses.hpp"

#include <fmt/format.h>

#include "base/check.hpp"

namespace strake::cluster {
namespace {

bool is_a_list(const Evidence& evidence) { return evidence.position.history == 0; }

}  // namespace

bool Witnesses::add(const Evidence& evidence) {
  check(!evidence.from_serving_quorum, "a quorum's word is never kept");
  const auto [kept, is_first] =
      kept_.try_emplace({evidence.lineage.generation, evidence.position.commit_epoch}, evidence);
  if (!is_first && kept->second.position.commit >= evidence.position.commit) return false;
  kept->second = evidence;
  return true;
}

void Witnesses::judge(const CopyState& folder) {
  const auto is_met = [&](const auto& entry) {
    const Currency verdict = judge_copy(folder, entry.second);
    return verdict == Currency::current || verdict == Currency::unrelated;
  };
  // A list that a quorum has outranked is not held against its next founding.
  std::erase_if(kept_, [&](const auto& entry) { return is_a_list(entry.second) && is_met(entry); });
  const auto found = std::ranges::find_if_not(kept_, is_met);
  unmet_ = found == kept_.end() ? std::nullopt : std::optional(found->second);
}

const Evidence* unmet_witness(const std::vector<const Report*>& reports) {
  const auto best = std::ranges::max_element(
      reports, {}, [](const Report* it) { return std::pair(it->rank, it->unmet.has_value()); });
  if (best == reports.end()) return nullptr;
  const std::optional<Evidence>& unmet = (*best)->unmet;
  return unmet ? &*unmet : nullptr;
}

std::string describe(const Evidence& unmet) {
  if (is_a_list(unmet)) {
    return fmt::format("a client has seen generation {:016x}, which replaces this cluster",
                       unmet.lineage.generation);
  }
  return fmt::format("a client has seen commit {}, which no running member has",
                     unmet.position.commit);
}

std::string_view way_past(const Evidence& unmet) {
  return is_a_list(unmet)
             ? "the members to be stopped. If that was a stray restore, close its clients, stop "
               "all members, and then start them again"
             : "`strake restore` or `strake cluster force`, which begin a new history";
}

}  // namespace strake::cluster

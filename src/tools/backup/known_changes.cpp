#include "backup/known_changes.hpp"

#include <fmt/format.h>

namespace strake::backup {

std::optional<std::string> shortfall_shown_by(const std::vector<Anchor>& anchors,
                                              const Evidence& restored, bool has_archive,
                                              std::span<const Lineage> holders) {
  const Position& reached = restored.position;
  CommitNumber commit = 0;
  std::uint64_t revision = 0;
  const Anchor* later = nullptr;
  for (const Anchor& anchor : anchors) {
    const Position& seen = anchor.evidence.position;
    const Generation generation = anchor.evidence.lineage.generation;
    const bool holds_archive = std::ranges::count(holders, generation, &Lineage::generation) > 0;
    const bool was_given_up = std::ranges::any_of(
        holders, [&](const Lineage& holder) { return holder.replaces(generation); });
    const bool may_have_gone_on = !has_archive || !was_given_up;
    if (seen.history == reached.history) {
      commit = std::max(commit, seen.commit);
      revision = std::max(revision, seen.accounts_revision);
    } else if (!restored.lineage.continues(generation) &&
               (holds_archive ? seen.commit > anchor.first.commit
                              : may_have_gone_on && anchor.has_changes())) {
      later = &anchor;
    }
  }
  std::vector<std::string> lacks;
  if (commit > reached.commit) lacks.push_back(fmt::format("commits up to {}", commit));
  if (revision > reached.accounts_revision) {
    lacks.emplace_back("changes to the accounts, so a revoked one may be back");
  }
  if (later != nullptr) {
    lacks.push_back(fmt::format("the changes of history {:016x}, at {}",
                                later->evidence.position.history, later->place()));
  }
  if (lacks.empty()) return std::nullopt;
  return fmt::format("The restore lacks what this machine has served: {}",
                     fmt::join(lacks, "; and "));
}

}  // namespace strake::backup

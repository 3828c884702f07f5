#include "backup/until_time.hpp"

#include <fmt/format.h>

#include "backup/restore.hpp"

namespace strake::backup {
namespace {

constexpr std::size_t most_named = 10;

// Passes over what cannot be read. A restore reports that if it has to come so far.
std::optional<WholeCommit> next_readable_commit(ArchiveReader& archive) {
  for (;;) {
    try {
      auto record = archive.next();
      if (!record) return std::nullopt;
      if (auto* commit = std::get_if<WholeCommit>(&*record)) return std::move(*commit);
    } catch (const Corrupt&) {
      continue;
    }
  }
}

// Finds each place at which the clock went from `time` or before to after it.
struct Crossings {
  // The commits come in order, beginning with the backup's.
  void add(CommitNumber commit, WallTime dated) {
    if (!later.has_value()) before_first = dated > time;
    if (later == false && dated > time) commits.push_back(commit - 1);
    later = dated > time;
    last = commit;
  }

  WallTime time;
  std::vector<CommitNumber> commits;
  bool before_first = false;
  std::optional<bool> later;  // Whether the last commit is.
  CommitNumber last = 0;
};

// For a backup whose commit the archive does not hold.
WallTime date_of_backup(const Manifest& manifest) {
  if (manifest.inventory.commit == 0) return WallTime::min();
  if (manifest.inventory.epoch) return manifest.inventory.time;
  throw Misuse(fmt::format(
      "the backup is of format 1 and the archive lacks its commit, so the server's clock does not "
      "date it; give --until a commit's number, from {} on",
      manifest.inventory.commit));
}

[[noreturn]] void report_ambiguity(Crossings found) {
  if (found.later == false) found.commits.push_back(found.last);
  const auto named = std::span(found.commits).first(std::min(found.commits.size(), most_named));
  throw Misuse(fmt::format(
      "the server's clock stepped, and passed {} more than once; give --until commit {}{}{}",
      to_string(found.time), fmt::join(named, " or "),
      named.size() < found.commits.size() ? " or a later one" : "",
      found.before_first ? ", or use an older backup" : ""));
}

}  // namespace

std::optional<CommitNumber> commit_at(WallTime time, const Manifest& manifest,
                                      ArchiveReader archive, const OnProgress& progress) {
  Crossings found{time};
  auto commit = next_readable_commit(archive);
  while (commit && commit->number < manifest.inventory.commit)
    commit = next_readable_commit(archive);
  if (!commit || commit->number > manifest.inventory.commit) {
    found.add(manifest.inventory.commit, date_of_backup(manifest));
  }
  for (; commit; commit = next_readable_commit(archive)) {
    found.add(commit->number, commit->time);
    progress(archive.files_done(), archive.file_count());
  }

  const bool at_end = found.later == false;
  if (found.commits.size() + (found.before_first ? 1 : 0) + (at_end ? 1 : 0) > 1) {
    report_ambiguity(std::move(found));
  }
  if (found.before_first) report_too_new(manifest);
  return at_end ? std::nullopt : std::optional(found.commits.front());
}

}  // namespace strake::backup

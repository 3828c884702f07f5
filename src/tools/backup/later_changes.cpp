#include "backup/later_changes.hpp"

#include <fmt/format.h>

#include "archive/earlier_takeovers.hpp"
#include "archive/identity.hpp"
#include "backup/dating.hpp"
#include "backup/later_grants.hpp"

namespace strake::backup {
namespace {

std::set<std::uint64_t> digests_in(const Accounts& accounts) {
  std::set<std::uint64_t> digests{digest_of(accounts.server.tls)};
  for (const auto& [name, account] : accounts.by_name) digests.insert(digest_of(account.salt));
  return digests;
}

// Databases may share an archive. Only those with one origin share a key or a salt, which tells for
// accounts that an earlier release changed with no note of it.
bool are_related(const Accounts& one, const Accounts& other) {
  const std::set<std::uint64_t> others = digests_in(other);
  return one.server.origin == other.server.origin ||
         std::ranges::any_of(digests_in(one), [&](auto digest) { return others.contains(digest); });
}

bool was_restored_past(const Accounts& accounts, std::uint64_t history, CommitNumber commit) {
  return std::ranges::any_of(accounts.server.sources, [&](const RestoreSource& source) {
    return source.history == history && source.commit >= commit;
  });
}

// A restore fills its database with commits of its own, all in one run.
bool has_only_a_restore(const ArchiveReader& other) {
  return other.end() && other.first_epoch() == other.end()->through.epoch;
}

// An adoption keeps the numbers and the epochs of its commits.
bool has_only_an_adoption(const ArchiveReader& other, const ArchiveReader& source,
                          CommitNumber last) {
  if (!other.end() || !source.end()) return false;
  const CommitId ended = other.end()->through;
  return ended.number == last && ended.epoch != 0 && ended.epoch == source.end()->through.epoch &&
         ended.number <= source.end()->through.number;
}

// How many generations the history has replaced, if it has a tenure that the backup does not list.
std::optional<std::size_t> depth_past(const Manifest& backup, std::uint64_t history,
                                      const Tenures& tenures) {
  Lineage backed_up = exporter_of(backup.inventory.credentials.value()).lineage;
  // Any tenure is later than a history that has none, though release 0.4 may have given it a lower
  // number when it went back.
  if (!tenures.has(backup.inventory.history)) backed_up.replaced_below = 0;
  std::optional<std::size_t> depth;
  for (const Tenure& tenure : tenures.all()) {
    if (tenure.history != history || backed_up.replaces(tenure.lineage.generation)) continue;
    depth = std::max(depth.value_or(0), tenure.lineage.replaced.size());
  }
  return depth;
}

// Release 0.3 let a trial into the archive, and recorded nothing. It shows by its source going on,
// both past the commit that was restored and past all that the trial did.
bool was_outlived(const Directory& archive, const ArchiveReader& trial, const Accounts& accounts,
                  const ArchiveReader& source) {
  const auto& sources = accounts.server.sources;
  if (sources.empty() || sources.back().history != source.history() || !trial.end() ||
      !earlier_takeovers::successors(archive, source.history()).empty()) {
    return false;
  }
  try {
    const auto last = source.last_commit();
    return last && last->number > sources.back().commit &&
           last->time > std::max(trial.end()->time, accounts.changed);
  } catch (const Error&) {
    return false;  // Its revocations are then kept.
  }
}

// Whether the database went back from the `other` history.
bool was_given_up(const Directory& archive, const Tenures& tenures, const ArchiveReader& other,
                  const std::optional<Accounts>& accounts, const ArchiveReader& own) {
  if (tenures.has(other.history())) return tenures.went_back_from(other.history());
  // A history with a tenure has had the archive since any that has none.
  return tenures.has(own.history()) ||
         earlier_takeovers::was_given_up(archive, Pedigree::of(other.history(), accounts),
                                         own.history()) ||
         (accounts && was_outlived(archive, other, *accounts, own));
}

bool has_readable_part(const std::filesystem::path& archive, std::uint64_t history) try {
  return ArchiveReader::open(archive, history).has_value();
} catch (const std::runtime_error&) {
  return false;
}

std::optional<Accounts> first_accounts(const ArchiveReader& archive) {
  AccountReplay replay;
  if (const auto record = archive.first_accounts()) replay.take(*record);
  return replay.accounts();
}

// Adds to `doubts` why there may be newer ones.
std::optional<Accounts> newest_accounts(const ArchiveReader& archive, AccountReplay replay,
                                        std::vector<std::string>& doubts) {
  try {
    for (const ArchiveRecord& record : archive.last_accounts(doubts)) replay.take(record);
    replay.take_unlogged(archive, doubts);
  } catch (const Error& error) {
    doubts.emplace_back(error.what());
  }
  return replay.accounts();
}

// How the history went on, if it has left. The record that says so is the last that `archive` gets.
std::optional<std::string> departure_of(std::uint64_t history, const ArchiveSetting& last,
                                        const std::filesystem::path& archive) {
  if (last.history != history) return std::nullopt;
  if (last.stopped) return "with no archive";
  if (is_another_archive({archive, last.identity, archive})) return "archiving in " + last.path;
  return std::nullopt;
}

std::vector<Extent> readable_extents(const Directory& folder, std::uint64_t history,
                                     CommitNumber file) {
  std::vector<Extent> extents;
  try {
    ArchiveFileReader reader(folder, history, file);
    reader.drop_leading_parts();
    while (const auto record = reader.next()) {
      if (const auto* all = std::get_if<std::vector<Extent>>(&*record)) extents = *all;
      if (const auto* grant = std::get_if<ExtentRecord>(&*record)) merge_grant(extents, *grant);
    }
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): those so far are near the last.
  }
  return extents;
}

}  // namespace

LaterChanges::LaterChanges(const std::filesystem::path& archive, const ArchiveReader& own,
                           const Manifest& backup, const AccountReplay& restored,
                           CommitNumber commit, std::vector<std::string> doubts)
    : archive_(archive),
      backup_(backup),
      commit_(commit),
      accounts_(restored.accounts().value()),
      known_(digests_in(accounts_)),
      doubts_(std::move(doubts)) {
  std::vector<Span> spans;
  std::vector<Span> given_up;
  const auto doubting = [&](const auto& look) {
    try {
      look();
    } catch (const std::runtime_error& error) {
      doubts_.emplace_back(error.what());
    }
  };
  doubting([&] {
    const Directory folders(archive);
    const Tenures tenures(folders, own.history(), accounts_.server.origin);
    for (const std::uint64_t history : archived_histories(folders)) {
      if (history == own.history()) continue;
      doubting([&] {
        const auto other = ArchiveReader::open(archive, history);
        auto span = other ? look_at(*other, own, tenures) : std::nullopt;
        if (span) (span->given_up ? given_up : spans).push_back(*std::move(span));
      });
    }
    predecessors_.lineages = lineages_in(folders, Pedigree::of(own.history(), accounts_));
    name_missing_successors(tenures);
  });
  // In order, since each may have replaced the keys that the one before it made.
  std::ranges::sort(spans, {},
                    [](const Span& span) { return std::pair(span.depth, span.newest.changed); });
  spans.insert(spans.begin(), {accounts_, newest_accounts(own, restored, doubts_).value()});
  const ArchiveSetting& last = spans.front().newest.archive;
  departure_ = departure_of(own.history(), last, archive);
  if (departure_) {
    doubts_.push_back("the database went on " + *departure_);
  } else {
    accounts_.archive = last;  // It may have been set or moved since the restored commit.
  }
  for (const Span& span : spans) {
    keep_revocations(span);
    note_additions(span);
  }
  for (const Span& span : std::span(spans).subspan(1)) {
    note_absences(span);
    keep_urls(span);
  }
  for (const Span& span : given_up) note_given_up(span);
  note_predecessor(own.history());
  predecessors_.marked = own.marked();
}

// Each file begins with all the extents. What cannot be read is left to chance, and to the clock.
void LaterChanges::note_predecessor(std::uint64_t history) {
  try {
    const Directory folder(archive_ / history_folder_name(history));
    std::vector<Extent>& extents = predecessors_.extents.emplace_back();
    for (auto files = archived_files(folder); !files.empty() && extents.empty(); files.pop_back()) {
      extents = readable_extents(folder, history, files.back());
    }
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the accounts have the same doubt.
  }
}

void LaterChanges::name_missing_successors(const Tenures& tenures) {
  const std::uint64_t own = backup_.inventory.history;
  for (const auto later : successors_of(Directory(archive_), own, accounts_.server.origin)) {
    if (has_readable_part(archive_, later)) continue;
    histories_.push_back(fmt::format(
        "the database went on as history {}, of which this archive has nothing that can be "
        "read. This restore lacks its commits, and its changes to the accounts",
        history_folder_name(later)));
    lacks_commits_ |= !tenures.went_back_from(later);
  }
}

// Says whether the history has a commit that is later than the backup, as all are if it `follows`.
bool LaterChanges::note_commits(const ArchiveReader& other, const ArchiveReader& own, bool follows,
                                bool given_up) {
  const auto last = other.last_commit();
  if (!last || (!follows && last->time <= backup_.taken)) return false;
  const std::string name = history_folder_name(other.history());
  const bool only_restored = backup_.inventory.commit > 0 && has_only_a_restore(other);
  if (!only_restored && !has_only_an_adoption(other, own, last->number)) {
    histories_.push_back(
        fmt::format("the database went on as history {}, to its commit {} of {}. This restore "
                    "lacks those commits, which only a backup of that history gives",
                    name, last->number, to_string(last->time)));
    lacks_commits_ |= !given_up;
  } else if (!given_up && other.shortfall(last->number)) {
    histories_.push_back(fmt::format(
        "the database went on as history {}, whose commits may not have reached the archive",
        name));
    lacks_commits_ = true;
  }
  return true;
}

// Nothing unless it is a later history of this database.
std::optional<LaterChanges::Span> LaterChanges::look_at(const ArchiveReader& other,
                                                        const ArchiveReader& own,
                                                        const Tenures& tenures) {
  // With no accounts at all, as in format 1, it may be of this database.
  const auto first = first_accounts(other);
  const bool has_tenure = tenures.has(other.history());
  if (!has_tenure && first && !are_related(*first, accounts_)) return std::nullopt;
  note_predecessor(other.history());
  const auto depth = depth_past(backup_, other.history(), tenures);
  if (has_tenure && !depth) return std::nullopt;

  std::vector<std::string> doubts;
  const auto newest = newest_accounts(other, {}, doubts);
  const std::string name = history_folder_name(other.history());
  const bool given_up = was_given_up(Directory(archive_), tenures, other, newest, own);
  // Then it is later than the backup, whatever the clocks say.
  const bool follows =
      has_tenure ||
      (newest && was_restored_past(*newest, backup_.inventory.history, backup_.inventory.commit));
  bool went_on = false;
  try {
    went_on = note_commits(other, own, follows, given_up);
  } catch (const Error& error) {
    histories_.push_back(
        fmt::format("it cannot know whether history {} has later commits: {}", name, error.what()));
    lacks_commits_ |= follows && !given_up;
  }
  const bool changed = newest && newest->changed > backup_.taken;
  const bool may_have_changed = !doubts.empty() && other.end() && other.end()->time > backup_.taken;
  if (!follows && !went_on && !changed && !may_have_changed) return std::nullopt;
  doubts_.insert(doubts_.end(), doubts.begin(), doubts.end());
  if (!newest) return std::nullopt;
  if (const auto how = departure_of(other.history(), newest->archive, archive_); how && !given_up) {
    doubts_.push_back(fmt::format("history {} went on {}", name, *how));
    lacks_commits_ = true;
  }
  Span span{first.value_or(*newest), *newest, " in history " + name, given_up, depth.value_or(0)};
  if (!began_past_restored_state(span.first)) {
    span.untouched = untouched_by(other, newest->grants, accounts_.grants, doubts_);
  }
  return span;
}

// Then whatever its first accounts lack was taken away, even if no archive shows that.
bool LaterChanges::began_past_restored_state(const Accounts& first) const {
  const bool was_adopted = first.server.sources == accounts_.server.sources;
  if (was_adopted) return first.after > commit_;
  return was_restored_past(first, backup_.inventory.history, commit_ + 1);
}

// No salt or key comes back, so its two ends tell.
std::set<std::uint64_t> LaterChanges::Span::ended() const {
  std::set<std::uint64_t> all = digests_in(first);
  all.insert(newest.server.ended.begin(), newest.server.ended.end());
  for (const std::uint64_t digest : digests_in(newest)) all.erase(digest);
  return all;
}

// The database went on without them, and so does a restore.
void LaterChanges::note_given_up(const Span& span) {
  const std::set<std::uint64_t> ended = span.ended();
  for (const auto& [name, account] : accounts_.by_name) {
    if (!ended.contains(digest_of(account.salt))) continue;
    undone_.push_back(fmt::format("{} was revoked{}", name, span.where));
  }
  Grants left = accounts_.grants;
  for (const Ungrant& ungrant : keep_ungrants(left, span.newest.grants, span.untouched)) {
    undone_.push_back(ungrant.line + span.where);
  }
  if (ended.contains(digest_of(accounts_.server.tls))) {
    undone_.push_back(fmt::format("the keys were replaced{}", span.where));
  }
}

void LaterChanges::keep_revocations(const Span& span) {
  const std::set<std::uint64_t> ended = span.ended();
  std::erase_if(accounts_.by_name, [&](const auto& entry) {
    const auto& [name, account] = entry;
    if (!ended.contains(digest_of(account.salt))) return false;
    note_ended(accounts_.server, account.salt);
    accounts_.grants.forget(name);
    kept_.push_back(fmt::format("{} was revoked{}", name, span.where));
    kept_changes_.emplace_back(AccountRevoked{name});
    return true;
  });
  for (const auto& [line, change] :
       keep_ungrants(accounts_.grants, span.newest.grants, span.untouched)) {
    kept_.push_back(line + span.where);
    if (change) kept_changes_.push_back(as_kept(*change, line));
  }
  if (!ended.contains(digest_of(accounts_.server.tls))) return;

  note_ended(accounts_.server, std::exchange(accounts_.server.tls, span.newest.server.tls));
  kept_.push_back(fmt::format("the keys were replaced{}", span.where));
  for (auto& [name, account] : accounts_.by_name) {
    const auto rekeyed = span.newest.by_name.find(name);
    const bool same = rekeyed != span.newest.by_name.end() && rekeyed->second.salt == account.salt;
    account.verifiers = same ? rekeyed->second.verifiers : std::vector<std::string>();
  }
}

// Each restore gives the accounts new secrets, which count until the keys are replaced.
void LaterChanges::keep_urls(const Span& span) {
  if (span.newest.server.tls != accounts_.server.tls) return;
  for (auto& [name, account] : accounts_.by_name) {
    const auto later = span.newest.by_name.find(name);
    if (later == span.newest.by_name.end() || later->second.salt != account.salt) continue;
    for (const std::string& verifier : later->second.verifiers) {
      if (std::ranges::count(account.verifiers, verifier) == 0)
        account.verifiers.push_back(verifier);
    }
  }
}

void LaterChanges::note_additions(const Span& span) {
  for (const auto& [name, account] : span.newest.by_name) {
    if (!known_.insert(digest_of(account.salt)).second) continue;
    undone_.push_back(fmt::format("{} was added{}", name, span.where));
  }
  for (const std::string& line : later_grants(accounts_, span.newest))
    undone_.push_back(line + span.where);
}

// A history that release 0.2 began has no list of what it ended, and its first files may be gone.
void LaterChanges::note_absences(const Span& span) {
  if (!span.newest.server.sources.empty()) return;
  const std::set<std::uint64_t> present = digests_in(span.newest);
  std::vector<std::string> absent;
  for (const auto& [name, account] : accounts_.by_name) {
    if (!present.contains(digest_of(account.salt))) absent.push_back(name);
  }
  if (!absent.empty()) {
    doubts_.push_back(
        fmt::format("{} may have been revoked{}", fmt::join(absent, ", "), span.where));
  }
  const std::uint64_t theirs = digest_of(span.newest.server.tls);
  if (span.newest.server.tls != accounts_.server.tls &&
      std::ranges::count(accounts_.server.ended, theirs) == 0) {
    doubts_.push_back(fmt::format("the keys may have been replaced{}", span.where));
  }
}

std::vector<std::string> LaterChanges::warnings() const {
  std::vector<std::string> all = histories_;
  std::ranges::move(describe_later_changes(kept_, undone_), std::back_inserter(all));
  for (const std::string& doubt : std::set(doubts_.begin(), doubts_.end())) {
    all.push_back(
        "it cannot know of all later changes, so check `strake user list` for revoked "
        "accounts: " +
        doubt);
  }
  return all;
}

}  // namespace strake::backup

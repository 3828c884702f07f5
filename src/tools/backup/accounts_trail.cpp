#include "backup/accounts_trail.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "backup/later_histories.hpp"
#include "folder/accounts.hpp"

namespace strake::backup {
namespace {

constexpr const char* undone = "these later changes are undone";

std::vector<std::string> changes(const protocol::Credentials& from,
                                 const protocol::Credentials& to) {
  const auto before = parse_accounts(from.accounts).by_name;
  const auto after = parse_accounts(to.accounts).by_name;
  std::vector<std::string> found;
  // An account that is added again has a new salt.
  const auto name_extras = [&](const auto& some, const auto& others, const char* verb) {
    for (const auto& [name, account] : some) {
      const auto other = others.find(name);
      if (other != others.end() && other->second.salt == account.salt) continue;
      found.push_back(fmt::format("{} was {}", name, verb));
    }
  };
  name_extras(before, after, "revoked");
  name_extras(after, before, "added");
  if (tls_key_of(from) != tls_key_of(to)) found.emplace_back("the keys were replaced");
  return found;
}

// A lower revision alone does not tell: a change to a copy that was put back may have one too.
// Those of 0.1 have no time, so only the order of the log tells, once it is past the backup.
bool is_older(const protocol::Credentials& logged, const protocol::Credentials& known,
              bool past_backup) {
  const Accounts theirs = parse_accounts(logged.accounts);
  const Accounts ours = parse_accounts(known.accounts);
  if (theirs.revision >= ours.revision) return false;
  if (descends_from(known, logged)) return true;
  return theirs.changed == ours.changed ? !past_backup : theirs.changed < ours.changed;
}

// `later` without the accounts that `earlier` lacks.
protocol::Credentials without_additions(const protocol::Credentials& earlier,
                                        const protocol::Credentials& later) {
  const auto before = parse_accounts(earlier.accounts).by_name;
  Accounts kept = parse_accounts(later.accounts);
  std::erase_if(kept.by_name, [&](const auto& entry) {
    const auto found = before.find(entry.first);
    return found == before.end() || found->second.salt != entry.second.salt;
  });
  return {later.keys, export_credentials(kept).accounts};
}

}  // namespace

// An older copy that was put back is logged ahead of all the commits that the archive lacked. It
// counts from where a server has raised its revision.
void AccountsTrail::take(const protocol::Credentials& logged, bool past_backup) {
  older_.reset();
  if (is_older(logged, credentials(), past_backup)) {
    older_ = logged;
  } else if (logged != credentials()) {
    trail_.push_back(logged);
  }
}

void AccountsTrail::caution_of_older() {
  if (!older_) return;
  caution("an older accounts.json was put back, perhaps after that commit, so these are left out",
          credentials(), *older_);
}

void AccountsTrail::stop_before(WallTime next, const ArchiveReader& archive) {
  // A change whose commit is unknown is archived early, so that no revocation comes too late.
  // The time of day is trusted with a caution, but not with leaving one out.
  std::size_t timely = trail_.size() - 1;
  while (timely > 0 && parse_accounts(trail_[timely].accounts).changed > next) --timely;
  caution("the archive was behind, so these changes are kept but may be later than that commit",
          trail_[timely], credentials());
  if (timely + 1 < trail_.size() &&
      revision_of(trail_[timely + 1]) > revision_of(trail_[timely]) + 1) {
    cautions_.emplace_back(
        "some changes never reached the archive's log, so it cannot know which accounts that "
        "commit was made under");
  }
  try {
    if (const auto later = later_in(archive)) caution(undone, credentials(), *later);
  } catch (const Error& error) {
    caution_of_unknown(error);
  }
}

void AccountsTrail::end(const ArchiveReader& archive) {
  auto later = require_later_in(archive);
  if (!later) return;
  caution(
      "these changes are kept, but no server has confirmed them, so it cannot know whether they "
      "were made to the database or to a snapshot of it",
      credentials(), *later);
  trail_.push_back(*std::move(later));
}

// Any later change may have come before the next commit, and no revocation may come too late.
void AccountsTrail::break_off(const ArchiveReader& archive) {
  const auto later = require_later_in(archive);
  if (!later) return;
  protocol::Credentials kept = without_additions(credentials(), *later);
  caution(
      "the archive has a gap or cannot be read further, so these changes are kept but may be later "
      "than that commit",
      credentials(), kept);
  caution(undone, kept, *later);
  trail_.push_back(std::move(kept));
}

std::optional<protocol::Credentials> AccountsTrail::require_later_in(const ArchiveReader& archive) {
  try {
    return later_in(archive);
  } catch (const Corrupt& error) {
    throw Corrupt(fmt::format(
        "{}, or remove that file, restore, and check `strake user list` for revoked accounts",
        error.what()));
  }
}

// A copy of a live archive may have taken `accounts` before the log.
void AccountsTrail::look_at_the_rest(const ArchiveReader& archive) {
  try {
    const auto logged = archive.last_logged_accounts();
    if (logged && revision_of(*logged) > std::max(revision_in_file_, revision_of(credentials()))) {
      caution(undone, credentials(), *logged);
    }
  } catch (const Error& error) {
    caution_of_unknown(error);
  }
}

void AccountsTrail::look_at_other_histories(const std::filesystem::path& archive,
                                            std::uint64_t own) {
  std::vector<std::uint64_t> histories;
  try {
    histories = archived_histories(Directory(archive));
  } catch (const Error& error) {
    caution_of_unknown(error);
  }
  for (const std::uint64_t history : histories) {
    try {
      if (history != own) look_at(archive, history);
    } catch (const std::runtime_error& error) {
      caution_of_unknown(error);
    }
  }
}

void AccountsTrail::look_at(const std::filesystem::path& archive, std::uint64_t history) {
  const auto other = ArchiveReader::open(archive, history);
  if (!other) return;
  // It may have replaced every key and account that it began with.
  const auto is_kin = [&](const protocol::Credentials& latest) {
    if (are_related(credentials(), latest)) return true;
    const auto first = other->first_logged_accounts();
    return first && are_related(credentials(), *first);
  };
  auto newest = other->accounts();
  if (newest && !is_kin(*newest)) return;
  try {
    auto logged = other->last_logged_accounts();
    if (logged && (!newest || revision_of(*logged) > revision_of(*newest))) {
      newest = std::move(logged);
    }
  } catch (const Error& error) {
    caution_of_unknown(error);
  }
  if (!newest || !is_kin(*newest)) return;
  caution_of_unfinished(*other);
  // Two histories count revisions apart, and a clock may be set back, so either sign is enough.
  const Accounts ours = parse_accounts(credentials().accounts);
  const Accounts theirs = parse_accounts(newest->accounts);
  if (theirs.revision <= ours.revision && theirs.changed <= ours.changed) return;
  caution(fmt::format("these changes in another history, {}, are left out",
                      history_folder_name(history)),
          credentials(), *newest);
}

void AccountsTrail::caution_of_unfinished(const ArchiveReader& archive) {
  if (!archive.awaits_accounts()) return;
  cautions_.push_back(
      fmt::format("a `strake user` or `strake rekey` did not finish writing {}, so it cannot know "
                  "of that change, and undoes it",
                  archive.accounts_path()));
}

void AccountsTrail::caution_of_unknown(const std::exception& error) {
  cautions_.push_back(fmt::format(
      "it cannot know which later changes to the accounts are undone: {}", error.what()));
}

std::optional<protocol::Credentials> AccountsTrail::later_in(const ArchiveReader& archive) {
  caution_of_unfinished(archive);
  auto newest = archive.accounts();
  if (!newest) {
    cautions_.push_back(
        fmt::format("there is no {}, so it cannot know of later changes to the accounts and keys, "
                    "and undoes any",
                    archive.accounts_path()));
    return std::nullopt;
  }
  const Accounts theirs = parse_accounts(newest->accounts);
  const Accounts ours = parse_accounts(credentials().accounts);
  revision_in_file_ = theirs.revision;
  if (theirs.revision > ours.revision) return newest;
  if (descends_from(credentials(), *newest)) return std::nullopt;
  // A change to a copy that was put back may use a revision again.
  if (theirs.changed > ours.changed) return newest;
  caution("the archive's accounts may be older or newer, so these differences are left out",
          credentials(), *newest);
  return std::nullopt;
}

void AccountsTrail::caution(std::string_view what, const protocol::Credentials& from,
                            const protocol::Credentials& to) {
  const std::vector<std::string> found = changes(from, to);
  if (!found.empty()) cautions_.push_back(fmt::format("{}: {}", what, fmt::join(found, ", ")));
}

}  // namespace strake::backup

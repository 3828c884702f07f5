#include "backup/accounts_trail.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "folder/accounts.hpp"

namespace strake::backup {
namespace {

constexpr const char* undone = "these later changes are undone";

// Databases may share an archive. Only those with one origin share a key or a salt, which tells for
// accounts that were changed with no note of it.
bool are_related(const protocol::Credentials& one, const protocol::Credentials& other) {
  const auto others = parse_accounts(other.accounts).by_name;
  const auto is_shared = [&](const auto& entry) {
    const auto found = others.find(entry.first);
    return found != others.end() && found->second.salt == entry.second.salt;
  };
  return origin_of(one) == origin_of(other) || tls_key_of(one) == tls_key_of(other) ||
         std::ranges::any_of(parse_accounts(one.accounts).by_name, is_shared);
}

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

}  // namespace

// Before the backup's next commit, only the revision tells which of the two is the newer.
void AccountsTrail::take(const protocol::Credentials& logged, bool past_backup) {
  const bool newer = past_backup || revision_of(logged) >= revision_of(trail_.front());
  protocol::Credentials taken = newer ? logged : trail_.front();
  if (taken != credentials()) trail_.push_back(std::move(taken));
}

void AccountsTrail::stop_before(WallTime next, const ArchiveReader& archive) {
  // A change whose commit is unknown is archived early, so that no revocation comes too late.
  // The time of day is trusted with a caution, but not with leaving one out.
  std::size_t timely = trail_.size() - 1;
  while (timely > 0 && parse_accounts(trail_[timely].accounts).changed > next) --timely;
  caution("the archive was behind, so these changes are kept but may be later than that commit",
          trail_[timely], credentials());
  try {
    if (const auto later = later_in(archive)) caution(undone, credentials(), *later);
  } catch (const Error& error) {
    caution_of_unknown(error);
  }
}

void AccountsTrail::end(const ArchiveReader& archive) {
  try {
    auto later = later_in(archive);
    if (!later) return;
    caution(
        "these changes are kept, but no server has confirmed them, so it cannot know whether they "
        "were made to the database or to a snapshot of it",
        credentials(), *later);
    trail_.push_back(*std::move(later));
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
  if (newest) {
    revision_in_file_ = revision_of(*newest);
  } else {
    cautions_.push_back(
        fmt::format("there is no {}, so it cannot know of later changes to the accounts and keys, "
                    "and undoes any",
                    archive.accounts_path()));
  }
  return newest && revision_of(*newest) > revision_of(credentials()) ? newest : std::nullopt;
}

void AccountsTrail::caution(std::string_view what, const protocol::Credentials& from,
                            const protocol::Credentials& to) {
  const std::vector<std::string> found = changes(from, to);
  if (!found.empty()) cautions_.push_back(fmt::format("{}: {}", what, fmt::join(found, ", ")));
}

}  // namespace strake::backup

#include "backup/accounts_trail.hpp"

#include <fmt/format.h>

#include "folder/accounts.hpp"

namespace strake::backup {
namespace {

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
  if (parse_keys(import_credentials(from).keys).tls !=
      parse_keys(import_credentials(to).keys).tls) {
    found.emplace_back("the keys were replaced");
  }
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
  // An archive that is catching up takes the accounts first, so that no revocation comes too late.
  // The time of day is trusted with a caution, but not with leaving one out.
  std::size_t timely = trail_.size() - 1;
  while (timely > 0 && parse_accounts(trail_[timely].accounts).changed > next) --timely;
  caution("the archive was behind, so these changes are kept but may be later than that commit",
          trail_[timely], credentials());
  try {
    if (const auto later = later_in(archive)) {
      caution("these later changes are undone", credentials(), *later);
    }
  } catch (const Error& error) {
    cautions_.push_back(fmt::format(
        "it cannot know which later changes to the accounts are undone: {}", error.what()));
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

std::optional<protocol::Credentials> AccountsTrail::later_in(const ArchiveReader& archive) {
  auto newest = archive.accounts();
  if (!newest) {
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

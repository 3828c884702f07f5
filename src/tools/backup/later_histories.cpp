#include "backup/later_histories.hpp"

#include <fmt/core.h>

#include "backup/dating.hpp"
#include "folder/accounts.hpp"

namespace strake::backup {
namespace {

// With no credentials, as in format 1, it may be.
bool is_of_the_database(const ArchiveReader& other, const protocol::Credentials& own) {
  const auto first = other.first_logged_accounts();
  return !first || are_related(*first, own);
}

// A restore fills its database with commits of its own, all in one run.
bool has_only_a_restore(const ArchiveReader& other) {
  return other.end() && other.first_epoch() == other.end()->through.epoch;
}

}  // namespace

// Only those with one origin share a key or a salt, which tells for accounts that were changed with
// no note of it.
bool are_related(const protocol::Credentials& one, const protocol::Credentials& other) {
  const auto others = parse_accounts(other.accounts).by_name;
  const auto is_shared = [&](const auto& entry) {
    const auto found = others.find(entry.first);
    return found != others.end() && found->second.salt == entry.second.salt;
  };
  return origin_of(one) == origin_of(other) || tls_key_of(one) == tls_key_of(other) ||
         std::ranges::any_of(parse_accounts(one.accounts).by_name, is_shared);
}

std::vector<std::string> later_histories(const std::filesystem::path& archive,
                                         const Manifest& backup) {
  std::vector<std::string> warnings;
  for (const std::uint64_t history : archived_histories(Directory(archive))) {
    if (history == backup.inventory.history) continue;
    try {
      const auto other = ArchiveReader::open(archive, history);
      if (!other || !is_of_the_database(*other, backup.inventory.credentials.value())) continue;
      const auto last = other->last_commit();
      if (!last || last->time <= backup.taken) continue;
      if (backup.inventory.commit > 0 && has_only_a_restore(*other)) continue;
      warnings.push_back(fmt::format(
          "this is not the newest state: the database went on as history {}, to its commit {} of "
          "{}. Only a backup of that history restores those commits",
          history_folder_name(history), last->number, to_string(last->time)));
    } catch (const std::runtime_error& error) {
      warnings.push_back(fmt::format("it cannot know whether history {} has later commits: {}",
                                     history_folder_name(history), error.what()));
    }
  }
  return warnings;
}

}  // namespace strake::backup

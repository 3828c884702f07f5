#include "folder/earlier_accounts.hpp"

#include <charconv>
#include <limits>

#include <fmt/core.h>

#include "folder/archive_accounts.hpp"

namespace strake {
namespace {

constexpr const char* note_file = "unarchived";
constexpr std::string_view prefix = "accounts-until-";

// Twice, so that a read which meets a write is not believed.
std::string note_of(CommitNumber commit) { return fmt::format("{0:020} {0:020}\n", commit); }
std::string file_name(CommitNumber commit) { return fmt::format("{}{}", prefix, commit); }

CommitNumber number_in(std::string_view text) {
  CommitNumber number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

// By name, drafts included.
std::map<std::string, CommitNumber> files_in(const Directory& database) {
  std::map<std::string, CommitNumber> files;
  for (const std::string& name : database.list()) {
    if (name.starts_with(prefix)) files[name] = number_in(name.substr(prefix.size()));
  }
  return files;
}

}  // namespace

// It is not forced, since an older number is also true.
void note_unarchived(const Directory& database, CommitNumber commit) {
  try {
    PrivateFile(database, note_file, O_WRONLY | O_CREAT).write(note_of(commit));
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it must stop no commit.
  }
}

std::optional<CommitNumber> last_unarchived(const Directory& database) {
  constexpr int tries = 3;
  for (int i = 0; i < tries && database.contains(note_file); ++i) {
    const std::string text = PrivateFile(database, note_file, O_RDONLY).read();
    if (text == note_of(number_in(text))) return number_in(text);
  }
  return std::nullopt;
}

void keep_earlier_accounts(const Directory& database, const protocol::Credentials& credentials) {
  try {
    const auto commit = last_unarchived(database);
    // Of several changes between two commits, the first has replaced those of the earlier commit.
    if (commit && !database.contains(file_name(*commit))) {
      write_credentials(database, file_name(*commit), credentials);
    }
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it must stop no revocation.
  }
}

void read_earlier_accounts(const Directory& database, EarlierAccounts& known) {
  for (const auto& [name, commit] : files_in(database)) {
    if (name != file_name(commit) || known.contains(commit)) continue;
    try {
      known.emplace(commit, read_credentials(database, name));
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): later ones stand in for them.
    }
  }
}

void check_earlier_accounts(const Directory& database) {
  std::ignore = last_unarchived(database);  // Only for a bad sector, as a power cut may tear it.
  for (const auto& [name, commit] : files_in(database)) {
    try {
      if (name == file_name(commit)) std::ignore = read_credentials(database, name);
    } catch (const Corrupt& error) {
      throw Corrupt(fmt::format("{}, or remove that file, so that later accounts stand in for it",
                                error.what()));
    }
  }
}

void drop_earlier_accounts(const Directory& database, CommitNumber archived) {
  for (const auto& [name, commit] : files_in(database)) {
    if (commit <= archived) database.remove(name);
  }
}

void forget_earlier_accounts(const Directory& database) {
  database.remove(note_file);
  drop_earlier_accounts(database, std::numeric_limits<CommitNumber>::max());
  database.force();
}

}  // namespace strake

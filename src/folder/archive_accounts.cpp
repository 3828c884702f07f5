#include "folder/archive_accounts.hpp"

#include <fmt/core.h>

#include "folder/archive.hpp"
#include "store/fingerprint.hpp"

namespace strake {
namespace {

// The fingerprint of the database's folder, a space and the path.
constexpr const char* link_file = "archive-link";
constexpr const char* accounts_name = "accounts";
constexpr FileKind accounts_kind = {'S', 'T', 'R', 'A', 'K', 'A', 'C', 'C'};

std::string link_prefix(const Directory& database) {
  return fmt::format("{:016x} ", fingerprint(database.descriptor(), database.path()));
}

bool is_linked(const Directory& database, const std::filesystem::path& folder) {
  if (!database.contains(link_file)) return false;
  const std::string text = PrivateFile(database, link_file, O_RDONLY).read();
  return text == link_prefix(database) + folder.string();
}

}  // namespace

void link_archive(const Directory& database, const std::optional<std::filesystem::path>& folder) {
  if (!folder) {
    if (database.remove(link_file)) database.force();
    return;
  }
  if (!is_linked(database, *folder)) {
    replace_file(database, link_file, link_prefix(database) + folder->string());
  }
}

void expect_archive(const Directory& database, const std::filesystem::path& folder) {
  if (!is_linked(database, folder)) link_archive(database, "");
}

void archive_accounts(const Directory& database) {
  if (!database.contains(link_file)) {
    if (!Folder(database).is_unmigrated()) return;
    throw DiskError("the earlier release did not record whether there is an archive, or where");
  }
  // Of two commands, the later one reads the accounts later.
  const PrivateFile link = lock_file(database, link_file);
  const std::string text = link.read();
  const std::string prefix = link_prefix(database);
  if (!text.starts_with(prefix)) throw DiskError("this folder was copied, and not served since");
  const std::string path = text.substr(prefix.size());
  if (path.empty()) throw DiskError("no server has reached the archive yet");
  const auto folder = Directory::find(path);
  if (!folder || !folder->contains(archive_end_name)) {
    throw DiskError(fmt::format("{} no longer has its files", path));
  }
  const std::string draft = draft_of(accounts_name);
  folder->remove(draft);  // A crash may have left one.
  RecordWriter file(*folder, draft, accounts_kind);
  file.add(Folder(database).credentials());
  file.seal();
  folder->rename(draft, accounts_name);
  folder->force();
}

std::optional<protocol::Credentials> archived_accounts(const Directory& folder) {
  if (!folder.contains(accounts_name)) return std::nullopt;
  RecordReader file(folder, accounts_name, accounts_kind);
  auto credentials = file.next<protocol::Credentials>();
  if (!credentials || file.next<protocol::Credentials>()) {
    file.report_damage("it is not one set of accounts");
  }
  return credentials;
}

}  // namespace strake

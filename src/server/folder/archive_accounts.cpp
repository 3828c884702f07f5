#include "folder/archive_accounts.hpp"

#include <fmt/core.h>

#include "folder/archive.hpp"
#include "folder/archive_state.hpp"
#include "net/crypto.hpp"
#include "store/fingerprint.hpp"

namespace strake {
namespace {

// The fingerprint of the database's folder, a space, the archive's path, a zero and its own path.
constexpr const char* link_file = "archive-link";
constexpr std::string_view notice_prefix = "unfinished-";
constexpr FileKind accounts_kind = {'S', 'T', 'R', 'A', 'K', 'A', 'C', 'C'};

std::string link_prefix(const Directory& database) {
  return fmt::format("{:016x} ", fingerprint(database.descriptor(), database.path()));
}

std::string link_text(const Directory& database) {
  return database.contains(link_file) ? PrivateFile(database, link_file, O_RDONLY).read() : "";
}

// Empty if the disk will not give it, so that it is written anew.
std::string readable_link_text(const Directory& database) {
  try {
    return link_text(database);
  } catch (const DiskError&) {
    return "";
  }
}

// Holds the link's lock, which guards the archive's accounts.
class Link {
 public:
  explicit Link(const Directory& database)
      : database_(database), file_(lock_file(database, link_file)), text_(file_.read()) {}

  [[nodiscard]] Directory folder() const {
    const std::string prefix = link_prefix(database_);
    const std::size_t zero = text_.find('\0');
    if (!text_.starts_with(prefix) || zero == std::string::npos ||
        has_twin_at(text_.substr(zero + 1))) {
      throw DiskError("this folder was copied, and has not been served with an archive since");
    }
    const std::string path = text_.substr(prefix.size(), zero - prefix.size());
    if (path.empty()) {
      throw DiskError(
          fmt::format("no server has reached the archive yet. If this database has none, remove {}",
                      file_.path().string()));
    }
    auto found = Directory::find(path);
    if (!found || !found->contains(end_name_in(*found))) {
      throw DiskError(fmt::format("{} no longer has its files", path));
    }
    return *std::move(found);
  }

 private:
  // A snapshot of a volume has the original's fingerprint, but is mounted elsewhere.
  [[nodiscard]] bool has_twin_at(const std::filesystem::path& path) const {
    const auto home = Directory::find(path);
    return home && !file_.is_at(*home) && link_text(*home).starts_with(link_prefix(database_));
  }

  const Directory& database_;
  PrivateFile file_;
  std::string text_;
};

std::optional<protocol::Credentials> sound_accounts(const Directory& folder) {
  try {
    return archived_accounts(folder);
  } catch (const Error&) {
    return std::nullopt;
  }
}

// Only what led to the present accounts, or what a server has had its say on. Two copies of a
// folder count revisions apart, so a higher one alone proves nothing.
bool may_replace(const Directory& database, const protocol::Credentials& present,
                 const protocol::Credentials& archived) {
  if (archived == present || descends_from(present, archived)) return true;
  const std::uint64_t revision = revision_of(archived);
  return revision < revision_of(present) && revision <= ArchiveState::revision_in(database);
}

// A command that holds its notice has yet to make its change.
std::vector<std::string> spent_notices(const Directory& folder) {
  std::vector<std::string> names = change_notices(folder);
  std::erase_if(names, [&](const std::string& name) {
    return PrivateFile(folder, name, O_RDONLY).locked_elsewhere();
  });
  return names;
}

void remove_notices(const Directory& folder, const std::vector<std::string>& names) {
  for (const std::string& name : names) folder.remove(name);
  if (!names.empty()) folder.force();
}

}  // namespace

void link_archive(const Directory& database, const std::optional<std::filesystem::path>& folder) {
  if (!folder) {
    if (database.remove(link_file)) database.force();
    return;
  }
  const std::string text = link_prefix(database) + folder->string() + '\0' +
                           std::filesystem::absolute(database.path()).string();
  if (readable_link_text(database) != text) replace_file(database, link_file, text);
}

void expect_archive(const Directory& database, const std::optional<std::filesystem::path>& folder) {
  const std::string known = link_prefix(database) + (folder ? folder->string() + '\0' : "");
  if (!link_text(database).starts_with(known)) link_archive(database, "");
}

void check_link(const Directory& database) { std::ignore = link_text(database); }

std::optional<PrivateFile> give_notice_of_change(const Directory& database) {
  if (!database.contains(link_file)) return std::nullopt;
  try {
    const Link link(database);
    const Directory folder = link.folder();
    PrivateFile notice(folder, fmt::format("{}{:016x}", notice_prefix, net::random_number()),
                       O_RDWR | O_CREAT);
    notice.lock();
    notice.force();
    folder.force();
    return notice;
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::vector<std::string> change_notices(const Directory& folder) {
  std::vector<std::string> names = folder.list();
  std::erase_if(names, [](const std::string& name) { return !name.starts_with(notice_prefix); });
  return names;
}

void archive_accounts(const Directory& database) {
  if (!database.contains(link_file)) {
    if (!Folder(database).is_unmigrated()) return;
    throw DiskError("the earlier release did not record whether there is an archive, or where");
  }
  // Of two commands, the later one reads the accounts later.
  const Link link(database);
  const Directory folder = link.folder();
  const std::vector<std::string> notices = spent_notices(folder);
  const Folder own(database);
  const PrivateFile end(folder, end_name_in(folder), O_RDONLY);
  // Asked twice, since the folder's own server may be stopping.
  if (end.locked_elsewhere() && !own.announced() && end.locked_elsewhere()) {
    throw DiskError("the server of another copy of this folder is writing the archive");
  }
  const protocol::Credentials present = own.credentials();
  const auto archived = sound_accounts(folder);
  if (archived && !may_replace(database, present, *archived)) {
    throw DiskError("the archive has accounts that this folder never had: is it an old copy?");
  }
  write_credentials(folder, archive_accounts_name, present);
  remove_notices(folder, notices);
}

void impose_accounts(const Directory& database, const Directory& folder, std::uint64_t highest) {
  const Link link(database);
  const std::vector<std::string> notices = spent_notices(folder);
  const Folder own(database);
  protocol::Credentials present = own.credentials();
  const std::uint64_t revision = revision_of(present);
  const auto archived = sound_accounts(folder);
  const auto rival =
      archived && archived != present ? std::optional(revision_of(*archived)) : std::nullopt;
  if (rival >= revision || highest > revision) {
    own.raise_revision_past(std::max(rival.value_or(0), highest));
    present = own.credentials();
  }
  if (archived != present) write_credentials(folder, archive_accounts_name, present);
  remove_notices(folder, notices);
}

std::optional<protocol::Credentials> archived_accounts(const Directory& folder) {
  if (!folder.contains(archive_accounts_name)) return std::nullopt;
  return read_credentials(folder, archive_accounts_name);
}

void write_credentials(const Directory& folder, const std::string& name,
                       const protocol::Credentials& credentials) {
  const std::string draft = draft_of(name);
  folder.remove(draft);  // A crash may have left one.
  RecordWriter file(folder, draft, accounts_kind);
  file.add(credentials);
  file.seal();
  folder.rename(draft, name);
  folder.force();
}

protocol::Credentials read_credentials(const Directory& folder, const std::string& name) {
  RecordReader file(folder, name, accounts_kind);
  auto credentials = file.next<protocol::Credentials>();
  if (!credentials || file.next<protocol::Credentials>()) {
    file.report_damage("it is not one set of accounts");
  }
  return *std::move(credentials);
}

}  // namespace strake

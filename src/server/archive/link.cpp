#include "archive/link.hpp"

#include <sstream>

#include <fmt/core.h>

#include "files/private_file.hpp"
#include "store/disk/fingerprint.hpp"

namespace strake {
namespace {

// The file has the fingerprint of the database's folder, a space, the path of its history's folder
// in the archive, a zero and its own path. Earlier formats left the first path empty for an archive
// that they had yet to reach, and release 0.4 then added another zero and that archive's path.

constexpr std::string_view skipped{"\0skipped", 8};  // This may follow.

std::string link_prefix(const Directory& database) {
  return fmt::format("{:016x} ", fingerprint(database.descriptor(), database.path()));
}

std::string link_text(const Directory& database) {
  return database.contains(archive_link_file)
             ? PrivateFile(database, archive_link_file, O_RDONLY).read()
             : "";
}

// Empty if the disk will not give it, so that it is written anew.
std::string readable_link_text(const Directory& database) {
  try {
    return link_text(database);
  } catch (const DiskError&) {
    return "";
  }
}

// A snapshot of a volume has the original's fingerprint, but is mounted elsewhere.
bool has_twin_at(const Directory& database, const std::filesystem::path& path) {
  const auto home = Directory::find(path);
  return home && !PrivateFile(database, archive_link_file, O_RDONLY).is_at(*home) &&
         link_text(*home).starts_with(link_prefix(database));
}

}  // namespace

ArchiveLink read_link(const Directory& database) {
  const std::string text = readable_link_text(database);
  std::istringstream fields(text);
  std::string print;
  std::getline(fields, print, ' ');
  std::array<std::string, 3> paths;
  for (std::string& path : paths) std::getline(fields, path, '\0');
  const auto& [folder, home, unreached] = paths;
  if (!home.starts_with('/')) return {};
  return {std::filesystem::path(folder).parent_path(), text.starts_with(link_prefix(database)),
          unreached.starts_with('/') ? unreached : ""};
}

void link_archive(const Directory& database, const std::filesystem::path& folder) {
  std::string text = link_prefix(database) + folder.string() + '\0' +
                     std::filesystem::absolute(database.path()).string();
  const std::string found = readable_link_text(database);
  if (found.ends_with(skipped)) text += skipped;
  if (found != text) replace_file(database, archive_link_file, text);
}

void check_link(const Directory& database) { std::ignore = link_text(database); }

void require_own_link(const Directory& database) {
  const std::string text = link_text(database);
  const std::size_t zero = text.find('\0');
  if (zero == 0 || zero == std::string::npos)
    throw DiskError("no server has reached the archive yet");
  if (!text.starts_with(link_prefix(database)) || has_twin_at(database, &text[zero + 1])) {
    throw DiskError("this folder was copied, and has not been served with an archive since");
  }
}

void skip_archive(const Directory& database) {
  const std::string text = readable_link_text(database);
  if (text.ends_with(skipped)) return;
  try {
    replace_file(database, archive_link_file, text + std::string(skipped));
  } catch (const DiskError&) {
    if (text.empty()) throw;
    const PrivateFile link(database, archive_link_file, O_WRONLY);  // A full disk allows this.
    link.write(skipped, text.size());
    link.force();
  }
}

void end_skip(const Directory& database) {
  const std::string text = readable_link_text(database);
  if (!text.ends_with(skipped)) return;
  const PrivateFile link(database, archive_link_file, O_WRONLY);
  link.truncate(text.size() - skipped.size());
  link.force();
}

bool is_archive_skipped(const Directory& database) {
  return readable_link_text(database).ends_with(skipped);
}

// Each path ends with a zero.
std::set<std::filesystem::path> unmarked_archives(const Directory& database) {
  std::set<std::filesystem::path> paths;
  if (!database.contains(unmarked_archives_file)) return paths;
  std::istringstream fields(PrivateFile(database, unmarked_archives_file, O_RDONLY).read());
  for (std::string path; std::getline(fields, path, '\0');) paths.insert(path);
  return paths;
}

void list_as_unmarked(const Directory& database, const std::filesystem::path& archive,
                      bool listed) {
  std::set<std::filesystem::path> paths = unmarked_archives(database);
  if (listed) {
    paths.insert(archive);
  } else if (paths.erase(archive) == 0) {
    return;
  }
  if (paths.empty()) return void(database.remove(unmarked_archives_file));
  std::string text;
  for (const std::filesystem::path& path : paths) text += path.string() + '\0';
  replace_file(database, unmarked_archives_file, text);
}

}  // namespace strake

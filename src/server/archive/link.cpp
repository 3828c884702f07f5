#include "archive/link.hpp"

#include <sstream>

#include <fmt/core.h>

#include "archive/format.hpp"
#include "store/disk/fingerprint.hpp"

namespace strake {
namespace {

// The file has the fingerprint of the database's folder, a space, the archive's path, a zero and
// its own path. Until the archive is reached the first path is empty, and its place follows another
// zero.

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

void write_link(const Directory& database, const std::string& folder, const std::string& rest) {
  const std::string text = link_prefix(database) + folder + '\0' +
                           std::filesystem::absolute(database.path()).string() + rest;
  if (readable_link_text(database) != text) replace_file(database, archive_link_file, text);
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
  return {.archive = folder.empty() ? std::filesystem::path(unreached)
                                    : std::filesystem::path(folder).parent_path(),
          .reached = !folder.empty(),
          .is_own = text.starts_with(link_prefix(database))};
}

void link_archive(const Directory& database, const std::filesystem::path& folder) {
  write_link(database, folder, "");
}

void link_unreached_archive(const Directory& database, const std::filesystem::path& archive) {
  write_link(database, "", '\0' + archive.string());
}

void expect_archive(const Directory& database, const std::optional<std::filesystem::path>& folder) {
  const std::string known = link_prefix(database) + (folder ? folder->string() + '\0' : "");
  if (link_text(database).starts_with(known)) return;
  link_unreached_archive(database, folder.value_or("").parent_path());
}

void check_link(const Directory& database) { std::ignore = link_text(database); }

std::filesystem::path link_path(const Directory& database) {
  return database.path() / archive_link_file;
}

bool has_archive(const Directory& database) { return database.contains(archive_link_file); }

std::filesystem::path linked_archive(const Directory& database) {
  const std::string text = link_text(database);
  const std::string prefix = link_prefix(database);
  const std::size_t zero = text.find('\0');
  if (!text.starts_with(prefix) || zero == std::string::npos ||
      has_twin_at(database, &text[zero + 1])) {
    throw DiskError("this folder was copied, and has not been served with an archive since");
  }
  const std::filesystem::path folder = text.substr(prefix.size(), zero - prefix.size());
  if (folder.empty()) {
    throw DiskError(
        fmt::format("no server has reached the archive yet. If this database has none, remove {}",
                    link_path(database).string()));
  }
  const auto found = Directory::find(folder);
  if (!found || !found->contains(end_name_in(*found))) {
    throw DiskError(fmt::format("{} no longer has its files", folder.string()));
  }
  return folder.parent_path();
}

}  // namespace strake

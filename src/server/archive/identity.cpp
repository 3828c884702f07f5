#include "archive/identity.hpp"

#include <charconv>

#include <fmt/core.h>

#include "archive/format.hpp"

namespace strake {
namespace {

constexpr std::string_view identity_prefix = "identity-";

std::string identity_name(std::uint64_t identity) {
  return fmt::format("{}{:016x}", identity_prefix, identity);
}

// Zero if it has none.
std::uint64_t identity_of(const Directory& archive) {
  for (const std::string& name : archive.list()) {
    if (!name.starts_with(identity_prefix)) continue;
    std::uint64_t identity = 0;
    std::from_chars(name.data() + identity_prefix.size(), name.data() + name.size(), identity, 16);
    if (name == identity_name(identity)) return identity;
  }
  return 0;
}

std::optional<Directory> find_archive(const std::filesystem::path& path, std::uint64_t identity) {
  auto found = Directory::find(path);
  if (!found) return std::nullopt;
  const bool is_it =
      identity != 0 ? has_identity(*found, identity) : !archived_histories(*found).empty();
  return is_it ? found : std::nullopt;
}

[[noreturn]] void report_no_files(const std::filesystem::path& archive) {
  throw DiskError(fmt::format(
      "{0} no longer has its files: is its disk mounted? Put them back or, to begin it afresh, run "
      "`strake archive set DIR {0}` and take a new backup",
      archive.string()));
}

}  // namespace

bool is_same_path(const std::filesystem::path& one, const std::filesystem::path& other) {
  return (one / "").lexically_normal() == (other / "").lexically_normal();
}

bool has_identity(const Directory& archive, std::uint64_t identity) {
  return archive.contains(identity_name(identity));
}

std::uint64_t claim_identity(const Directory& archive, std::uint64_t random) {
  std::uint64_t identity = identity_of(archive);
  if (identity == 0) {
    identity = std::max<std::uint64_t>(random, 1);
    PrivateFile(archive, identity_name(identity), O_WRONLY | O_CREAT).force();
  }
  archive.force();  // Whoever made the file may have been killed.
  return identity;
}

Directory open_archive(const ArchivePlace& place) {
  if (place.is_new()) return Directory(place.path);
  if (auto found = find_archive(place.path, place.identity)) return *std::move(found);
  if (is_same_path(place.path, place.usual)) report_no_files(place.path);
  throw DiskError(
      fmt::format("{} does not hold this database's archive, which was set at {}: is the path "
                  "right, and its disk mounted?",
                  place.path.string(), place.usual.string()));
}

void require_history(const Directory& archive, std::uint64_t history) {
  if (!archive.find_child(history_folder_name(history))) report_no_files(archive.path());
}

bool is_another_archive(const ArchivePlace& place) {
  if (place.is_new() || find_archive(place.path, place.identity)) return false;
  const auto found = Directory::find(place.path);
  if (found && place.identity != 0 && identity_of(*found) != 0) return true;
  return !is_same_path(place.path, place.usual) && find_archive(place.usual, place.identity);
}

}  // namespace strake

#include "folder/anchor.hpp"

#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fmt/core.h>

#include "folder/member_file.hpp"
#include "store/accounts.hpp"
#include "store/state/root.hpp"

namespace strake {
namespace {

namespace fs = std::filesystem;

// The package makes it, since its user's home is on the data's volume.
constexpr const char* system_anchors = "/var/lib/strake-anchors";
constexpr std::string_view anchor_suffix = ".anchor";
constexpr std::string_view earlier_suffix = ".earlier";
// They must fit in a block. A shorter list can only turn `replaced` into `unrelated`.
constexpr std::size_t most_anchored_generations = 400;

struct AnchorRecord {
  std::string host;
  std::uint16_t port = 0;
  Lineage lineage;
  Position position;
  Position first;
};

Buffer record_of(const Anchor& anchor) {
  Lineage lineage = anchor.evidence.lineage;
  lineage.replaced.resize(std::min(lineage.replaced.size(), most_anchored_generations));
  return encode(AnchorRecord{anchor.address.host, anchor.address.port, std::move(lineage),
                             anchor.evidence.position, anchor.first});
}

SlotFile open_anchor(const Anchor& anchor) {
  const Directory folder(anchor.file.parent_path());
  SlotFile::replace_if_unreadable(folder, anchor.file.filename(), record_of(anchor));
  return {folder, anchor.file.filename(), record_of(anchor)};
}

std::optional<fs::path> absolute_path_in(const char* variable) {
  const char* value = secure_getenv(variable);
  return value != nullptr && *value == '/' ? std::optional<fs::path>(value) : std::nullopt;
}

std::optional<fs::path> home_of(uid_t user) {
  passwd entry{};
  passwd* found = nullptr;
  std::vector<char> text(16 * 1024);
  getpwuid_r(user, &entry, text.data(), text.size(), &found);
  return found != nullptr ? std::optional<fs::path>(entry.pw_dir) : std::nullopt;
}

std::optional<uid_t> owner_of(const fs::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? std::optional(status.st_uid) : std::nullopt;
}

uid_t user_of(const std::optional<Directory>& database) {
  struct stat status{};
  const bool known = geteuid() == 0 && database &&
                     fstatat(database->descriptor(), storage::root_name, &status, 0) == 0;
  return known ? status.st_uid : geteuid();
}

// A service and a shell have different environments, so all are read. A container may have no home.
std::vector<fs::path> anchor_places(uid_t user) {
  if (const char* chosen = secure_getenv("STRAKE_ANCHORS"); chosen != nullptr && *chosen != '\0') {
    return {chosen};
  }
  std::vector<fs::path> places;
  if (const auto owner = owner_of(system_anchors); owner && (owner == user || user == 0)) {
    places.emplace_back(system_anchors);
  }
  const auto add = [&](const std::optional<fs::path>& top, const char* below) {
    if (!top || owner_of(*top) != user || access(top->c_str(), W_OK) != 0) return;
    if (std::ranges::count(places, *top / below) == 0) places.push_back(*top / below);
  };
  add(absolute_path_in("XDG_STATE_HOME"), "strake");
  add(absolute_path_in("HOME"), ".local/state/strake");
  add(home_of(user), ".local/state/strake");
  places.emplace_back(fmt::format("/var/tmp/strake-anchors-{}", user));
  return places;
}

Directory made_privately(const fs::path& path) {
  if (auto found = Directory::find(path)) return *std::move(found);
  if (!path.has_relative_path()) throw_disk_error("make the folder", path, ENOENT);
  const Directory parent = made_privately(path.parent_path());
  return path.has_filename() ? parent.make_child(path.filename()) : parent;
}

// A member that has a host's name listens on every interface. But two such names are two members,
// which may share a home folder.
bool overlap(const net::Address& one, const net::Address& other) {
  if (one.port != other.port) return false;
  if (one.host == other.host || one.host == any_host || other.host == any_host) return true;
  const std::string first = etcd_listening_for(one).host;
  const std::string second = etcd_listening_for(other).host;
  const bool has_name = first == "0.0.0.0" || second == "0.0.0.0";
  return has_name ? first != second : first == second;
}

std::string anchor_name(net::Address address, std::string_view suffix) {
  std::ranges::replace(address.host, '/', '_');
  return fmt::format("{:.200}-{}{}", address.host, address.port, suffix);
}

std::optional<Anchor> read_anchor(const Directory& folder, const std::string& name) try {
  bool unreadable = false;  // Then the other block will do.
  auto record = SlotFile::read<AnchorRecord>(folder, name, &unreadable);
  if (!record) return std::nullopt;
  return Anchor{folder.path() / name,
                {record->host, record->port},
                {std::move(record->lineage), record->position},
                record->first};
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

std::string Anchor::place() const {
  return address.host == any_host ? fmt::format("port {}", address.port) : address.to_string();
}

bool Anchor::is_served() const try {
  return PrivateFile(Directory(file.parent_path()), file.filename(), O_RDONLY).locked_elsewhere();
} catch (const DiskError&) {
  return false;
}

// Both blocks, or damage to one could bring another generation back.
AnchorFile::AnchorFile(Anchor anchor) : anchor_(std::move(anchor)), file_(open_anchor(anchor_)) {
  for (int block = 0; block < 2; ++block) {
    file_.write(record_of(anchor_));
    file_.force();
  }
}

void AnchorFile::write(const Position& position) {
  anchor_.evidence.position = position;
  file_.write(record_of(anchor_));
}

bool AnchorFile::shares_disk_with(const Directory& database) const {
  struct stat own{};
  struct stat root{};
  return stat(path().c_str(), &own) == 0 &&
         fstatat(database.descriptor(), storage::root_name, &root, 0) == 0 &&
         own.st_dev == root.st_dev;
}

Anchors::Anchors(std::string_view origin, const std::optional<Directory>& database)
    : name_(fmt::format("{:016x}", digest_of(origin))),
      owner_(user_of(database)),
      places_(anchor_places(geteuid())) {
  if (owner_ == geteuid()) return;
  // Root writes where the owner's server does, if it has, since that cannot read root's anchors.
  const std::vector<fs::path> owners = anchor_places(owner_);
  const bool is_in_use = owner_of(owners.front() / name_) == owner_;
  std::erase_if(places_,
                [&](const fs::path& place) { return std::ranges::count(owners, place) > 0; });
  places_.insert(is_in_use ? places_.begin() : places_.end(), owners.begin(), owners.end());
}

// A stranger who made the folder could stop the server. Whom its owner lets in is the owner's
// affair.
bool Anchors::is_trusted(const Directory& folder) const {
  struct stat status{};
  return fstat(folder.descriptor(), &status) == 0 &&
         (status.st_uid == 0 || status.st_uid == owner_ ||
          (geteuid() == 0 && status.st_uid == owner_of(system_anchors)));
}

std::vector<Anchor> Anchors::all() const { return ending_with(anchor_suffix); }

std::vector<Anchor> Anchors::of_earlier_histories() const { return ending_with(earlier_suffix); }

std::vector<Anchor> Anchors::ending_with(std::string_view suffix) const {
  std::vector<Anchor> anchors;
  for (const fs::path& place : places_) {
    try {
      const auto folder = Directory::find(place / name_);
      if (!folder || !is_trusted(*folder)) continue;
      for (const std::string& name : folder->list()) {
        if (!name.ends_with(suffix)) continue;
        if (auto anchor = read_anchor(*folder, name)) anchors.push_back(*std::move(anchor));
      }
    } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): it proves nothing.
    }
  }
  return anchors;
}

std::vector<Anchor> Anchors::at(const net::Address& address) const {
  std::vector<Anchor> anchors = all();
  std::erase_if(anchors, [&](const Anchor& anchor) { return !overlap(anchor.address, address); });
  return anchors;
}

Directory Anchors::folder() const {
  std::error_code ignored;
  Directory folder = made_privately(fs::absolute(places_.front() / name_, ignored));
  if (is_trusted(folder)) return folder;
  throw DiskError(fmt::format("{} is another user's", folder.path().string()));
}

AnchorFile Anchors::begin(const net::Address& address, const Evidence& evidence) const {
  const Directory own = folder();
  const std::vector<Anchor> earlier = at(address);
  Anchor next{own.path() / anchor_name(address, anchor_suffix), address, evidence,
              evidence.position};
  for (const Anchor& anchor : earlier) {
    const std::uint64_t history = anchor.evidence.position.history;
    if (anchor.first.history == next.first.history) next.first = anchor.first;
    if (history == evidence.position.history) continue;
    Anchor kept = anchor;
    kept.file = own.path() /
                anchor_name(anchor.address, fmt::format("-{:016x}{}", history, earlier_suffix));
    std::ignore = AnchorFile(std::move(kept));
  }
  AnchorFile file(std::move(next));
  for (const Anchor& anchor : earlier) {
    const Directory folder(anchor.file.parent_path());
    if (folder.same_as(own) && anchor.file.filename() == file.path().filename()) continue;
    if (folder.remove(anchor.file.filename())) folder.force();
  }
  return file;
}

}  // namespace strake

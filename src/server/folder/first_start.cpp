#include "folder/first_start.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include <fmt/format.h>

#include "base/time.hpp"
#include "files/private_file.hpp"
#include "store/disk/fingerprint.hpp"

namespace strake {
namespace {

constexpr Duration grant_lasts = std::chrono::minutes(10);
constexpr Duration clocks_may_differ = std::chrono::minutes(10);
constexpr const char* outstanding_file = "first-start";

struct Granted {
  FirstStart start;
  Time until;
};

std::string grant_name(const MemberFile& member) {
  return "/strake-first-start-" + member.cluster_id;
}

std::string first_line_of(const std::filesystem::path& file) {
  std::string line;
  std::getline(std::ifstream(file), line);
  return line;
}

// Names this very folder on this machine. A clone of a machine has all of its files, but other
// network cards. Without a card, only the running kernel tells machines apart.
std::string whereabouts(const Directory& folder) {
  std::set<std::string> marks;
  std::error_code none;
  for (const auto& card : std::filesystem::directory_iterator("/sys/class/net", none)) {
    if (exists(card.path() / "device", none)) marks.insert(first_line_of(card.path() / "address"));
  }
  if (marks.empty()) marks.insert(first_line_of("/proc/sys/kernel/random/boot_id"));
  return fmt::format("{:016x} {} {} {}", fingerprint(folder.descriptor(), folder.path()),
                     canonical(folder.path(), none).string(),
                     first_line_of("/proc/sys/kernel/hostname"), fmt::join(marks, " "));
}

bool was_granted_here(const Directory& folder) try {
  return read_needed_file(folder, outstanding_file) == whereabouts(folder);
} catch (const Error&) {
  return false;
}

}  // namespace

void grant_first_start(const Directory& folder, const MemberFile& member, FirstStart start) {
  replace_file(folder, outstanding_file, whereabouts(folder));
  const Granted content{start, LeaseClock::now() + grant_lasts};
  const std::string name = grant_name(member);
  const Descriptor grant(shm_open(name.c_str(), O_RDWR | O_CREAT | O_EXCL, S_IRUSR));
  struct stat owner{};
  if (!grant || write(grant.get(), &content, sizeof content) < 0 ||
      fstatat(folder.descriptor(), MemberFile::name, &owner, 0) != 0 ||
      (owner.st_uid != geteuid() && fchown(grant.get(), owner.st_uid, -1) != 0)) {
    throw_disk_error("make the shared memory", name);
  }
}

std::optional<FirstStart> take_first_start(const Directory& folder, const MemberFile& member) {
  const std::string name = grant_name(member);
  const Descriptor grant(shm_open(name.c_str(), O_RDONLY | O_NONBLOCK, 0));
  struct stat owner{};
  Granted content;
  if (!grant || fstat(grant.get(), &owner) != 0 || shm_unlink(name.c_str()) != 0)
    return std::nullopt;
  if (folder.remove(outstanding_file)) folder.force();
  const bool granted = owner.st_uid == geteuid() &&
                       read(grant.get(), &content, sizeof content) == sizeof content &&
                       LeaseClock::now() < content.until;
  return granted ? std::optional(content.start) : std::nullopt;
}

// The generation is no earlier than the grant, by the clock of the machine that made both.
Duration first_start_outstanding(const Directory& folder, const MemberFile& member) {
  if (member.membership.founding > 0 || !folder.contains(outstanding_file)) return {};
  if (was_granted_here(folder)) return {};
  const Duration age = std::chrono::system_clock::now().time_since_epoch() -
                       std::chrono::milliseconds(member.generation);
  return std::clamp(grant_lasts + clocks_may_differ - age, Duration(), grant_lasts);
}

}  // namespace strake

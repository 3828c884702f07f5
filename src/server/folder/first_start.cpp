#include "folder/first_start.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>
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

std::chrono::milliseconds since_1970() {
  return duration_cast<std::chrono::milliseconds>(
      std::chrono::system_clock::now().time_since_epoch());
}

struct Outstanding {
  std::string whereabouts;
  std::chrono::milliseconds granted;  // By the clock of that machine.
};

// The time follows the last line break. Before format 6 it was the generation.
Outstanding read_outstanding(const Directory& folder, const MemberFile& member) try {
  const std::string text = read_needed_file(folder, outstanding_file);
  const std::size_t end = text.rfind('\n');
  auto time = static_cast<std::int64_t>(member.generation);
  if (end != std::string::npos) std::from_chars(&text[end + 1], text.data() + text.size(), time);
  return {text.substr(0, end), std::chrono::milliseconds(std::max<std::int64_t>(time, 0))};
} catch (const Error&) {
  return {"", since_1970()};
}

}  // namespace

void grant_first_start(const Directory& folder, const MemberFile& member, FirstStart start) {
  replace_file(folder, outstanding_file,
               fmt::format("{}\n{}", whereabouts(folder), since_1970().count()));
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

Duration first_start_outstanding(const Directory& folder, const MemberFile& member) {
  if (member.membership.founding > 0 || !folder.contains(outstanding_file)) return {};
  const Outstanding outstanding = read_outstanding(folder, member);
  if (outstanding.whereabouts == whereabouts(folder)) return {};
  const Duration age = since_1970() - outstanding.granted;
  return std::clamp(grant_lasts + clocks_may_differ - age, Duration(), grant_lasts);
}

}  // namespace strake

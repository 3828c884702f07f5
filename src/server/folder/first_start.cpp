#include "folder/first_start.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/time.hpp"

namespace strake {
namespace {

constexpr Duration grant_lasts = std::chrono::minutes(10);

struct Granted {
  FirstStart start;
  Time until;
};

std::string grant_name(const MemberFile& member) {
  return "/strake-first-start-" + member.cluster_id;
}

}  // namespace

void grant_first_start(const Directory& folder, const MemberFile& member, FirstStart start) {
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

std::optional<FirstStart> take_first_start(const MemberFile& member) {
  const std::string name = grant_name(member);
  const Descriptor grant(shm_open(name.c_str(), O_RDONLY | O_NONBLOCK, 0));
  struct stat owner{};
  Granted content;
  const bool granted = grant && fstat(grant.get(), &owner) == 0 && shm_unlink(name.c_str()) == 0 &&
                       owner.st_uid == geteuid() &&
                       read(grant.get(), &content, sizeof content) == sizeof content &&
                       LeaseClock::now() < content.until;
  return granted ? std::optional(content.start) : std::nullopt;
}

}  // namespace strake

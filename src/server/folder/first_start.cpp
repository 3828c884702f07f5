#include "folder/first_start.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

namespace strake {
namespace {

std::string grant_name(const MemberFile& member) {
  return "/strake-first-start-" + member.cluster_id;
}

}  // namespace

void grant_first_start(const Directory& folder, const MemberFile& member, CommitNumber newest) {
  const std::string name = grant_name(member);
  const Descriptor grant(shm_open(name.c_str(), O_RDWR | O_CREAT | O_EXCL, S_IRUSR));
  struct stat owner{};
  if (!grant || write(grant.get(), &newest, sizeof newest) < 0 ||
      fstatat(folder.descriptor(), MemberFile::name, &owner, 0) != 0 ||
      (owner.st_uid != geteuid() && fchown(grant.get(), owner.st_uid, -1) != 0)) {
    throw_disk_error("make the shared memory", name);
  }
}

std::optional<CommitNumber> take_first_start(const MemberFile& member) {
  const std::string name = grant_name(member);
  const Descriptor grant(shm_open(name.c_str(), O_RDONLY | O_NONBLOCK, 0));
  struct stat owner{};
  CommitNumber newest = 0;
  const bool granted = grant && fstat(grant.get(), &owner) == 0 && shm_unlink(name.c_str()) == 0 &&
                       owner.st_uid == geteuid() &&
                       read(grant.get(), &newest, sizeof newest) == sizeof newest;
  return granted ? std::optional(newest) : std::nullopt;
}

}  // namespace strake

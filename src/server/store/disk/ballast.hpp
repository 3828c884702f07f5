#pragma once
#include <atomic>

#include "base/mutex.hpp"
#include "base/time.hpp"
#include "store/disk/directory.hpp"

namespace strake {

// On btrfs, and on XFS after a reflinking copy, even overwriting a file takes free space. These
// files hold some, which they give up to the writes that are under way when the disk fills.
// Thread-safe.
class Ballast {
 public:
  static constexpr const char* prefix = "ballast-";

  [[nodiscard]] static bool needed_in(const Directory& folder);
  // Of the files that it may make.
  [[nodiscard]] static std::vector<std::string> names();
  // Changes nothing.
  explicit Ballast(Directory folder);

  // Frees a little room, unless none is left or the file system has lost a write since the folder
  // was opened. So after it succeeds, even a force may be tried again.
  [[nodiscard]] bool give_way();
  // Whether some has been given up and not taken back, in this run or an earlier one.
  [[nodiscard]] bool used() const { return used_; }
  // Takes all of its space, if the disk has plenty. It looks once a second at most.
  void restore();

 private:
  const Directory folder_;
  std::atomic<bool> used_ = false;
  Mutex mutex_;  // Guards the files, and the rest.
  bool whole_ STRAKE_GUARDED_BY(mutex_) = false;
  bool write_lost_ STRAKE_GUARDED_BY(mutex_) = false;
  std::optional<Time> looked_ STRAKE_GUARDED_BY(mutex_);
};

// Makes a system call, and repeats it while it lacks room and `ballast`, which may be null, gives
// some. Returns its last result, with errno as that left it.
template <class Call>
auto with_room(const std::shared_ptr<Ballast>& ballast, Call call) {
  for (;;) {
    const auto result = call();
    const int error = errno;
    if (result < 0 && is_no_room(error) && ballast && ballast->give_way()) continue;
    errno = error;
    return result;
  }
}

}  // namespace strake

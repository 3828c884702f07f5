#include "runtime/cluster/disk_pulse.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include "store/disk/disk.hpp"

namespace strake::server {
namespace {

constexpr Duration pulse_interval = std::chrono::seconds(1);
constexpr int most_missed_pulses = 12;  // A store rides out a pause of its pages for 10 s.
constexpr int most_failed_pulses = 4;

// To be full is no failure. If it cannot make a file without a name, the folder is forced instead.
bool takes_writes(const Directory& database, const char* folder) {
  const auto is_broken = [] { return errno == EIO || errno == EROFS; };
  Descriptor file(openat(database.descriptor(), folder, O_TMPFILE | O_WRONLY | O_CLOEXEC, S_IWUSR));
  char byte = 0;
  const iovec piece{&byte, 1};
  if ((!file || pwritev2(file.get(), &piece, 1, 0, 0) < 0) && is_broken()) return false;
  if (!file) file = Descriptor(openat(database.descriptor(), folder, O_RDONLY | O_CLOEXEC));
  return (file && fsync(file.get()) == 0) || !is_broken();
}

}  // namespace

cluster::Trouble DiskPulse::take(Time now) {
  if (now >= due_) {
    due_ = now + pulse_interval;
    if (turns_waited_.fetch_add(1) == 0) {
      jobs_.post([this] {
        const bool work = std::ranges::all_of(
            store_folders, [this](const char* folder) { return takes_writes(database_, folder); });
        failures_ = work ? 0 : failures_ + 1;
        turns_waited_ = 0;
      });
    }
  }
  if (turns_waited_ > most_missed_pulses) return cluster::Trouble::disk_frozen;
  return failures_ > most_failed_pulses ? cluster::Trouble::disk_failed : cluster::Trouble::none;
}

}  // namespace strake::server

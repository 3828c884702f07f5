#include "store/disk/posix_file.hpp"

#include <fcntl.h>
#include <libaio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/mutex.hpp"
#include "store/disk/frame.hpp"

namespace strake {
namespace {

namespace fs = std::filesystem;
using storage::round_down;

// A thread's queue of asynchronous reads. If the system has none to spare, its reads get no bytes.
class ReadQueue {
 public:
  static constexpr std::size_t depth = File::reads_at_once;

  ReadQueue() : usable_(io_setup(depth, &context_) == 0) {}
  ReadQueue(const ReadQueue&) = delete;
  ReadQueue& operator=(const ReadQueue&) = delete;
  ~ReadQueue() {
    if (usable_) io_destroy(context_);
  }

  // Tries at most `depth` reads, and returns how many bytes each got.
  std::array<std::size_t, depth> attempt(int file, std::span<const File::Read> reads) {
    if (!usable_) return {};
    std::array<iocb, depth> requests{};
    std::array<iocb*, depth> pointers{};
    for (std::size_t i = 0; i < reads.size(); ++i) {
      pointers[i] = &requests[i];
      io_prep_pread(pointers[i], file, reads[i].into.data(), reads[i].into.size(),
                    static_cast<off_t>(reads[i].offset));
    }
    std::array<std::size_t, depth> got{};
    for (int left = io_submit(context_, std::ssize(reads), pointers.data()); left > 0;) {
      std::array<io_event, depth> events{};
      const int count = std::max(0, io_getevents(context_, left, left, events.data(), nullptr));
      for (const io_event& event : std::span(events).first(count)) {
        got[event.obj - requests.data()] = std::max(0L, static_cast<long>(event.res));
      }
      left -= count;
    }
    return got;
  }

 private:
  io_context_t context_{};
  bool usable_;
};

class PosixFile final : public File {
 public:
  PosixFile(Descriptor file, fs::path path, std::shared_ptr<Ballast> ballast)
      : file_(std::move(file)), path_(std::move(path)), ballast_(std::move(ballast)) {}

  std::uint64_t size() override {
    struct stat status{};
    if (fstat(file_.get(), &status) != 0) throw_disk_error("examine", path_);
    return status.st_size;
  }

  bool reserve(std::uint64_t wanted) override {
    int error = EINTR;
    for (const std::uint64_t from = size(); error == EINTR;) {
      if (from >= wanted) return true;
      const auto length = static_cast<off_t>(wanted - from);
      error = fallocate(file_.get(), 0, static_cast<off_t>(from), length) == 0 ? 0 : errno;
    }
    if (error == EOPNOTSUPP) error = append_zeros(wanted);
    if (error != 0 && !is_no_room(error)) throw_disk_error("grow", path_, error);
    return error == 0;
  }

  void truncate(std::uint64_t size) override {
    const auto shorten = [&] { return ftruncate(file_.get(), static_cast<off_t>(size)); };
    if (with_room(ballast_, shorten) != 0) throw_disk_error("shorten", path_);
  }

  void read(std::span<const Read> reads) override {
    while (reads.size() > 1) {
      thread_local ReadQueue queue;
      const auto some = reads.first(std::min(reads.size(), ReadQueue::depth));
      const auto got = queue.attempt(file_.get(), some);
      for (std::size_t i = 0; i < some.size(); ++i) finish(some[i], got[i]);
      reads = reads.subspan(some.size());
    }
    if (!reads.empty()) finish(reads[0], 0);
  }

  std::future<void> read_soon(Read one) override {
    return std::async(std::launch::async, [this, one] { finish(one, 0); });
  }

  // The kernel drops only whole folios, and keeps any that is dirty, mapped or held by a journal.
  bool uncache(std::uint64_t offset) override {
    constexpr std::uint64_t large_folio = 2 << 20;
    const auto from = static_cast<off_t>(round_down(offset, large_folio));
    return posix_fadvise(file_.get(), from, large_folio, POSIX_FADV_DONTNEED) == 0 &&
           !seen_in_cache(offset);
  }

  void write(std::uint64_t offset, Bytes bytes) override { write(offset, bytes, 0); }
  // Nothing is durable in a file that has been removed, as by a move to another disk.
  void write_forced(std::uint64_t offset, Bytes bytes) override {
    if (!had_name_) had_name_ = has_name();  // Some file systems count no names.
    write(offset, bytes, RWF_DSYNC);
    if (had_name_ && !has_name()) {
      throw DiskError(path_.string() + " was moved or removed while it was in use");
    }
  }

  void force() override {
    if (with_room(ballast_, [&] { return fsync(file_.get()); }) != 0)
      throw_disk_error("force", path_);
  }

 private:
  // Asking for its times too would have the next write force them.
  [[nodiscard]] bool has_name() const {
    struct statx status{};
    return statx(file_.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_NLINK, &status) != 0 ||
           status.stx_nlink > 0;
  }

  [[nodiscard]] bool seen_in_cache(std::uint64_t offset) const {
    const auto page = static_cast<off_t>(round_down(offset, sysconf(_SC_PAGESIZE)));
    void* mapped = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, file_.get(), page);
    if (mapped == MAP_FAILED) return false;
    unsigned char state = 0;
    const bool seen = mincore(mapped, 1, &state) == 0 && (state & 1U) != 0;
    munmap(mapped, 1);
    return seen;
  }

  // For a file system that cannot allocate ahead. Returns an errno, or zero.
  int append_zeros(std::uint64_t wanted) {
    constexpr std::uint64_t step = 1 << 20;
    storage::Blocks memory;
    const auto zeros = memory.get(step);
    std::ranges::fill(zeros, std::byte{});
    const MutexLock lock(appending_);
    for (std::uint64_t end = storage::round_up(size()); end < wanted;) {
      const std::uint64_t length = std::min(step, storage::round_up(wanted - end));
      const ssize_t wrote = pwrite(file_.get(), zeros.data(), length, static_cast<off_t>(end));
      if (wrote < 0) return errno;
      if (round_down(wrote) == 0) return ENOSPC;
      end += round_down(wrote);
    }
    return 0;
  }

  // A read may come back short anywhere. Only the file's size says where it ends.
  void finish(const Read& read, std::size_t done) {
    constexpr int most_tries = 3;
    for (int tries = 0; done < read.into.size(); ++tries) {
      done = round_down(done);
      const auto rest = read.into.subspan(done);
      const std::uint64_t offset = read.offset + done;
      const ssize_t got = pread(file_.get(), rest.data(), rest.size(), static_cast<off_t>(offset));
      if (got < 0 && errno == EINTR) continue;
      if (got < 0) report_unreadable(offset, errno);
      if (got == std::ssize(rest)) return;
      if (offset + got >= size()) {
        std::ranges::fill(rest.subspan(got), std::byte{});
        return;
      }
      if (round_down(got) > 0) tries = 0;
      if (tries >= most_tries) report_unreadable(offset + got, EIO);
      done += got;
    }
  }

  [[noreturn]] void report_unreadable(std::uint64_t offset, int error) const {
    throw_disk_error("read", path_.string() + " at byte " + std::to_string(offset), error);
  }

  void write(std::uint64_t offset, Bytes bytes, int flags) {
    while (!bytes.empty()) {
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): iovec has no const form.
      const iovec piece{const_cast<std::byte*>(bytes.data()), bytes.size()};
      const ssize_t wrote = with_room(ballast_, [&] {
        return pwritev2(file_.get(), &piece, 1, static_cast<off_t>(offset), flags);
      });
      if (wrote < 0) throw_disk_error("write", path_);
      offset += wrote;
      bytes = bytes.subspan(wrote);
    }
  }

  Descriptor file_;
  fs::path path_;
  std::shared_ptr<Ballast> ballast_;
  std::atomic<bool> had_name_ = false;
  Mutex appending_;  // Keeps zeros off the space that another thread has just been given.
};

// Some file systems refuse. Others agree and use the cache anyway, as ext4 does with data=journal.
bool bypass_cache(const Descriptor& file) { return fcntl(file.get(), F_SETFL, O_DIRECT) == 0; }

}  // namespace

void forget_cached(const Descriptor& file, const fs::path& path) {
  // Pages that wait to be written cannot be dropped.
  if (bypass_cache(file)) {
    // Unlike a force, this asks nothing of the disk if the cache really is bypassed.
    constexpr unsigned int and_wait =
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    const int error = sync_file_range(file.get(), 0, 0, and_wait) == 0 ? 0 : errno;
    if (error == ESPIPE) return;  // A pipe or a device, and so not the store's.
    if (error == EIO || is_no_room(error)) throw_disk_error("force", path, error);
  } else if (fdatasync(file.get()) != 0) {
    throw_disk_error("force", path);
  }
  const int error = posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  if (error != 0) throw_disk_error("drop the cached pages of", path, error);
}

std::unique_ptr<File> posix_file(Descriptor file, fs::path path, std::shared_ptr<Ballast> ballast) {
  std::ignore = bypass_cache(file);
  return std::make_unique<PosixFile>(std::move(file), std::move(path), std::move(ballast));
}

}  // namespace strake

#include "store/posix_file.hpp"

#include <fcntl.h>
#include <libaio.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace strake {
namespace {

namespace fs = std::filesystem;

// A thread's queue of asynchronous reads.
class ReadQueue {
 public:
  static constexpr std::size_t depth = 32;

  explicit ReadQueue(const fs::path& path) {
    if (const int result = io_setup(depth, &context_); result < 0)
      throw_disk_error("read", path, -result);
  }
  ReadQueue(const ReadQueue&) = delete;
  ReadQueue& operator=(const ReadQueue&) = delete;
  ~ReadQueue() { io_destroy(context_); }

  // Tries at most `depth` reads, and returns how many bytes each got.
  std::array<std::size_t, depth> attempt(int file, std::span<const File::Read> reads) {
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
};

class PosixFile final : public File {
 public:
  PosixFile(Descriptor file, fs::path path) : file_(std::move(file)), path_(std::move(path)) {}

  std::uint64_t size() override {
    struct stat status{};
    if (fstat(file_.get(), &status) != 0) throw_disk_error("examine", path_);
    return status.st_size;
  }

  bool reserve(std::uint64_t wanted) override {
    int error = EINTR;
    for (const std::uint64_t from = size(); error == EINTR;) {
      if (from >= wanted) return true;
      error =
          posix_fallocate(file_.get(), static_cast<off_t>(from), static_cast<off_t>(wanted - from));
    }
    if (error != 0 && !is_no_room(error)) throw_disk_error("grow", path_, error);
    return error == 0;
  }

  void truncate(std::uint64_t size) override {
    if (ftruncate(file_.get(), static_cast<off_t>(size)) != 0) throw_disk_error("shorten", path_);
  }

  void read(std::span<const Read> reads) override {
    while (reads.size() > 1) {
      thread_local ReadQueue queue(path_);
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

  void write(std::uint64_t offset, Bytes bytes) override { write(offset, bytes, 0); }
  void write_forced(std::uint64_t offset, Bytes bytes) override { write(offset, bytes, RWF_DSYNC); }

  void force() override {
    if (fsync(file_.get()) != 0) throw_disk_error("force", path_);
  }

 private:
  void finish(const Read& read, std::size_t done) {
    while (done < read.into.size()) {
      const auto rest = read.into.subspan(done);
      // Only the end of the file leaves a read in the middle of a block.
      const auto offset = static_cast<off_t>(read.offset + done);
      const ssize_t got =
          done % block_size != 0 ? 0 : pread(file_.get(), rest.data(), rest.size(), offset);
      if (got < 0) throw_disk_error("read", path_);
      if (got == 0) std::ranges::fill(rest, std::byte{});
      done += got == 0 ? rest.size() : got;
    }
  }

  void write(std::uint64_t offset, Bytes bytes, int flags) {
    while (!bytes.empty()) {
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): iovec has no const form.
      const iovec piece{const_cast<std::byte*>(bytes.data()), bytes.size()};
      const ssize_t wrote = pwritev2(file_.get(), &piece, 1, static_cast<off_t>(offset), flags);
      if (wrote < 0) throw_disk_error("write", path_);
      offset += wrote;
      bytes = bytes.subspan(wrote);
    }
  }

  Descriptor file_;
  fs::path path_;
};

}  // namespace

std::unique_ptr<File> posix_file(Descriptor file, fs::path path) {
  // A file system that lives in memory has no cache to bypass, and may refuse.
  fcntl(file.get(), F_SETFL, O_DIRECT);
  return std::make_unique<PosixFile>(std::move(file), std::move(path));
}

}  // namespace strake

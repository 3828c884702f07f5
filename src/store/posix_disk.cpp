#include "store/posix_disk.hpp"

#include <fcntl.h>
#include <libaio.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <random>

#include <fmt/format.h>

namespace strake {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void fail(std::string_view action, const fs::path& path, int error = errno) {
  throw DiskError(fmt::format("cannot {} {}: {}", action, path.string(),
                              std::generic_category().message(error)));
}

bool no_room(int error) { return error == ENOSPC || error == EDQUOT || error == EFBIG; }

// A thread's queue of asynchronous reads.
class ReadQueue {
 public:
  static constexpr std::size_t depth = 32;

  explicit ReadQueue(const fs::path& path) {
    if (const int result = io_setup(depth, &context_); result < 0) fail("read", path, -result);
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
  PosixFile(int descriptor, fs::path path) : file_(descriptor), path_(std::move(path)) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { close(file_); }

  // A file system that lives in memory has no cache to bypass, and may refuse.
  void bypass_cache() const { fcntl(file_, F_SETFL, O_DIRECT); }

  std::uint64_t size() override {
    struct stat status{};
    if (fstat(file_, &status) != 0) fail("examine", path_);
    return status.st_size;
  }

  bool reserve(std::uint64_t wanted) override {
    int error = EINTR;
    for (const std::uint64_t from = size(); error == EINTR;) {
      if (from >= wanted) return true;
      error = posix_fallocate(file_, static_cast<off_t>(from), static_cast<off_t>(wanted - from));
    }
    if (error != 0 && !no_room(error)) fail("grow", path_, error);
    return error == 0;
  }

  void truncate(std::uint64_t size) override {
    if (ftruncate(file_, static_cast<off_t>(size)) != 0) fail("shorten", path_);
  }

  void read(std::span<const Read> reads) override {
    while (reads.size() > 1) {
      thread_local ReadQueue queue(path_);
      const auto some = reads.first(std::min(reads.size(), ReadQueue::depth));
      const auto got = queue.attempt(file_, some);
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
    if (fsync(file_) != 0) fail("force", path_);
  }

 private:
  void finish(const Read& read, std::size_t done) {
    while (done < read.into.size()) {
      const auto rest = read.into.subspan(done);
      // Only the end of the file leaves a read in the middle of a block.
      const auto offset = static_cast<off_t>(read.offset + done);
      const ssize_t got =
          done % block_size != 0 ? 0 : pread(file_, rest.data(), rest.size(), offset);
      if (got < 0) fail("read", path_);
      if (got == 0) std::ranges::fill(rest, std::byte{});
      done += got == 0 ? rest.size() : got;
    }
  }

  void write(std::uint64_t offset, Bytes bytes, int flags) {
    while (!bytes.empty()) {
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): iovec has no const form.
      const iovec piece{const_cast<std::byte*>(bytes.data()), bytes.size()};
      const ssize_t wrote = pwritev2(file_, &piece, 1, static_cast<off_t>(offset), flags);
      if (wrote < 0) fail("write", path_);
      offset += wrote;
      bytes = bytes.subspan(wrote);
    }
  }

  int file_;
  fs::path path_;
};

std::unique_ptr<File> direct_file(int descriptor, const fs::path& path) {
  auto file = std::make_unique<PosixFile>(descriptor, path);
  file->bypass_cache();
  return file;
}

int open_folder(const fs::path& folder) {
  const int descriptor = ::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) fail("open the folder", folder);
  return descriptor;
}

void force_names(const fs::path& folder) { PosixFile(open_folder(folder), folder).force(); }

}  // namespace

PosixDisk::PosixDisk(fs::path folder) : root_(std::move(folder)), lock_(open_folder(root_)) {
  if (flock(lock_, LOCK_EX | LOCK_NB) == 0) return;
  const int error = errno;
  close(lock_);
  if (error != EWOULDBLOCK) fail("lock", root_, error);
  throw DiskError(
      fmt::format("{} is in use by another server. Stop that one first", root_.string()));
}

PosixDisk::~PosixDisk() { close(lock_); }

std::vector<std::string> PosixDisk::list(const std::string& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(root_ / folder, error)) {
    names.push_back(folder + "/" + entry.path().filename().string());
  }
  if (error && error.value() != ENOENT) fail("list", root_ / folder, error.value());
  std::ranges::sort(names);
  return names;
}

std::unique_ptr<File> PosixDisk::open(const std::string& name) {
  const fs::path path = root_ / name;
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CLOEXEC);
  if (descriptor >= 0) return direct_file(descriptor, path);
  if (errno != ENOENT) fail("open", path);
  return nullptr;
}

std::unique_ptr<File> PosixDisk::create(const std::string& name) {
  const fs::path path = root_ / name;
  if (mkdir(path.parent_path().c_str(), S_IRWXU) == 0) force_names(root_);
  const int descriptor =
      ::open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor >= 0) return direct_file(descriptor, path);
  if (!no_room(errno)) fail("create", path);
  return nullptr;
}

void PosixDisk::rename(const std::string& from, const std::string& to) {
  if (::rename(path(from).c_str(), path(to).c_str()) != 0) fail("rename", path(from));
}

void PosixDisk::remove(const std::string& name) {
  if (unlink(path(name).c_str()) != 0) fail("remove", path(name));
}

void PosixDisk::force_folder(const std::string& folder) { force_names(root_ / folder); }

std::uint64_t PosixDisk::free_bytes(const std::string& folder) {
  std::error_code error;
  const fs::space_info space = fs::space(root_ / folder, error);
  if (error) fail("examine", root_ / folder, error.value());
  return space.available;
}

std::string PosixDisk::path(const std::string& name) const { return root_ / name; }

std::chrono::system_clock::time_point PosixDisk::now() const {
  return std::chrono::system_clock::now();
}

std::uint64_t PosixDisk::random() {
  std::random_device source;
  return std::uniform_int_distribution<std::uint64_t>()(source);
}

}  // namespace strake

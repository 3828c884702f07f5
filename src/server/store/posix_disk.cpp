#include "store/posix_disk.hpp"

#include <fcntl.h>
#include <libaio.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <random>

#include <fmt/format.h>

#include "store/file_system.hpp"
#include "store/frame.hpp"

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

  ReadQueue() = default;
  ReadQueue(const ReadQueue&) = delete;
  ReadQueue& operator=(const ReadQueue&) = delete;
  ~ReadQueue() {
    if (context_ != nullptr) io_destroy(context_);
  }

  struct Read {
    int file = 0;
    File::Read part;
  };

  // Tries at most `depth` reads, and returns how many bytes each got. That is none while the
  // kernel refuses a queue, as it does at fs.aio-max-nr.
  std::array<std::size_t, depth> attempt(std::span<const Read> reads) {
    if (context_ == nullptr && io_setup(depth, &context_) < 0) return {};
    std::array<iocb, depth> requests{};
    std::array<iocb*, depth> pointers{};
    for (std::size_t i = 0; i < reads.size(); ++i) {
      pointers[i] = &requests[i];
      const auto& [offset, into] = reads[i].part;
      io_prep_pread(pointers[i], reads[i].file, into.data(), into.size(),
                    static_cast<off_t>(offset));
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
    const std::lock_guard lock(growing_);
    int error = EINTR;
    for (const std::uint64_t from = size(); error == EINTR;) {
      if (from >= wanted) return true;
      const int result =
          fallocate(file_, 0, static_cast<off_t>(from), static_cast<off_t>(wanted - from));
      error = result == 0 ? 0 : errno;
    }
    if (error == EOPNOTSUPP) error = append_zeros(wanted);
    if (error != 0 && !no_room(error)) fail("grow", path_, error);
    return error == 0;
  }

  void truncate(std::uint64_t size) override {
    if (ftruncate(file_, static_cast<off_t>(size)) != 0) fail("shorten", path_);
  }

  void read(std::span<const Read> reads) override {
    std::vector<Disk::Read> all;
    all.reserve(reads.size());
    for (const Read& one : reads) all.push_back({this, one});
    read_side_by_side(all);
  }

  static void read_side_by_side(std::span<const Disk::Read> reads) {
    const auto own = [](const Disk::Read& one) -> PosixFile& {
      return dynamic_cast<PosixFile&>(*one.file);
    };
    while (reads.size() > 1) {
      thread_local ReadQueue queue;
      const auto some = reads.first(std::min(reads.size(), ReadQueue::depth));
      std::array<ReadQueue::Read, ReadQueue::depth> queued;
      for (std::size_t i = 0; i < some.size(); ++i) queued[i] = {own(some[i]).file_, some[i].part};
      const auto got = queue.attempt(std::span(queued).first(some.size()));
      for (std::size_t i = 0; i < some.size(); ++i) own(some[i]).finish(some[i].part, got[i]);
      reads = reads.subspan(some.size());
    }
    if (!reads.empty()) own(reads[0]).finish(reads[0].part, 0);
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
  // For a file system that can only reserve by writing, such as ext3. Returns zero or an errno.
  int append_zeros(std::uint64_t wanted) {
    storage::Blocks memory;
    const auto zeros = memory.get(1 << 20);
    std::ranges::fill(zeros, std::byte{});
    for (std::uint64_t end = size(); end < wanted;) {
      const std::size_t count = std::min(zeros.size(), storage::round_up(wanted - end));
      const ssize_t wrote = pwrite(file_, zeros.data(), count, static_cast<off_t>(end));
      if (wrote < 0) return errno;
      end += wrote;
    }
    return 0;
  }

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

  std::mutex growing_;  // Guards the end of the file, so that zeros never land on data.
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
  if (mkdir(path.parent_path().c_str(), S_IRWXU) == 0) {
    give_to_folder_owner(path.parent_path());
    force_names(root_);
  }
  const int descriptor =
      ::open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0) {
    if (!no_room(errno)) fail("create", path);
    return nullptr;
  }
  auto file = direct_file(descriptor, path);
  give_to_folder_owner(path);
  return file;
}

void PosixDisk::read(std::span<const Read> reads) { PosixFile::read_side_by_side(reads); }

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

#include "runtime/health/watched_disk.hpp"

namespace strake::server {

// Listed while it lives, which `name` must too.
class WatchedDisk::Call {
 public:
  Call(WatchedDisk& disk, std::string_view name) : disk_(disk) {
    const Begun begun{LeaseClock::now(), name.substr(0, name.find('/'))};
    const MutexLock lock(disk_.mutex_);
    place_ = disk_.calls_.insert(disk_.calls_.end(), begun);
  }
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call() {
    const MutexLock lock(disk_.mutex_);
    disk_.calls_.erase(place_);
  }

 private:
  WatchedDisk& disk_;
  std::list<Begun>::iterator place_;
};

class WatchedDisk::WatchedFile final : public File {
 public:
  WatchedFile(WatchedDisk& disk, std::unique_ptr<File> file, std::string name)
      : disk_(disk), file_(std::move(file)), name_(std::move(name)) {}

  std::uint64_t size() override {
    const Call call(disk_, name_);
    return file_->size();
  }
  bool reserve(std::uint64_t size) override {
    const Call call(disk_, name_);
    return file_->reserve(size);
  }
  void truncate(std::uint64_t size) override {
    const Call call(disk_, name_);
    file_->truncate(size);
  }
  void read(std::span<const Read> reads) override {
    const Call call(disk_, name_);
    file_->read(reads);
  }
  // Only recovery reads ahead, and nobody can ask about health until that is over.
  std::future<void> read_soon(Read one) override { return file_->read_soon(one); }
  bool uncache(std::uint64_t offset) override {
    const Call call(disk_, name_);
    return file_->uncache(offset);
  }
  void write(std::uint64_t offset, Bytes bytes) override {
    const Call call(disk_, name_);
    file_->write(offset, bytes);
  }
  void write_forced(std::uint64_t offset, Bytes bytes) override {
    const Call call(disk_, name_);
    file_->write_forced(offset, bytes);
  }
  void force() override {
    const Call call(disk_, name_);
    file_->force();
  }

 private:
  WatchedDisk& disk_;
  const std::unique_ptr<File> file_;
  const std::string name_;
};

std::set<std::string> WatchedDisk::busy_since(Time time) {
  std::set<std::string> folders;
  const MutexLock lock(mutex_);
  for (const Begun& call : calls_) {
    if (call.time < time) folders.emplace(call.folder);
  }
  return folders;
}

std::unique_ptr<File> WatchedDisk::watch(std::unique_ptr<File> file, const std::string& name) {
  return file ? std::make_unique<WatchedFile>(*this, std::move(file), name) : nullptr;
}

void WatchedDisk::make_folder(const std::string& folder) {
  const Call call(*this, folder);
  disk_.make_folder(folder);
}

std::vector<std::string> WatchedDisk::list(const std::string& folder) {
  const Call call(*this, folder);
  return disk_.list(folder);
}

std::unique_ptr<File> WatchedDisk::open(const std::string& name) {
  const Call call(*this, name);
  return watch(disk_.open(name), name);
}

std::unique_ptr<File> WatchedDisk::create(const std::string& name) {
  const Call call(*this, name);
  return watch(disk_.create(name), name);
}

bool WatchedDisk::rename(const std::string& from, const std::string& to) {
  const Call call(*this, from);
  return disk_.rename(from, to);
}

void WatchedDisk::remove(const std::string& name) {
  const Call call(*this, name);
  disk_.remove(name);
}

void WatchedDisk::force_folder(const std::string& folder) {
  const Call call(*this, folder);
  disk_.force_folder(folder);
}

std::uint64_t WatchedDisk::free_bytes(const std::string& folder) {
  const Call call(*this, folder);
  const std::uint64_t bytes = disk_.free_bytes(folder);
  const MutexLock lock(mutex_);
  return free_bytes_[folder] = bytes;
}

std::map<std::string, std::uint64_t> WatchedDisk::last_free_bytes() {
  const MutexLock lock(mutex_);
  return free_bytes_;
}

std::uint64_t WatchedDisk::fingerprint(const std::string& name) { return disk_.fingerprint(name); }

bool WatchedDisk::lies_inside(const std::string& name) { return disk_.lies_inside(name); }

}  // namespace strake::server

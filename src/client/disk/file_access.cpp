#include "disk/file_access.hpp"

#include <pthread.h>

#include <thread>

#include <strake/errors.hpp>

namespace strake::disk {
namespace {

using namespace std::chrono_literals;

constexpr auto lock_patience = 2s;
// SQLite refuses at once where waiting could deadlock, as when two processes both make the file.
constexpr auto between_tries = 5ms;

}  // namespace

// Those of this process.
class FileAccess::All {
 public:
  // It is never destroyed, since static destructors may connect or fork.
  static All& get() {
    static auto* const all = new All;
    return *all;
  }

  void add(FileAccess* access) {
    const std::scoped_lock lock(mutex_);
    all_.push_back(access);
  }

  void remove(FileAccess* access) {
    const std::scoped_lock lock(mutex_);
    access->tables_.reset();
    std::erase(all_, access);
  }

 private:
  All() {
    if (pthread_atfork([] { get().close(); }, [] { get().reopen(); }, [] { get().forget(); }) !=
        0) {
      throw LimitExceeded("cannot keep a cache, since this process can have no more memory");
    }
  }

  void close() {
    mutex_.lock();
    for (FileAccess* access : all_) {
      access->mutex_.lock();
      access->tables_.reset();
    }
  }

  void reopen() {
    for (FileAccess* access : all_) access->mutex_.unlock();
    mutex_.unlock();
  }

  void forget() {
    reopen();
    all_.clear();
  }

  std::mutex mutex_;  // Guards the list, and is held during a fork.
  std::vector<FileAccess*> all_;
};

FileAccess::FileAccess(const PrivateFolder& folder, std::atomic<std::uint64_t>& failures,
                       Duration rest)
    : folder_(folder), file_(folder.path() / "pages-1.sqlite"), failures_(failures), rest_(rest) {
  All::get().add(this);
}

FileAccess::~FileAccess() { All::get().remove(this); }

void FileAccess::prepare_for_forks() { All::get(); }

bool FileAccess::use(const std::function<void(PageTables&)>& body) {
  const std::scoped_lock lock(mutex_);
  const Time began = LeaseClock::now();
  if (began < resting_until_) return false;
  for (bool discarded = false;; std::this_thread::sleep_for(between_tries)) {
    bool again = false;
    try {
      if (!tables_ || tables_->has_moved()) {
        folder_.secure();
        tables_.emplace(file_, folder_.is_remote(), lock_patience);
      }
      body(*tables_);
      return true;
    } catch (const SqliteError& error) {
      if (error.is_busy()) {
        again = LeaseClock::now() - began < lock_patience;
        if (!again) resting_until_ = LeaseClock::now() + rest_;
      } else if (error.is_damage() && !std::exchange(discarded, true)) {
        if (!tables_ || !tables_->has_moved()) PageTables::discard(file_);
        ++failures_;
        again = true;
      }
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): it is counted below.
    }
    tables_.reset();
    if (!again) break;
  }
  ++failures_;
  return false;
}

}  // namespace strake::disk

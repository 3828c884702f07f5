#pragma once
#include <atomic>
#include <thread>

#include "accounts/accounts.hpp"
#include "backup/new_folder.hpp"
#include "base/alarm.hpp"
#include "base/mutex.hpp"
#include "store/commit/log_driver.hpp"

namespace strake::backup {

// What is known of the histories that a new one follows.
struct Predecessors {
  std::vector<Lineage> lineages;
  std::vector<std::vector<Extent>> extents;
  // As in RestoreNote.
  std::vector<Position> in_archive;
  std::vector<Position> in_anchors;
  std::optional<Position> marked;  // Of the backup's history. It counts as in the archive.
  // Whether one of them was running, unless the operator has said which it replaces.
  std::optional<bool> were_running;
};

// A database with a new history that is being filled. It has
// no keys until finish(), so a crash leaves nothing that can be served, and a failure nothing at
// all. For one thread. Calls throw DiskError or StorageFull.
class NewDatabase final : private LogDriver::Host {
 public:
  // Throws WrongFolder unless the folder is new or empty. It takes memory for the rows of
  // `extents`.
  explicit NewDatabase(const std::filesystem::path& path, std::size_t extents = 0);
  NewDatabase(const NewDatabase&) = delete;
  NewDatabase& operator=(const NewDatabase&) = delete;
  ~NewDatabase() override { stop(); }

  void append(const ExtentRecord& record);
  void commit(std::span<const Redo> parts);
  // Asks until the store grants it.
  void await(const std::function<Admission()>& ask);
  // Forces all that has been appended.
  Forced flush();
  // For a core to take over from the calls above, all but flush().
  [[nodiscard]] Store& store() { return store_; }
  [[nodiscard]] Disk& disk() { return disk_; }
  // Where its trail begins, if it is now finished with these accounts.
  [[nodiscard]] TrailPosition first_position(const Accounts& accounts) const {
    return {store_.history(), last_commit_, accounts.revision + 1};
  }
  // Once that core has gone.
  void take_back() { last_commit_ = flush().state.commit(); }

  // The accounts already have the `changes`, which are logged only so that the trail lists them.
  void finish(const Credentials& credentials, const Predecessors& predecessors = {},
              std::span<const AccountChange> changes = {});

 private:
  Time now() override { return LeaseClock::now(); }
  void wake() override {}  // Its one thread looks for work by itself.
  void publish(Forced forced) override {
    flushing_.assume_held();  // The driver runs only in write_log() and flush().
    forced_ = std::move(forced);
  }

  void admit(std::span<const Redo> parts);
  void append_alone(AccountRecord record);
  void keep_doing(const char* name, std::function<bool()> job);
  bool write_log();
  void stop();

  NewFolder folder_;
  NewDisk disk_;
  Store store_;
  CommitNumber last_commit_ = 0;

  Mutex flushing_;  // Makes its holder the driver's one thread, and guards the next.
  Forced forced_ STRAKE_GUARDED_BY(flushing_);
  LogDriver driver_{store_, *this};
  Alarm alarm_{[] {}};
  std::atomic<bool> stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace strake::backup

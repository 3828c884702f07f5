#pragma once
#include <condition_variable>

#include "backup/new_folder.hpp"
#include "protocol/replies.hpp"
#include "runtime/store_threads.hpp"
#include "store/posix_disk.hpp"
#include "store/store.hpp"

namespace strake::backup {

// A database with a new history that is being filled, through the store's ordinary calls. It has
// no keys until finish(), so a crash leaves nothing that can be served, and a failure nothing at
// all. For one thread. Calls throw DiskError or StorageFull.
class NewDatabase {
 public:
  // Throws WrongFolder unless the folder is new or empty.
  explicit NewDatabase(const std::filesystem::path& path);
  NewDatabase(const NewDatabase&) = delete;
  NewDatabase& operator=(const NewDatabase&) = delete;
  ~NewDatabase() = default;

  void append(const ExtentRecord& record);
  void append(const std::vector<StoredEntry>& entries);
  void commit(std::span<const Redo> parts);
  // Forces all that has been appended.
  Forced flush();
  // For a core to take over from the calls above, all but flush().
  [[nodiscard]] Store& store() { return store_; }
  // Once that core has gone.
  void take_back() { last_commit_ = flush().state.commit(); }

  void finish(const protocol::Credentials& credentials);

 private:
  void admit(std::span<const Redo> parts);
  void insist(const std::function<Admission()>& attempt);
  void on_visible(Forced forced);

  NewFolder folder_;
  PosixDisk disk_;
  Store store_;
  CommitNumber last_commit_ = 0;

  std::mutex mutex_;  // Guards `forced_`.
  std::condition_variable changed_;
  Forced forced_;
  Alarm alarm_{[] {}};
  server::Signal flush_wanted_;
  std::optional<server::StoreThreads> threads_;
};

}  // namespace strake::backup

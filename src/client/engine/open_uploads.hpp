#pragma once
#include <algorithm>
#include <atomic>
#include <mutex>
#include <set>

#include <strake/ids.hpp>

#include "engine/client_lock.hpp"

namespace strake::client {

// The records of a connection's uploads that are in use, in whichever session they began. One id
// can be there twice, from two histories.
class OpenUploads {
 public:
  // Each call takes `mutex`.
  explicit OpenUploads(std::mutex& mutex) : mutex_(mutex) {}

  void add(ObjectId record) {
    const ClientLock lock(mutex_);
    records_.insert(record);
  }
  void remove(ObjectId record) {
    const ClientLock lock(mutex_);
    records_.extract(record);
  }
  [[nodiscard]] bool contains(ObjectId record) {
    const ClientLock lock(mutex_);
    return records_.contains(record);
  }
  // Call it as an upload begins. A sweep reads every record, so while many are open, several
  // uploads share one.
  [[nodiscard]] bool take_turn_to_sweep() {
    const ClientLock lock(mutex_);
    if (++unswept_ * records_per_upload < records_.size()) return false;
    unswept_ = 0;
    return true;
  }

  // Uploads are numbered from 1 as they are made.
  [[nodiscard]] std::uint64_t take_number() { return ++made_; }
  [[nodiscard]] std::uint64_t made() const { return made_; }
  // It has been found discarded.
  void note_lost(std::uint64_t number) {
    const ClientLock lock(mutex_);
    newest_lost_ = std::max(newest_lost_, number);
  }
  [[nodiscard]] bool lost_one_after(std::uint64_t number) {
    const ClientLock lock(mutex_);
    return newest_lost_ > number;
  }

 private:
  static constexpr std::size_t records_per_upload = 16;

  std::mutex& mutex_;
  std::multiset<ObjectId> records_ STRAKE_GUARDED_BY(client_mutex);
  // Uploads that have begun since the last sweep.
  std::size_t unswept_ STRAKE_GUARDED_BY(client_mutex) = 0;
  std::atomic<std::uint64_t> made_ = 0;
  std::uint64_t newest_lost_ STRAKE_GUARDED_BY(client_mutex) = 0;
};

}  // namespace strake::client

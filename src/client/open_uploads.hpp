#pragma once
#include <mutex>
#include <set>

#include <strake/ids.hpp>

namespace strake::client {

// The records of a connection's uploads that are in use, in whichever session they began. One id
// can be there twice, from two histories.
class OpenUploads {
 public:
  // Each call takes `mutex`.
  explicit OpenUploads(std::mutex& mutex) : mutex_(mutex) {}

  void add(ObjectId record) {
    const std::scoped_lock lock(mutex_);
    records_.insert(record);
  }
  void remove(ObjectId record) {
    const std::scoped_lock lock(mutex_);
    records_.extract(record);
  }
  [[nodiscard]] bool contains(ObjectId record) {
    const std::scoped_lock lock(mutex_);
    return records_.contains(record);
  }

 private:
  std::mutex& mutex_;
  std::multiset<ObjectId> records_;
};

}  // namespace strake::client

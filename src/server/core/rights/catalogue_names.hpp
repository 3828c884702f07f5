#pragma once
#include <map>
#include <string>

#include "base/containers.hpp"
#include "base/mutex.hpp"
#include "model/grants.hpp"
#include "store/store.hpp"

namespace strake::core {

// The names of files and indexes, for messages. They are keys of the catalogue's trees, which only
// clients otherwise read. An id is never given twice, so a name that was once seen is kept.
// Thread-safe.
class CatalogueNames {
 public:
  explicit CatalogueNames(Store& store) : store_(store) {}

  // Such as `the file "hull"`. It never waits for the disk, and gives the number instead of a name
  // that is not in memory.
  [[nodiscard]] std::string describe(Resource resource);
  // Reads from the disk, if describe() has lacked a page or, when `eager`, if it never has.
  void read_ahead(bool eager);

 private:
  struct Walk;

  [[nodiscard]] std::optional<std::string> find(Resource resource) const;
  void learn(bool from_disk);

  Store& store_;
  mutable Mutex mutex_;
  std::map<Resource, std::string> names_
      STRAKE_GUARDED_BY(mutex_);  // An index's is by its IndexId.
  HashMap<PageId, std::uint64_t> drawn_ids_ STRAKE_GUARDED_BY(mutex_);   // Of indexes, by root.
  HashMap<PageId, CommitNumber> leaves_seen_ STRAKE_GUARDED_BY(mutex_);  // With their versions.
  std::atomic<bool> lacking_ = false;
  std::atomic<bool> has_read_ = false;
};

}  // namespace strake::core

#pragma once
#include <array>
#include <atomic>
#include <vector>

#include "base/mutex.hpp"
#include "store/pages/chain.hpp"
#include "store/pages/page_table.hpp"

namespace strake::storage {

// Changes that count as indexed, but have yet to join their chains because their shard of the page
// index was busy. Its holder may be a cleaner that has lost its CPU, and every commit waits for the
// indexer. So the indexer leaves them here, and whoever next needs the shard appends them first.
// Thread-safe, but one thread at a time adds.
class DeferredChanges {
 public:
  static constexpr std::size_t shards = 64;

  struct Entry {
    PageId page = 0;
    CommitNumber commit = 0;
    Change change;
    std::size_t growth = 0;
  };

  [[nodiscard]] static std::size_t shard_of(PageId page) { return extent_of(page) % shards; }
  // A bit for each shard that has any.
  [[nodiscard]] std::uint64_t shards_behind() const { return behind_.load(); }
  [[nodiscard]] bool is_behind(std::size_t shard) const {
    return (behind_.load() >> shard & 1) != 0;
  }
  [[nodiscard]] bool has(PageId page) const { return is_behind(shard_of(page)) && search(page); }
  // The page's head, as it will be once its changes have been appended.
  [[nodiscard]] PageTable::Head head(PageId page, const PageTable& table) const {
    return is_behind(shard_of(page)) ? head_with_changes(page, table) : table.head(page);
  }

  // Fails, and leaves the entry as it is, if the shard has too many.
  [[nodiscard]] bool add(Entry& entry);
  [[nodiscard]] std::optional<Entry> first(std::size_t shard) const;
  // Once it has been appended, perhaps by another thread, which may also have removed it.
  void remove(PageId page, CommitNumber commit);

 private:
  [[nodiscard]] bool search(PageId page) const;
  [[nodiscard]] PageTable::Head head_with_changes(PageId page, const PageTable& table) const;

  alignas(64) std::atomic<std::uint64_t> behind_ = 0;
  alignas(64) mutable Mutex mutex_;
  std::array<std::vector<Entry>, shards> entries_ STRAKE_GUARDED_BY(mutex_);  // Oldest first.
};

}  // namespace strake::storage

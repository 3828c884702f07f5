#pragma once
#include <forward_list>

#include "store/store.hpp"

namespace strake::serving {

// The pages of one state, for one reply. What it gives stays valid for as long as it lives.
class PageSource {
 public:
  PageSource(Store& store, const Snapshot& state, bool bulk, bool may_wait)
      : store_(store), state_(state), bulk_(bulk), may_wait_(may_wait) {}

  [[nodiscard]] bool may_wait() const { return may_wait_; }

  // Null if it is only on the disk. What is in memory is never a remnant.
  [[nodiscard]] const Page* find(PageId page);
  // Only if it may wait. Throws an Error if one cannot be read.
  [[nodiscard]] std::vector<const Page*> read(std::span<const PageId> pages);

  // These two need no page. What they say holds only if require_unexpired() passes afterwards.
  [[nodiscard]] CommitNumber version(PageId page) const { return store_.version(page, state_); }
  [[nodiscard]] ObjectSet changed_since(PageId page, CommitNumber since) const;
  // Throws SnapshotExpired.
  void require_unexpired() const;

 private:
  Store& store_;
  const Snapshot& state_;
  const bool bulk_;
  const bool may_wait_;
  std::forward_list<Page> kept_;
};

}  // namespace strake::serving

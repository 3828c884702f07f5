#pragma once
#include <optional>

#include "base/containers.hpp"
#include "model/redo.hpp"

namespace strake::core {

// Which objects have lately been written as large ones. An add cannot reach a large object's bytes,
// so its client names a state in which the object was small, and this tells if it may not be now.
class RecentStubs {
 public:
  // Nothing is known of the commits up to `start`.
  explicit RecentStubs(CommitNumber start) : forgotten_(start), older_through_(start) {}

  // Takes commits in order.
  void note(const PageRedo& redo, CommitNumber commit);
  // An object that `redo` adds to, and that may have become large after `small_at`.
  [[nodiscard]] std::optional<ObjectId> obstacle(const PageRedo& redo, CommitNumber small_at) const;

 private:
  static constexpr std::size_t generation = 65536;

  // The last commit that put a stub there. `older_` goes when `newer_` is full.
  HashMap<ObjectId, CommitNumber> newer_;
  HashMap<ObjectId, CommitNumber> older_;
  CommitNumber forgotten_;
  CommitNumber older_through_;
};

}  // namespace strake::core

#pragma once
#include "api/attempt.hpp"

namespace strake::api {

// Anchors a view that has read nothing, and returns the revision's id. Throws NotFound, and Misuse
// or LimitExceeded for its name.
std::uint32_t join(client::Work& view, const Revision& revision);

// Streams the objects that differ between two views, by ascending id. `from` has been anchored.
class DifferenceStream {
 public:
  DifferenceStream(client::Work& from, client::Work& to, std::optional<FileId> file,
                   PageId first = 0)
      : from_(from), to_(to), file_(file), next_(first) {}

  // Empty at the end.
  [[nodiscard]] std::vector<Difference> next_batch();
  // As in protocol::Differences, of all the batches so far.
  [[nodiscard]] std::uint64_t small_bytes() const { return small_bytes_; }

 private:
  client::Work& from_;
  client::Work& to_;
  std::optional<FileId> file_;
  std::optional<PageId> next_;
  std::uint64_t small_bytes_ = 0;
};

}  // namespace strake::api

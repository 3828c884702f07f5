#pragma once
#include "store/replica/page_version.hpp"
#include "store/replica/parts.hpp"

namespace strake::storage {

// Replaces a member's damaged pages with other members' copies. Whoever reads such a page waits for
// that, and sees the damage only if no copy can be had. Thread-safe.
class PageRescue {
 public:
  explicit PageRescue(const ReplicaParts& parts);

  // `on_wanted` is called on a reader's thread, when that begins to wait. Null ends all waits.
  void listen(std::function<void()> on_wanted);
  // What readers wait for, and then some of the other damaged pages, in turn. No I/O.
  [[nodiscard]] std::vector<PageVersion> wanted(std::size_t most, bool only_awaited);
  // Whether the page has anything, and could be read without the disk.
  [[nodiscard]] bool is_cached(PageId page) const;

  // These two wait for the disk. The second stores the copy if it is whole, and ends the wait for
  // it.
  [[nodiscard]] PageCopy read(const PageVersion& version) const;
  void take(const PageCopy& copy);

 private:
  using Answer = std::shared_ptr<std::optional<PageCopy>>;

  [[nodiscard]] PageCopy await(const PageVersion& version);

  const ReplicaParts& parts_;
  std::mutex mutex_;  // Guards the rest, and the answers.
  std::function<void()> on_wanted_;
  std::map<PageVersion, Answer> awaited_;
  PageId last_listed_ = 0;
};

}  // namespace strake::storage

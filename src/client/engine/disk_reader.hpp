#pragma once
#include "engine/disk_cache.hpp"
#include "engine/holdings.hpp"
#include "engine/participant.hpp"

namespace strake::client {

// One transaction's use of the cache on disk. It brings stored pages into the PageCache, where the
// usual rules decide whether they may be read, or only serve as the bases of a fetch. Whenever the
// transaction must wait for the server anyway, it also asks ahead:
//
//   a survey    names the stored pages nearby, and learns the version of each
//   a refresh   fetches what has changed in those that a survey found out of date
//
// Nobody waits for a survey. Calls need the client's mutex, and let go of it while they wait for
// the disk. They throw if the transaction has failed meanwhile.
class DiskReader {
 public:
  using Lock = Participant::Lock;

  DiskReader(Participant& participant, PageCache& memory, const Pace& pace)
      : participant_(participant),
        footprint_(participant.footprint()),
        memory_(memory),
        disk_(*memory.disk()),
        pace_(pace) {}

  // Says whether the PageCache now has more of any of them.
  bool restore(Lock& lock, std::span<const PageId> pages, bool bulk);
  bool restore(Lock& lock, std::span<const ObjectId> objects);
  // Call just before sending these. Says whether an object that they name has come from disk.
  [[nodiscard]] bool prepare(Lock& lock, std::span<const protocol::PageRequest> requests);
  // For a fetch of which that was so. What it would reach for is likely to be on disk too.
  void trim_fetch(protocol::Fetch& fetch) const;
  // For a stream, which a snapshot or a lock covers. Takes out of `requests` the pages that need no
  // message, and gives them in their places, with gaps for the rest.
  [[nodiscard]] std::vector<std::optional<protocol::PageReply>> take_whole(
      Lock& lock, std::vector<protocol::PageRequest>& requests);
  // As find_frontier(), but with what is on disk as well.
  [[nodiscard]] Frontier frontier(Lock& lock, std::span<const ObjectId> ids, std::uint32_t depth,
                                  std::size_t bytes, PageId page_limit);

 private:
  [[nodiscard]] bool await_refreshes(Lock& lock, std::span<const PageId> pages);
  [[nodiscard]] std::vector<StoredPage> load(Lock& lock, std::span<const PageId> pages);
  void ask_ahead(Lock& lock, std::span<const protocol::PageRequest> requests, bool bulk);
  void survey(PageId around, bool to_retain);
  void refresh(std::span<const PageId> pages);

  Participant& participant_;
  Footprint& footprint_;
  PageCache& memory_;
  DiskCache& disk_;
  const Pace& pace_;
  HashSet<PageId> absent_;  // From the store, when it last looked.
  HashMap<PageId, std::shared_ptr<Call>> refreshing_;
};

}  // namespace strake::client

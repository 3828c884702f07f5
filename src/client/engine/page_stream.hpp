#pragma once
#include <deque>

#include "engine/reader.hpp"
#include "engine/scan_window.hpp"

namespace strake::client {

// Fetches whole committed pages in order, and reads ahead. It locks nothing, so an update must hold
// a lock that covers them. Only pages that the cache lacks or has outdated are sent, and it keeps
// them there only while that pushes nothing out.
class PageStream {
 public:
  PageStream(Participant& participant, Reader& reader)
      : participant_(participant), reader_(reader) {}

  // Adds to its end. `page_bytes` is about what each holds.
  void push(PageRun pages, std::size_t page_bytes);
  // The next few pages, or none at the end.
  [[nodiscard]] std::vector<protocol::PageReply> next();

 private:
  struct Stretch {
    PageRun pages;
    std::size_t page_bytes = 0;
  };
  struct Batch {
    std::vector<protocol::PageRequest> pages;
    std::shared_ptr<Call> call;  // Unless there are no such pages.
    // If there is a cache on disk: what it gave, with a gap for each of `pages`.
    std::vector<std::optional<protocol::PageReply>> stored;
  };

  void read_ahead(Participant::Lock& lock);
  [[nodiscard]] std::vector<protocol::PageReply> await(Participant::Lock& lock, Batch& batch);
  void ask_for(Batch& batch);
  [[nodiscard]] std::vector<protocol::PageRequest> take_batch();

  Participant& participant_;
  Reader& reader_;
  std::deque<Stretch> unasked_;
  std::deque<Batch> asked_;
  ScanWindow window_;
};

}  // namespace strake::client

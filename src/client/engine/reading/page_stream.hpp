#pragma once
#include <deque>

#include "engine/prefetch/scan_window.hpp"
#include "engine/reading/reader.hpp"

namespace strake::client {

// Fetches whole committed pages in order, and reads ahead. It locks nothing, so an update must hold
// a lock that covers them. Only pages that the cache lacks or has outdated are sent, and it keeps
// them there only while that pushes nothing out.
class PageStream {
 public:
  PageStream(Participant& participant, Reader& reader)
      : participant_(participant), reader_(reader) {}

  // For a tool that reads each page once. Nothing is kept in the cache. With `since`, a page that
  // has not changed after that commit covers nothing.
  void read_once(std::optional<CommitNumber> since) {
    keeps_ = false;
    since_ = since;
  }
  void allow_queueing(Duration span) { window_.allow_queueing(span); }

  // Adds to its end. `page_bytes` is about what each holds.
  void push(PageRun pages, std::size_t page_bytes);
  // The next few pages, or none at the end. If it throws an Error, it has not moved.
  [[nodiscard]] std::vector<protocol::PageReply> next();

 private:
  struct Stretch {
    PageRun pages;
    std::size_t page_bytes = 0;
  };
  struct Batch {
    std::vector<protocol::PageRequest> pages;
    std::shared_ptr<Call> call;
  };

  void read_ahead() STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] std::vector<protocol::PageReply> await(Participant::Lock& lock, Batch& batch)
      STRAKE_REQUIRES(client_mutex);
  void ask_for(Batch& batch) STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] std::vector<protocol::PageRequest> take_batch();

  Participant& participant_;
  Reader& reader_;
  std::deque<Stretch> unasked_;
  std::deque<Batch> asked_;
  ScanWindow window_;
  std::size_t last_page_bytes_ = 0;  // The mean of the last batch. The next may be like it.
  bool keeps_ = true;
  std::optional<CommitNumber> since_;
};

}  // namespace strake::client

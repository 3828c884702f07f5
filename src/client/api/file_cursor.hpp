#pragma once
#include <strake/scan.hpp>

#include "engine/page_scan.hpp"

namespace strake::api {

// Streams the users' objects in a file, holding one page and at most one large object. It visits
// those that existed when it began and still do when it reaches them, with their bytes then.
class FileCursor {
 public:
  FileCursor(client::Work& work, FileId file)
      : work_(&work), began_(work.baseline()), pages_(work, file) {}

  // Null at the end. The entry lasts until the next call.
  [[nodiscard]] const Entry* next();

 private:
  client::Work* work_;
  client::Baseline began_;
  client::PageScan pages_;
  client::PageScan::Step step_{};
  std::size_t index_ = 0;
  Buffer copy_;  // Of an object that is large, or has changed.
  Entry entry_;
};

}  // namespace strake::api

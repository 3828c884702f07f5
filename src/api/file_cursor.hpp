#pragma once
#include <strake/scan.hpp>

#include "client/page_scan.hpp"

namespace strake::api {

// Streams the users' objects in a file, holding one page and at most one large object.
class FileCursor {
 public:
  FileCursor(client::Work& work, FileId file, bool updating)
      : work_(&work), updating_(updating), pages_(work, file) {}

  // Null at the end. The entry lasts until the next call.
  [[nodiscard]] const Entry* next();

 private:
  [[nodiscard]] bool resolve_stub();

  client::Work* work_;
  bool updating_;
  client::PageScan pages_;
  client::PageScan::Step step_{};
  std::size_t index_ = 0;
  Buffer large_;
  Entry entry_;
};

}  // namespace strake::api

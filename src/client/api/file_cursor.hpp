#pragma once
#include <strake/scan.hpp>

#include "api/chunk_stream.hpp"

namespace strake::api {

// Streams the users' objects in a file from some id on, holding a few pages and at most one large
// object. It visits those that existed when it began and still do when it reaches them, with their
// bytes then.
class FileCursor {
 public:
  FileCursor(client::Work& work, FileId file, ObjectId after, bool updating);
  FileCursor(const FileCursor&) = delete;
  FileCursor& operator=(const FileCursor&) = delete;

  // Null at the end. The entry lasts until the next call.
  [[nodiscard]] const Entry* next();

 private:
  [[nodiscard]] bool look_closer();
  [[nodiscard]] Buffer read_large(const Object& stub);

  client::Work* work_;
  ObjectId after_;
  bool updating_;
  client::PageScan pages_;
  ChunkStream chunks_{*work_};
  client::PageScan::Step step_{};
  std::size_t index_ = 0;
  Buffer large_;
  Entry entry_;
};

}  // namespace strake::api

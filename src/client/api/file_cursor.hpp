#pragma once
#include <strake/scan.hpp>

#include "api/chunk_stream.hpp"

namespace strake::api {

// Streams the users' objects in a file from some id on, holding a few pages and at most one large
// object. It visits those that existed when it began and still do when it reaches them, with their
// bytes then.
class FileCursor {
 public:
  FileCursor(client::Work& work, FileId file, ObjectId after);
  FileCursor(const FileCursor&) = delete;
  FileCursor& operator=(const FileCursor&) = delete;

  // Null at the end. The entry lasts until the next call. If it throws an Error, it has not moved.
  [[nodiscard]] const Entry* next();

 private:
  // Fills `entry_`, unless the scan leaves the object out.
  [[nodiscard]] bool load(const Object& listed);
  [[nodiscard]] Buffer read_large(const Object& stub);

  client::Work* work_;
  ObjectId after_;
  client::Baseline began_;
  client::PageScan pages_;
  ChunkStream chunks_{*work_};
  client::PageScan::Step step_{};
  std::size_t index_ = 0;
  Buffer copy_;  // Of an object that is large, or has changed.
  Entry entry_;
};

}  // namespace strake::api

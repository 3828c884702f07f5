#pragma once
#include "archive/mark.hpp"
#include "base/time.hpp"
#include "net/errand.hpp"

namespace strake::server {

// Keeps the mark in a history's folder up to date, on a thread of its own. It outlasts failures.
// Thread-safe.
class ArchiveMarker {
 public:
  explicit ArchiveMarker(std::filesystem::path folder);
  ArchiveMarker(const ArchiveMarker&) = delete;
  ArchiveMarker& operator=(const ArchiveMarker&) = delete;
  ~ArchiveMarker();

  // Waits up to `patience` for that to be durable, or to fail.
  void raise(ArchiveMark to, Duration patience);

 private:
  class Rounds;

  std::shared_ptr<Rounds> rounds_;
  net::Errand<> errand_;
};

}  // namespace strake::server

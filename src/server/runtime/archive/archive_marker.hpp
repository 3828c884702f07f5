#pragma once
#include "archive/mark.hpp"
#include "base/time.hpp"
#include "net/errand.hpp"

namespace strake::server {

// Keeps the mark in a history's folder up to date, on a thread of its own. It outlasts failures.
// Thread-safe.
class ArchiveMarker {
 public:
  // Has the other members of a cluster raise the mark too, and does not wait. The result is ready
  // once each has tried.
  using Helpers = std::function<std::future<void>(const ArchiveMark&)>;

  explicit ArchiveMarker(std::filesystem::path folder, Helpers helpers = nullptr);
  ArchiveMarker(const ArchiveMarker&) = delete;
  ArchiveMarker& operator=(const ArchiveMarker&) = delete;
  ~ArchiveMarker();

  // For a mark that only keeps an earlier one up to date. It does not wait.
  void raise(ArchiveMark to);
  // Asks the helpers too. Waits up to `patience` for the mark to be durable, or for all to fail.
  void raise_now(ArchiveMark to, Duration patience);
  // What it should have written, while its disk fails or hangs.
  [[nodiscard]] std::optional<ArchiveMark> overdue() const;

 private:
  class Rounds;

  const Helpers helpers_;
  std::shared_ptr<Rounds> rounds_;
  net::Errand<> errand_;
};

}  // namespace strake::server

#pragma once
#include <future>
#include <thread>

#include "folder/folder.hpp"
#include "store/replica/log_outline.hpp"

namespace strake::server {

// Says what the archive has that this member's log lacks, if anything. It is the folder's archive
// unless one is `named`. What cannot be read proves nothing.
[[nodiscard]] std::optional<std::string> lack_shown_by_archive(
    const std::optional<std::filesystem::path>& named, const Folder& folder, std::uint64_t history,
    LogOutline log);

// Asks that on a thread of its own, which is left behind if the archive hangs.
class ArchiveLookout {
 public:
  ArchiveLookout() = default;
  ArchiveLookout(const ArchiveLookout&) = delete;
  ArchiveLookout& operator=(const ArchiveLookout&) = delete;
  ~ArchiveLookout();

  [[nodiscard]] bool is_due(Time now) const;
  void begin(const std::optional<std::filesystem::path>& named, const Folder& folder,
             std::uint64_t history, LogOutline log, Time now);
  // Once, when a look has ended: whether the log lacks something.
  [[nodiscard]] std::optional<bool> take_verdict();
  // The log may have changed, so no earlier look counts.
  void forget();
  // Whether a verdict is still worth waiting for.
  [[nodiscard]] bool is_awaited(Time now) const;

 private:
  std::future<bool> verdict_;
  std::jthread thread_;
  Time began_ = Time::min();
  bool counts_ = false;
  bool has_judged_ = false;
};

}  // namespace strake::server

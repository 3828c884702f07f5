#pragma once
#include <thread>

#include "archive/succession.hpp"
#include "archive/timeline.hpp"
#include "base/alarm.hpp"
#include "folder/folder.hpp"
#include "runtime/archive/archive_choice.hpp"

namespace strake::server {

// Throws Halted, with the ways out.
[[noreturn]] void refuse_old_disk(const std::filesystem::path& database,
                                  const std::filesystem::path& archive,
                                  const ForeignArchive& proof);
// Likewise, and marks the folder.
[[noreturn]] void refuse_superseded(const Folder& folder, const Superseded& proof);

// For the life of a server or member, attends its history in the archive, so that no other takes
// that over. Sounds the alarm if the history may not have the archive. An archive that hangs
// delays its beginning and its end only for a moment.
class ArchiveWatch {
 public:
  // It reads the `accounts` if need be.
  ArchiveWatch(std::shared_ptr<const ArchiveChoice> choice, const Folder& folder,
               std::uint64_t history, Alarm& alarm,
               const std::optional<Accounts>& accounts = std::nullopt);
  ArchiveWatch(const ArchiveWatch&) = delete;
  ArchiveWatch& operator=(const ArchiveWatch&) = delete;
  ~ArchiveWatch();

 private:
  class Rounds;

  std::shared_ptr<Rounds> rounds_;
  std::jthread thread_;
};

}  // namespace strake::server

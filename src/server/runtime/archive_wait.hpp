#pragma once
#include "net/errand.hpp"
#include "runtime/archive/archive_reading.hpp"

namespace strake::server {

// Why a single server has let go of its store. It opens that again unless it is stopped.
enum class Ending : std::uint8_t { stopped, awaits_archive, archive_changed };

// Keeps a single server from serving until it has read where its archive ends, or an operator has
// skipped or changed that archive.
class ArchiveWait {
 public:
  explicit ArchiveWait(net::Address metrics);

  // Gives the archive a moment, and says whether to serve. A new history has then taken it over.
  // Throws Halted if it shows the folder to be old, CopiedFolder if it is another history's, and
  // WrongFolder if it is another archive.
  [[nodiscard]] bool is_over(const ArchivePlace& place, const Folder& folder, const Store& store);
  // If not, call this once the folder is free for commands. Meanwhile the log and health say why
  // it waits.
  [[nodiscard]] Ending sit_out();

 private:
  void begin_reading();

  const net::Address metrics_;
  Duration patience_;
  ArchivePlace place_;
  std::optional<FolderOutline> outline_;
  std::optional<net::Errand<std::optional<std::string>>> reading_;  // Gives what hinders it.
  Time began_;
};

}  // namespace strake::server

#pragma once
#include "folder/folder.hpp"
#include "runtime/serve.hpp"

namespace strake::server {

// Keeps a single server whose folder has an archive from serving until it has read where that ends,
// whether or not its options name it, or until an operator removes the folder's link.
class ArchiveWait {
 public:
  explicit ArchiveWait(const ServeOptions& options);
  ArchiveWait(const ArchiveWait&) = delete;
  ArchiveWait& operator=(const ArchiveWait&) = delete;
  ~ArchiveWait();

  // Gives the archive a moment, and says whether to serve. A new history has then taken it over.
  // Throws Halted if it shows the folder to be old, and CopiedFolder if it is another's.
  [[nodiscard]] bool is_over(const Folder& folder, const Store& store);
  // If not, call this once the folder is free for commands. Meanwhile the log and health say why
  // it waits. Says whether to start again, as it may be told to stop.
  [[nodiscard]] bool sit_out();

 private:
  class Attempt;

  const ServeOptions& options_;
  std::unique_ptr<Attempt> attempt_;
  Duration patience_;
};

// For a command that makes a member of a folder: throws Halted if its archive shows it to be old.
// Returns why it cannot judge.
[[nodiscard]] std::optional<std::string> require_no_proof_in_archive(const Folder& folder,
                                                                     const Store& store);

}  // namespace strake::server

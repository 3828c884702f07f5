#pragma once
#include <chrono>

#include "folder/record_file.hpp"
#include "protocol/replies.hpp"
#include "store/store.hpp"

// A backup is a folder of record files: the pages of one committed state, and a manifest. That is
// written last, and vouches for every other file.
namespace strake::backup {

using WallTime = std::chrono::system_clock::time_point;

struct PageRecord {
  PageId page = 0;
  Page image;
};

struct Manifest {
  // Format 1 has no epoch, and its time is that of the machine which took the backup.
  protocol::Inventory inventory;
  std::vector<RecordPoint> page_files;  // Where each one ends.
};

inline constexpr const char* manifest_name = "manifest";
inline constexpr FileKind manifest_kind = {'S', 'T', 'R', 'A', 'K', 'M', 'A', 'N'};
inline constexpr FileKind pages_kind = {'S', 'T', 'R', 'A', 'K', 'P', 'G', 'S'};

[[nodiscard]] std::string page_file_name(std::size_t number);
// Whether the folder holds any file of a backup.
[[nodiscard]] bool looks_like_backup(const std::filesystem::path& folder);

// Durably, which completes the backup. Throws DiskError.
void write_manifest(const std::filesystem::path& folder, const Manifest& manifest);

// Checks all that it reads. Throws Corrupt, naming the file and the place, or DiskError.
class BackupReader {
 public:
  // Throws WrongFolder if there is no trace of a backup.
  explicit BackupReader(std::filesystem::path folder);

  [[nodiscard]] const Manifest& manifest() const { return manifest_; }
  // Gives each page that is not empty, in ascending order. If there are revisions, those are the
  // oldest one's pages. Each revision's are followed by `revisions_page`, with the records up to
  // its own, and then by the pages that differ in the next state. So a page's last image is its
  // newest.
  void read_pages(const std::function<void(const PageRecord&)>& each,
                  const OnProgress& progress) const;

 private:
  std::filesystem::path folder_;
  Manifest manifest_;
};

}  // namespace strake::backup

#include "folder/archive_survey.hpp"

#include <algorithm>
#include <ranges>

namespace strake {
namespace {

// Commits wait while it reads, and an archive of format 1 has no links at all.
constexpr std::uint64_t most_unlinked_bytes = std::uint64_t{512} << 20;

}  // namespace

std::optional<CommitNumber> ArchiveSurvey::last_gap(CommitNumber from, CommitNumber newest) {
  headers_.erase(headers_.begin(), headers_.upper_bound(from));
  const std::vector<CommitNumber> files = archived_files(folder_);
  CommitNumber later = newest;
  std::uint64_t unlinked_bytes = 0;
  for (const CommitNumber earlier : std::views::reverse(files)) {
    if (earlier >= later) continue;
    if (later <= from || !joins(earlier, later, unlinked_bytes)) break;
    later = earlier;
  }
  return later > from ? std::optional(later) : std::nullopt;
}

bool ArchiveSurvey::joins(CommitNumber earlier, CommitNumber later, std::uint64_t& unlinked_bytes) {
  if (!headers_.contains(later)) {
    const ArchiveFileReader reader(folder_, history_, later);
    headers_[later] = reader.header().value_or(ArchiveHeader{{later}});
  }
  const ArchiveHeader& header = headers_[later];
  const std::uint64_t size = PrivateFile(folder_, archive_file_name(earlier), O_RDONLY).size();
  if (header.previous && header.previous->after == earlier && header.previous->size == size) {
    return true;
  }

  // It has format 1, is from another folder, or is followed by a gap. Only reading it can tell.
  if (unlinked_bytes >= most_unlinked_bytes) {
    throw Error("it has more files from an earlier release or another folder than a server checks");
  }
  unlinked_bytes += size;
  const std::array key{earlier, size, later};
  if (!joints_.contains(key)) {
    ArchiveFileReader reader(folder_, history_, earlier);
    try {
      while (reader.through().number < later && reader.next()) {
      }
    } catch (const Damage&) {  // NOLINT(bugprone-empty-catch): a restore stops there too.
    }
    joints_[key] = reader.through().number == later && !reader.through().contradicts(header.after);
  }
  return joints_[key];
}

}  // namespace strake

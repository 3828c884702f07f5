#include "folder/archive_survey.hpp"

#include <algorithm>
#include <ranges>

namespace strake {

std::optional<CommitNumber> ArchiveSurvey::last_gap(CommitNumber from, CommitNumber newest) {
  headers_.erase(headers_.begin(), headers_.upper_bound(from));
  const std::vector<CommitNumber> files = archived_files(folder_);
  CommitNumber later = newest;
  for (const CommitNumber earlier : std::views::reverse(files)) {
    if (earlier >= later) continue;
    if (later <= from || !joins(earlier, later)) break;
    later = earlier;
  }
  return later > from ? std::optional(later) : std::nullopt;
}

bool ArchiveSurvey::joins(CommitNumber earlier, CommitNumber later) {
  if (!headers_.contains(later)) {
    const ArchiveFileReader reader(folder_, history_, later);
    headers_[later] = reader.header().value_or(ArchiveHeader{{later}});
  }
  const ArchiveHeader& header = headers_[later];
  const std::uint64_t size = PrivateFile(folder_, archive_file_name(earlier), O_RDONLY).size();
  if (header.previous && header.previous->after == earlier && header.previous->size == size) {
    return true;
  }

  // It was written to another folder, or something is missing. Only reading it can tell.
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

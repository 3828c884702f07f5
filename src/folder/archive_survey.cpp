#include "folder/archive_survey.hpp"

#include <algorithm>
#include <ranges>

#include <fmt/core.h>

namespace strake {
namespace {

// Commits wait while it reads, and an archive of format 1 has no links at all.
constexpr std::uint64_t most_unlinked_bytes = std::uint64_t{512} << 20;
// So a read that fails is not repeated for this many times as long as it took.
constexpr int rest_after_failure = 100;

}  // namespace

std::optional<CommitNumber> ArchiveSurvey::last_gap(CommitNumber from, CommitNumber newest) {
  headers_.erase(headers_.begin(), headers_.upper_bound(from));
  const std::vector<CommitNumber> files = archived_files(folder_);
  if (!files.empty() && files.back() > newest) {
    throw Error(fmt::format("{} is not this database's, and must be moved away",
                            (folder_.path() / archive_file_name(files.back())).string()));
  }
  // A file's name settles it with no read, except where it is later than the file's start.
  const auto reaches = [&](CommitNumber file) {
    return file <= from || header(file).after.number <= from;
  };
  CommitNumber later = newest;
  std::uint64_t unlinked_bytes = 0;
  for (const CommitNumber earlier : std::views::reverse(files)) {
    if (earlier >= later) continue;
    if (reaches(later) || !joins(earlier, later, unlinked_bytes)) break;
    later = earlier;
  }
  return reaches(later) ? std::nullopt : std::optional(header(later).after.number);
}

void ArchiveSurvey::read_sparingly(CommitNumber file, const std::function<void()>& read) {
  const Time began = LeaseClock::now();
  if (const auto last = failures_.find(file); last != failures_.end()) {
    if (began < last->second.retry) throw DiskError(last->second.message);
    failures_.erase(last);
  }
  try {
    read();
  } catch (const DiskError& error) {
    const Time now = LeaseClock::now();
    failures_[file] = {error.what(), now + (now - began) * rest_after_failure};
    throw;
  }
}

const ArchiveHeader& ArchiveSurvey::header(CommitNumber file) {
  if (!headers_.contains(file)) {
    read_sparingly(file, [&] {
      const ArchiveFileReader reader(folder_, history_, file);
      headers_[file] = reader.header().value_or(ArchiveHeader{{file}});
    });
  }
  return headers_[file];
}

bool ArchiveSurvey::joins(CommitNumber earlier, CommitNumber later, std::uint64_t& unlinked_bytes) {
  const CommitId start = header(later).after;
  const auto previous = header(later).previous;
  const std::uint64_t size = PrivateFile(folder_, archive_file_name(earlier), O_RDONLY).size();
  if (previous && previous->after == earlier && previous->size == size) return true;

  // It has format 1, is from another folder, or is followed by a gap. Only reading it can tell.
  if (unlinked_bytes >= most_unlinked_bytes) {
    throw Error("it has more files from an earlier release or another folder than a server checks");
  }
  unlinked_bytes += size;
  const std::array key{earlier, size, later};
  if (joints_.contains(key)) return joints_[key];
  read_sparingly(earlier, [&] {
    ArchiveFileReader reader(folder_, history_, earlier);
    try {
      while (reader.through().number < start.number && reader.next()) {
      }
    } catch (const Damage&) {  // NOLINT(bugprone-empty-catch): a restore stops there too.
    }
    joints_[key] = reader.through().number >= start.number && !reader.through().contradicts(start);
  });
  return joints_[key];
}

}  // namespace strake

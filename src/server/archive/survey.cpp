#include "archive/survey.hpp"

#include <algorithm>
#include <ranges>

#include <fmt/core.h>

namespace strake {
namespace {

// A start waits while it reads, and an archive of format 1 has no links at all.
constexpr std::uint64_t most_unlinked_bytes = std::uint64_t{512} << 20;
// A read that fails may hold up the whole disk, so it rests for this many times as long as it took.
constexpr int rest_after_failure = 5;

}  // namespace

std::optional<CommitNumber> ArchiveSurvey::last_gap(
    CommitNumber from, CommitNumber newest, const std::function<CommitNumber()>& newest_by_now) {
  headers_.erase(headers_.begin(), headers_.upper_bound(from));
  const std::vector<CommitNumber> files = archived_files(folder_);
  std::erase_if(forced_,
                [&](CommitNumber file) { return !std::ranges::binary_search(files, file); });
  if (!files.empty() && files.back() > newest && files.back() > newest_by_now()) {
    throw Error(fmt::format("{} is not this database's, and must be moved away",
                            (folder_.path() / archive_file_name(files.back())).string()));
  }
  // A file's name settles it with no read, except where it is later than the file's start.
  const auto reaches = [&](CommitNumber file) {
    return file <= from || header(file).after.number <= from;
  };
  forced_.insert(newest);  // Its writer sees to that.
  unread_.clear();
  CommitNumber later = newest;
  std::uint64_t unlinked_bytes = 0;
  for (const CommitNumber earlier : std::views::reverse(files)) {
    if (earlier >= later) continue;
    if (reaches(later)) break;
    if (!goes_on_()) throw Interrupted();
    if (!joins(earlier, later, unlinked_bytes)) break;
    force_once(earlier);
    later = earlier;
  }
  return reaches(later) ? std::nullopt : std::optional(header(later).after.number);
}

void ArchiveSurvey::force_all() {
  for (const CommitNumber file : archived_files(folder_)) force_once(file);
}

// Whoever has just copied the file here, or put it back, may have left it in the cache.
void ArchiveSurvey::force_once(CommitNumber file) {
  if (forced_.contains(file)) return;
  PrivateFile(folder_, archive_file_name(file), O_RDONLY).force();
  folder_.force();
  forced_.insert(file);
}

template <class Read>
auto ArchiveSurvey::read_sparingly(CommitNumber file, Read read) {
  if (retries_ != std::launch::async) return read();
  const auto attempt = [read]() -> Attempt<decltype(read())> {
    const Time began = LeaseClock::now();
    try {
      return read();
    } catch (const DiskError& error) {
      const Time now = LeaseClock::now();
      return Failure{error.what(), now + (now - began) * rest_after_failure};
    }
  };
  if (const auto found = failures_.find(file); found != failures_.end()) {
    auto& [last, retry] = found->second;
    if (!retry.valid() && LeaseClock::now() >= last.retry) {
      retry = std::async([attempt]() -> std::optional<Failure> {
        const auto result = attempt();
        const auto* failure = std::get_if<Failure>(&result);
        return failure != nullptr ? std::optional(*failure) : std::nullopt;
      });
    }
    if (!retry.valid() || retry.wait_for(Duration::zero()) == std::future_status::timeout) {
      throw DiskError(last.message);
    }
    if (auto again = retry.get()) {
      last = *std::move(again);
      throw DiskError(last.message);
    }
    failures_.erase(found);
  }
  auto result = attempt();
  if (const auto* failure = std::get_if<Failure>(&result)) {
    failures_[file].last = *failure;
    throw DiskError(failure->message);
  }
  return std::get<0>(std::move(result));
}

const ArchiveHeader& ArchiveSurvey::header(CommitNumber file) {
  if (!headers_.contains(file)) {
    const ArchiveHeader found = read_sparingly(file, [this, file] {
      return ArchiveFileReader(folder_, history_, file).header().value_or(ArchiveHeader{{file}});
    });
    headers_[file] = found;
  }
  return headers_[file];
}

bool ArchiveSurvey::joins(CommitNumber earlier, CommitNumber later, std::uint64_t& unlinked_bytes) {
  const ArchiveHeader next = header(later);
  const auto& previous = next.previous;
  const std::uint64_t size = PrivateFile(folder_, archive_file_name(earlier), O_RDONLY).size();
  if (previous && previous->was_read() && previous->after == earlier && previous->has_size(size)) {
    unread_.push_back(*previous);
    return true;
  }

  // It has format 1, is from another folder, or is followed by a gap. Only reading it can tell.
  if (unlinked_bytes >= most_unlinked_bytes) {
    throw Error("it has more files from an earlier release or another folder than a server checks");
  }
  unlinked_bytes += size;
  const std::array key{earlier, size, later};
  if (joints_.contains(key)) return joints_[key];
  const bool joined = read_sparingly(earlier, [this, earlier, next] {
    ArchiveFileReader reader(folder_, history_, earlier);
    reader.drop_leading_parts();
    try {
      while (reader.through().number < next.after.number && reader.next()) {
      }
    } catch (const Damage&) {  // NOLINT(bugprone-empty-catch): a restore stops there too.
    }
    const CommitId reached = reader.through();
    return reached.number >= next.after.number && !reached.contradicts(next.after) &&
           next.may_follow(reached);
  });
  return joints_[key] = joined;
}

}  // namespace strake

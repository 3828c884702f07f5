#include "archive/scrub.hpp"

#include "files/uncached.hpp"

namespace strake {
namespace {

constexpr int rest_per_scrub = 20;
constexpr Duration archive_lap = std::chrono::days(1);
constexpr Duration newest_lap = std::chrono::seconds(5);    // Every later commit will need it.
constexpr std::uint64_t newest_bytes_per_second = 8 << 20;  // Commits wait for the same disk.

}  // namespace

void ArchiveScrub::look(const Directory& folder, std::span<const ArchiveHeader::Previous> earlier,
                        Growing newest) {
  if (reading_.valid() && reading_.wait_for(Duration::zero()) == std::future_status::ready) {
    const Reading done = reading_.get();
    next_ = done.next;
    readings_[done.file] = done;
  }
  std::map<CommitNumber, Reading> needed;
  for (const auto& file : earlier) needed[file.after] = std::move(readings_[file.after]);
  needed.try_emplace(newest.file, std::move(readings_[newest.file]));
  readings_ = std::move(needed);

  const auto first =
      std::ranges::min_element(readings_, {}, [](const auto& entry) { return entry.second.again; });
  if (!reading_.valid() && first != readings_.end() &&
      LeaseClock::now() >= std::max(next_, first->second.again)) {
    const auto link = std::ranges::find(earlier, first->first, &ArchiveHeader::Previous::after);
    const bool grows = link == earlier.end();
    reading_ = std::async(std::launch::async, &ArchiveScrub::read, this, folder, first->first,
                          grows ? newest.forced : link->sound_bytes(), grows);
  }
  for (const auto& [file, last] : readings_) {
    if (last.failure) throw Error(*last.failure);
  }
}

ArchiveScrub::Reading ArchiveScrub::read(const Directory& folder, CommitNumber file,
                                         std::uint64_t size, bool grows) const {
  Reading reading{file};
  const Time began = LeaseClock::now();
  const std::string name = archive_file_name(file);
  try {
    grows ? drop_cached(folder, name, size) : drop_cached(folder, name);
    RecordReader records(folder, name, archive_kind, /*unsealed=*/true);
    while (!stopping_ && records.end().offset < size && records.next<StoredRecord>()) {
    }
  } catch (const Error& error) {
    reading.failure = error.what();
  }
  const Time now = LeaseClock::now();
  reading.next = now + (now - began) * rest_per_scrub;
  const Duration paced = std::chrono::seconds(size / newest_bytes_per_second);
  // After a failure, a sound copy may be put back.
  reading.again = reading.failure ? now : now + (grows ? std::max(newest_lap, paced) : archive_lap);
  return reading;
}

}  // namespace strake

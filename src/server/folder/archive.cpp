#include "folder/archive.hpp"

#include <fcntl.h>

#include <charconv>

#include <fmt/core.h>
#include <strake/text.hpp>

#include "store/frame.hpp"

namespace strake {
namespace {

namespace fs = std::filesystem;

constexpr const char* end_name = "end";

std::string folder_name(std::uint64_t history) { return fmt::format("{:016x}", history); }

// The numbers that `name_of` turns into names in the folder, ascending.
std::vector<std::uint64_t> numbers_in(const fs::path& folder, int base,
                                      std::string (*name_of)(std::uint64_t)) {
  std::vector<std::uint64_t> numbers;
  if (!fs::exists(folder)) return numbers;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    std::uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number, base);
    if (name == name_of(number)) numbers.push_back(number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

}  // namespace

fs::path history_folder(const fs::path& archive, std::uint64_t history) {
  return archive / folder_name(history);
}

std::string archive_file_name(CommitNumber first) { return fmt::format("{:020}.log", first); }

std::vector<std::uint64_t> archived_histories(const fs::path& archive) {
  return numbers_in(archive, 16, folder_name);
}

std::vector<ArchiveFile> archived_files(const fs::path& archive, std::uint64_t history) {
  const fs::path folder = history_folder(archive, history);
  std::vector<ArchiveFile> files;
  for (const CommitNumber first : numbers_in(folder, 10, archive_file_name)) {
    files.push_back({folder / archive_file_name(first), first - 1});
  }
  if (!files.empty()) files.back().unsealed = true;
  return files;
}

std::optional<ArchiveEnd> read_archive_end(const fs::path& archive, std::uint64_t history) {
  const fs::path path = history_folder(archive, history) / end_name;
  if (!fs::exists(path)) return std::nullopt;
  const std::string frame = PrivateFile(path, O_RDONLY).read();
  const auto payload = storage::unseal(bytes_of(frame), history);
  return payload ? std::optional(decode<ArchiveEnd>(*payload)) : std::nullopt;
}

void write_archive_end(const fs::path& archive, std::uint64_t history, const ArchiveEnd& end) {
  storage::Blocks memory;
  const Bytes frame = storage::seal(memory, end, history);
  replace_file(history_folder(archive, history) / end_name,
               text_of(frame.first(storage::frame_size(frame))));
}

ArchiveFileReader::ArchiveFileReader(const ArchiveFile& file, std::uint64_t history)
    : records_(file.path, archive_kind, file.unsealed), history_(history), last_{file.after} {}

std::optional<ArchiveRecord> ArchiveFileReader::next() {
  auto stored = records_.next<StoredRecord>();
  if (!stored) return std::nullopt;
  if (stored->history != history_) records_.report_damage("it belongs to another history");
  if (const auto* commit = std::get_if<WholeCommit>(&stored->record)) {
    if (commit->number != last_.commit + 1) {
      records_.report_damage("its commits do not fit its name");
    }
    last_ = {commit->number, marked_};
  } else if (const auto* mark = std::get_if<EpochMark>(&stored->record)) {
    marked_ = mark->epoch;
    if (mark->commit == last_.commit) last_.epoch = marked_;
  }
  return std::move(stored->record);
}

ArchiveReader::ArchiveReader(const fs::path& archive, std::uint64_t history, ArchivedState from)
    : folder_(history_folder(archive, history)),
      history_(history),
      from_(from),
      end_(read_archive_end(archive, history)),
      files_(archived_files(archive, history)) {
  const auto later = std::ranges::lower_bound(files_, from.commit, {}, &ArchiveFile::after);
  if (later != files_.begin()) files_.erase(files_.begin(), later - 1);
}

std::optional<ArchiveRecord> ArchiveReader::next() {
  while (file_ || opened_ < files_.size()) {
    if (!file_) open_next_file();
    if (auto record = next_in_file()) return record;
    file_.reset();
  }
  if (!std::exchange(ended_, true)) check_end();
  return std::nullopt;
}

std::optional<ArchiveRecord> ArchiveReader::next_in_file() {
  try {
    auto record = file_->next();
    const ArchivedState last = file_->last();
    if (last.contradicts(from_) || last.contradicts(last_)) {
      throw Corrupt(fmt::format(
          "{} does not follow from this commit {}, but from that of another copy of the database. "
          "Use the backup and the archive of one copy",
          files_[opened_ - 1].path.string(), last.commit));
    }
    if (last.epoch || last.commit != last_.commit) last_ = last;
    return record;
  } catch (const Corrupt&) {
    file_.reset();
    throw;
  }
}

void ArchiveReader::open_next_file() {
  const ArchiveFile& file = files_[opened_++];
  file_ = std::make_unique<ArchiveFileReader>(file, history_);
  if (file.after > through()) {
    throw Corrupt(fmt::format(
        "the archive lacks commits {} to {}, before {}. Put its files back, or use a later backup",
        through() + 1, file.after, file.path.string()));
  }
  if (file.after < last_.commit) {
    throw Corrupt(fmt::format("{} repeats commits of the file before it. Use another copy",
                              file.path.string()));
  }
}

void ArchiveReader::check_end() const {
  if (!end_ && last_.epoch) {
    throw Corrupt(
        fmt::format("{} is missing or damaged, so nothing says whether the archive is whole. Put "
                    "it back, or let the server write it again",
                    (folder_ / end_name).string()));
  }
  if (!end_) return;
  const fs::path newest = folder_ / archive_file_name(end_->file_after + 1);
  if (end_->newest.commit > through()) {
    throw Corrupt(fmt::format(
        "the archive lacks commits {} to {}, which it had up to {}. Put its newest files back",
        through() + 1, end_->newest.commit, newest.string()));
  }
  // It may have held no commit, yet ids that were handed out.
  if (end_->forced_bytes > 0 && end_->file_after >= from_.commit && !fs::exists(newest)) {
    throw Corrupt(fmt::format("{} is missing. Put it back", newest.string()));
  }
}

}  // namespace strake

#include "folder/archive.hpp"

#include <charconv>

#include <spdlog/spdlog.h>

#include "store/disk.hpp"

namespace strake {
namespace {

namespace fs = std::filesystem;

constexpr FileKind kind = {'S', 'T', 'R', 'A', 'K', 'L', 'O', 'G'};

// What a file stores. Each record says whose it is, so no file can pass for another history's.
struct Stored {
  std::uint64_t history = 0;
  ArchiveRecord record;
};

std::string folder_name(std::uint64_t history) { return fmt::format("{:016x}", history); }
std::string file_name(CommitNumber first) { return fmt::format("{:020}.log", first); }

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

std::vector<std::uint64_t> archived_histories(const fs::path& archive) {
  return numbers_in(archive, 16, folder_name);
}

std::vector<ArchiveFile> archived_files(const fs::path& archive, std::uint64_t history) {
  const fs::path folder = archive / folder_name(history);
  std::vector<ArchiveFile> files;
  for (const CommitNumber first : numbers_in(folder, 10, file_name)) {
    files.push_back({folder / file_name(first), first - 1});
  }
  if (!files.empty()) files.back().unsealed = true;
  return files;
}

ArchiveFileReader::ArchiveFileReader(const ArchiveFile& file, std::uint64_t history)
    : records_(file.path, kind, file.unsealed), history_(history), through_(file.after) {}

std::optional<ArchiveRecord> ArchiveFileReader::next() {
  auto stored = records_.next<Stored>();
  if (!stored) return std::nullopt;
  if (stored->history != history_) records_.report_damage("it belongs to another history");
  if (const auto* commit = std::get_if<WholeCommit>(&stored->record)) {
    if (commit->number != through_ + 1) records_.report_damage("its commits do not fit its name");
    ++through_;
  }
  return std::move(stored->record);
}

ArchiveWriter::ArchiveWriter(const fs::path& archive, std::uint64_t history,
                             std::uint64_t file_bytes)
    : folder_(archive / folder_name(history)), history_(history), file_bytes_(file_bytes) {
  // Not the folders above, whose absence may mean that a disk is not mounted.
  for (const fs::path& folder : {archive, folder_}) {
    if (fs::create_directory(folder)) force_folder(folder / "..");
  }
  const std::vector<ArchiveFile> files = archived_files(archive, history);
  if (files.empty()) return;
  const ArchiveFile& newest = files.back();
  through_ = file_after_ = newest.after;
  RecordPoint whole;
  try {
    for (ArchiveFileReader reader(newest, history); reader.next(); whole = reader.end()) {
      through_ = reader.through();
    }
  } catch (const Corrupt& damage) {
    // A power loss tears only what the store still has. Anything worse will show as a gap.
    spdlog::warn("cutting the archive back to commit {}, since {}", *through_, damage.what());
    fs::copy_file(newest.path, fs::path(newest.path).replace_extension("damaged"),
                  fs::copy_options::overwrite_existing);
  }
  file_.emplace(newest.path, kind, whole).force();
}

void ArchiveWriter::append(const LogExcerpt& excerpt) {
  if (!through_ || excerpt.after > *through_) begin_file(excerpt.after);
  const RecordPoint before = file_->end();
  for (const ExtentRecord& extent : excerpt.extents) file_->add(Stored{history_, extent});
  for (const WholeCommit& commit : excerpt.commits) {
    if (commit.number <= *through_) continue;
    file_->add(Stored{history_, commit});
    through_ = commit.number;
  }
  if (file_->end() != before) file_->force();
  if (!fs::exists(file_->path())) {
    throw DiskError(fmt::format("{} was removed while in use", file_->path().string()));
  }
  if (file_->end().offset >= file_bytes_ && *through_ > file_after_) begin_file(*through_);
}

void ArchiveWriter::begin_file(CommitNumber after) {
  if (file_) file_->seal();
  through_ = file_after_ = after;
  file_.emplace(folder_ / file_name(after + 1), kind).force();
}

}  // namespace strake

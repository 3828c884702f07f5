#include "backup/archive_reader.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "folder/archive_accounts.hpp"
#include "folder/slot_file.hpp"

namespace strake::backup {
namespace {

void require_one_timeline(CommitId found, CommitId reached, const std::filesystem::path& where) {
  if (!found.contradicts(reached)) return;
  throw Corrupt(
      fmt::format("{} was written by another copy of the database, whose commit {} is a different "
                  "one. Use a backup and an archive of the same copy",
                  where.string(), found.number));
}

// Says whether to go on.
bool read_file(ArchiveFileReader& reader, CommitId& reached, const ArchiveReader::Visit& visit) {
  for (;;) {
    require_one_timeline(reader.through(), reached, reader.records().path());
    const auto record = reader.next();
    if (!record) return true;
    const auto* commit = std::get_if<WholeCommit>(&*record);
    if (commit != nullptr && commit->number <= reached.number) continue;
    if (!visit(*record)) return false;
    if (commit != nullptr) reached = reader.through();
  }
}

}  // namespace

ArchiveReader::ArchiveReader(Directory folder, std::uint64_t history)
    : folder_(std::move(folder)),
      history_(history),
      end_(SlotFile::read<ArchiveEnd>(folder_, archive_end_name)),
      files_(archived_files(folder_)) {
  if (end_ && end_->file_size == 0) end_.reset();  // Nothing has been noted in it yet.
}

std::optional<ArchiveReader> ArchiveReader::open(const std::filesystem::path& archive,
                                                 std::uint64_t history) {
  const std::filesystem::path path = archive / history_folder_name(history);
  if (!std::filesystem::is_directory(path)) return std::nullopt;
  ArchiveReader reader(Directory(path), history);
  if (reader.files_.empty() && !reader.end_) return std::nullopt;
  return reader;
}

std::pair<CommitNumber, CommitNumber> ArchiveReader::verify(const OnProgress& progress) const {
  const CommitNumber begin = files_.empty() ? 0 : files_.front();
  CommitId reached{begin};
  walk(files_, reached, Tolerate::nothing, [](const ArchiveRecord&) { return true; }, progress);
  std::ignore = accounts();
  return {begin, reached.number};
}

std::optional<protocol::Credentials> ArchiveReader::accounts() const {
  return archived_accounts(folder_);
}

void ArchiveReader::read(CommitId from, const Visit& visit, const OnProgress& progress) const {
  walk(files_from(from.number), from, Tolerate::damage_that_loses_nothing, visit, progress);
}

void ArchiveReader::skim(CommitNumber from,
                         const std::function<void(const WholeCommit&)>& each) const {
  for (const CommitNumber file : files_from(from)) {
    try {
      ArchiveFileReader reader(folder_, history_, file);
      while (const auto record = reader.next()) {
        const auto* commit = std::get_if<WholeCommit>(&*record);
        if (commit == nullptr || commit->number < from) continue;
        each(*commit);
        from = commit->number + 1;
      }
    } catch (const Damage&) {  // NOLINT(bugprone-empty-catch): read() reports it, if it matters.
    }
  }
}

// From the one that holds the commit: in format 1, ids may have been handed out just after that.
std::span<const CommitNumber> ArchiveReader::files_from(CommitNumber commit) const {
  const auto later = std::ranges::lower_bound(files_, commit);
  return {later == files_.begin() ? later : later - 1, files_.end()};
}

void ArchiveReader::walk(std::span<const CommitNumber> files, CommitId& reached, Tolerate tolerate,
                         const Visit& visit, const OnProgress& progress) const {
  std::optional<ArchiveFileReader> reader;
  for (std::size_t i = 0; i < files.size(); progress(++i, files.size())) {
    if (files[i] > reached.number) {
      throw Corrupt(fmt::format(
          "the archive lacks commits {} to {},{} before {}. Put its files back, or use a later "
          "backup and remove the files that it does not need",
          reached.number + 1, files[i], i > 0 ? " after " + path_of(files[i - 1]) + " and" : "",
          path_of(files[i])));
    }
    const std::uint64_t previous_size = reader ? reader->records().size() : 0;
    try {
      const auto& header = reader.emplace(folder_, history_, files[i]).header();
      if (tolerate == Tolerate::nothing && i > 0 && header && header->previous &&
          header->previous->after == files[i - 1] && previous_size < header->previous->size) {
        throw Corrupt(fmt::format("{} is damaged at byte {}: it ends too soon. Use another copy",
                                  path_of(files[i - 1]), previous_size));
      }
      if (!read_file(*reader, reached, visit)) return;
    } catch (const Damage& damage) {
      if (is_torn_write(files[i], damage.frame().offset)) continue;
      if (tolerate == Tolerate::nothing || i + 1 == files.size() ||
          !stands_alone(files[i + 1], reached.number)) {
        throw;
      }
    }
  }
  check_end(reader ? &*reader : nullptr, reached);
}

// In format 1 nothing says how far a file was forced, and the newest may end anywhere.
bool ArchiveReader::is_torn_write(CommitNumber file, std::uint64_t offset) const {
  if (end_) return end_->is_torn_write(file, offset);
  return file == files_.back() &&
         ends_unwritten(PrivateFile(folder_, archive_file_name(file), O_RDONLY), offset);
}

// Whether the file has all that follows commit `reached`, grants of ids included.
bool ArchiveReader::stands_alone(CommitNumber file, CommitNumber reached) const {
  return file < reached || (file == reached && ArchiveFileReader(folder_, history_, file).header());
}

void ArchiveReader::check_end(const ArchiveFileReader* last, CommitId reached) const {
  const auto missing = [&](CommitNumber file) {
    return Corrupt(
        fmt::format("the archive's newest file, {}, is missing. Put it back", path_of(file)));
  };
  if (end_ && (files_.empty() || files_.back() < end_->file_after)) throw missing(end_->file_after);
  // A file is sealed just before the next is begun.
  const bool noted_as_newest = end_ && end_->file_after == files_.back();
  if (last != nullptr && last->records().sealed() && !noted_as_newest)
    throw missing(last->through().number);
  if (!end_) return;
  if (reached.number < end_->through.number) {
    throw Corrupt(fmt::format(
        "{} is damaged at byte {}: it ends too soon, and lacks commits {} to {}. Use another copy",
        path_of(files_.back()), last != nullptr ? last->records().size() : 0, reached.number + 1,
        end_->through.number));
  }
  require_one_timeline(end_->through, reached, folder_.path() / archive_end_name);
}

std::string ArchiveReader::path_of(CommitNumber file) const {
  return folder_.path() / archive_file_name(file);
}

}  // namespace strake::backup

#include "folder/archive_writer.hpp"

#include <fcntl.h>

#include <spdlog/spdlog.h>
#include <strake/text.hpp>

#include "folder/revocations.hpp"
#include "store/epochs.hpp"
#include "store/file_system.hpp"
#include "store/frame.hpp"

namespace strake {
namespace {

namespace fs = std::filesystem;

std::uint64_t checksum_of(const WholeCommit& commit) {
  return storage::checksum(encode(commit).bytes(), 0);
}

void write_again(const fs::path& path, std::uint64_t offset) {
  const PrivateFile file(path, O_RDWR);
  std::vector<std::byte> bytes(1 << 20);
  while (const std::size_t size = file.read(bytes, offset)) {
    file.write(text_of(std::span(bytes).first(size)), offset);
    offset += size;
  }
  file.force();
}

// The part of a file that can be read.
struct WholePart {
  ArchivedState last;
  std::optional<std::uint64_t> last_checksum;
  std::optional<std::uint64_t> marked;
  RecordPoint end;
  std::optional<std::string> damage;  // What follows it.
};

WholePart whole_part_of(const ArchiveFile& file, std::uint64_t history) {
  WholePart part{{file.after}};
  std::optional<WholeCommit> last;
  try {
    ArchiveFileReader reader(file, history);
    while (auto record = reader.next()) {
      part = {.last = reader.last(), .marked = reader.marked(), .end = reader.end()};
      if (auto* commit = std::get_if<WholeCommit>(&*record)) last = std::move(*commit);
    }
  } catch (const UnknownFormat&) {
    throw;
  } catch (const Corrupt& damage) {
    part.damage = damage.what();
  }
  if (last) part.last_checksum = checksum_of(*last);
  return part;
}

}  // namespace

ArchiveWriter::ArchiveWriter(fs::path archive, ArchiveSource source, std::uint64_t file_bytes)
    : archive_(std::move(archive)),
      source_(std::move(source)),
      folder_(history_folder(archive_, source_.history)),
      file_bytes_(file_bytes),
      lock_(folder_ / "lock", O_RDWR | O_CREAT) {
  if (!lock_.try_lock()) {
    throw ArchiveInUse(fmt::format("another server is writing to {}; stop it", folder_.string()));
  }
  recorded_ = read_archive_end(archive_, source_.history);
  end_ = recorded_.value_or(ArchiveEnd{});
  require_in_source(end_.newest);
  const std::vector<ArchiveFile> files = archived_files(archive_, source_.history);
  if (!files.empty()) resume(files);
}

void ArchiveWriter::resume(std::span<const ArchiveFile> files) {
  const ArchiveFile& newest = files.back();
  write_again(newest.path, newest.after == end_.file_after ? end_.forced_bytes : 0);
  const WholePart whole = whole_part_of(newest, source_.history);
  require_in_source(whole.last);
  through_ = whole.last.commit;
  through_checksum_ = whole.last_checksum;
  if (!through_checksum_ && !whole.last.epoch && files.size() > 1) {
    const WholePart before = whole_part_of(files[files.size() - 2], source_.history);
    if (before.last.commit == through_) through_checksum_ = before.last_checksum;
  }

  if (whole.damage) {
    // A power loss tears only what the store still has. Anything worse will show as a gap.
    spdlog::warn("cutting the archive back to commit {}, since {}", through_, *whole.damage);
    const fs::path copy = fs::path(newest.path).replace_extension("damaged");
    fs::copy_file(newest.path, copy, fs::copy_options::overwrite_existing);
    give_to_folder_owner(copy);
  }
  file_after_ = newest.after;
  marked_ = whole.marked;
  file_.emplace(newest.path, archive_kind, whole.end).force();
}

void ArchiveWriter::require_in_source(const ArchivedState& state) const {
  const ArchivedState own{state.commit, epoch_of(source_.epochs, state.commit)};
  if (state.commit > source_.newest || state.contradicts(own)) refuse(state.commit);
}

void ArchiveWriter::refuse(CommitNumber commit) {
  throw Error(
      fmt::format("its commit {} is not this database's, which may be an old copy. Serve the "
                  "current one. To keep this one, name a new archive folder and take a backup",
                  commit));
}

void ArchiveWriter::append(const LogExcerpt& excerpt) {
  if (!file_ || excerpt.after > through_) skip_to(excerpt.after);
  const std::uint64_t repeated = through_ - excerpt.after;
  if (repeated > excerpt.commits.size()) return;
  const auto found = std::exchange(through_checksum_, std::nullopt);
  if (found && repeated > 0 && found != checksum_of(excerpt.commits[repeated - 1])) {
    refuse(through_);
  }

  const RecordPoint before = file_->end();
  if (!marked_) mark_epoch_of(through_);
  for (const ExtentRecord& extent : excerpt.extents) add(extent);
  if (excerpt.accounts) {
    add(*excerpt.accounts);
    archive_revocations(folder_, parse_accounts(excerpt.accounts->text));
  }
  auto entries = std::ranges::lower_bound(excerpt.entries, through_, {}, &LoggedEntries::after);
  const auto add_entries = [&] {
    for (; entries != excerpt.entries.end() && entries->after == through_; ++entries) {
      add(entries->record);
    }
  };
  add_entries();
  for (const WholeCommit& commit : std::span(excerpt.commits).subspan(repeated)) {
    mark_epoch_of(commit.number);
    add(commit);
    through_ = commit.number;
    add_entries();
  }
  if (file_->end() != before) file_->force();
  if (!file_->in_place()) {
    throw DiskError(fmt::format("{} was removed or replaced while in use", file_->path().string()));
  }
  if (file_->end().offset >= file_bytes_ && through_ > file_after_) begin_file(through_);
  record_end();
}

void ArchiveWriter::close_gap() {
  end_.gap_end.reset();
  record_end();
}

void ArchiveWriter::skip_to(CommitNumber after) {
  if (after > 0 && (file_ || source_.archived_before)) end_.gap_end = after;
  record_end();
  through_checksum_.reset();
  begin_file(after);
}

void ArchiveWriter::begin_file(CommitNumber after) {
  if (file_) file_->seal();
  through_ = file_after_ = after;
  file_.emplace(folder_ / archive_file_name(after + 1), archive_kind);
  marked_.reset();
  mark_epoch_of(after);
  file_->force();
}

void ArchiveWriter::mark_epoch_of(CommitNumber commit) {
  const std::uint64_t epoch = epoch_of(source_.epochs, commit);
  if (std::exchange(marked_, epoch) != epoch) add(EpochMark{epoch, commit});
}

void ArchiveWriter::add(ArchiveRecord record) {
  file_->add(StoredRecord{source_.history, std::move(record)});
}

void ArchiveWriter::record_end() {
  // An archive that has lost its end goes on saying so, until it has those commits again.
  if (file_ && through_ >= end_.newest.commit) {
    end_.newest = {through_};
    if (marked_) end_.newest.epoch = epoch_of(source_.epochs, through_);
  }
  end_.file_after = file_after_;
  end_.forced_bytes = file_ ? file_->end().offset : 0;
  if (recorded_ != end_) write_archive_end(archive_, source_.history, end_);
  recorded_ = end_;
}

}  // namespace strake

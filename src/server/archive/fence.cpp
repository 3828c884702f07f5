#include "archive/fence.hpp"

#include <ranges>

#include <fmt/core.h>

#include "archive/tail.hpp"
#include "files/slot_file.hpp"

namespace strake {
namespace {

constexpr std::string_view reign_prefix = ".reign-";
constexpr const char* left_suffix = "-left";

std::string reign_name(Term term) {
  return fmt::format("{}{:020}-{:020}", reign_prefix, term.founding, term.number);
}

bool is_readable(const Directory& folder, const std::string& name) {
  const PrivateFile file(folder, name, O_RDONLY);
  std::vector<std::byte> memory(1 << 20);
  try {
    for (std::uint64_t at = 0; file.read(memory, at) > 0; at += memory.size()) {
    }
    return true;
  } catch (const DiskError&) {
    return false;
  }
}

// Zero if the end will not say.
CommitNumber noted_file(const Directory& folder) {
  try {
    return SlotFile::read<ArchiveEnd>(folder, archive_end_name).value_or(ArchiveEnd{}).file_after;
  } catch (const Error&) {
    return 0;
  }
}

// The end is replaced first, so that the copies have all that it speaks of at every step. A writer
// that woke in between could otherwise note there what it wrote to files that have been replaced.
void evict_writer(const Directory& claimed, bool for_backup) {
  const auto with = [&](const std::string& name, const auto& step) {
    try {
      if (claimed.contains(name)) step(name);
    } catch (const DiskError&) {
      if (!for_backup || (!name.ends_with(".log") && is_readable(claimed, name))) throw;
    }
  };
  const auto copy = [&](const std::string& name) { replace_by_copy(claimed, name); };

  const CommitNumber noted = noted_file(claimed);
  std::optional<std::string> end;
  with(archive_end_name,
       [&](const std::string& name) { end = PrivateFile(claimed, name, O_RDONLY).read(); });
  if (end) replace_file(claimed, archive_end_name, *end);
  with(archive_tail_name, copy);
  const std::vector<CommitNumber> files = archived_files(claimed);
  for (const CommitNumber file : files | std::views::reverse | std::views::take(2)) {
    if (file >= noted) with(archive_file_name(file), copy);
  }
}

}  // namespace

ArchiveFence::ArchiveFence(Term term) : term_(term), own_(reign_name(term)) {}

// If this is cut short, its own folder makes the next primary evict in its place.
void ArchiveFence::claim(std::optional<ArchiveWriter>& writer, const Directory& folder,
                         const ArchiveSource& source, std::uint64_t file_bytes, bool for_backup) {
  const bool is_first_try = !folder_;
  const Directory claimed = enter(folder);
  must_evict_ |= has_writer(claimed) || (left_open_ && noted_file(claimed) <= *left_open_);
  if (is_first_try && follows_in_founding_ && !for_backup && ArchiveWriter::can_succeed(claimed)) {
    if (must_evict_) replace_by_copy(claimed, archive_end_name);
    writer.emplace(claimed, source, file_bytes, ArchiveWriter::Succeeding{must_evict_});
    if (std::exchange(must_evict_, false)) left_open_ = writer->newest_file();
    return;
  }
  if (must_evict_) evict_writer(claimed, for_backup);
  must_evict_ = false;
  left_open_.reset();
  writer.emplace(claimed, source, file_bytes, for_backup);
}

Directory ArchiveFence::enter(const Directory& folder) {
  must_evict_ |= !folder_ && folder.contains(own_);
  folder_ = folder;
  const Directory own = folder.make_child(own_);
  for (const std::string& name : own.list()) own.remove(name);  // From a rename that failed.
  Directory claimed = folder.through(own_);
  for (const std::string& name : folder.list()) {
    if (name.ends_with(draft_of(".log"))) claimed.remove(name);  // From an eviction that failed.
    if (!name.starts_with(reign_prefix) || name == own_) continue;
    if (is_later(name)) {
      throw Error(fmt::format("a later primary has {}", folder.path().string()));
    }
    must_evict_ |= !name.ends_with(left_suffix);
    follows_in_founding_ |= name >= reign_name({term_.founding, 0});
    folder.remove_child(name);
  }
  return claimed;
}

bool ArchiveFence::is_later(const std::string& name) const {
  return name.starts_with(reign_prefix) && name > own_ && !name.starts_with(own_);
}

void ArchiveFence::leave() const {
  if (folder_ && folder_->contains(own_)) folder_->rename(own_, own_ + left_suffix);
}

bool was_claimed(const Directory& folder, Term term) {
  return std::ranges::any_of(folder.list(), [own = reign_name(term)](const std::string& name) {
    return name.starts_with(reign_prefix) && name >= own;
  });
}

bool has_writer(const Directory& folder) {
  return folder.contains(archive_end_name) &&
         PrivateFile(folder, archive_end_name, O_RDONLY).locked_elsewhere();
}

void replace_by_copy(const Directory& folder, const std::string& name, std::uint64_t most) {
  const PrivateFile old(folder, name, O_RDONLY);
  replace_file(folder, name, [&](const PrivateFile& copy) {
    copy.let_owner_write();
    copy_range(old, 0, std::min(old.size(), most), copy, 0);
  });
}

}  // namespace strake

#include "cli/cut_log.hpp"

#include <cstdio>

#include <fmt/core.h>

#include "folder/member_file.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/log/reader.hpp"
#include "store/replica/log_outline.hpp"
#include "store/state/root.hpp"

namespace strake::cli {
namespace {

using storage::Segments;

constexpr const char* unfinished_cut = "log/segment-new";  // A start removes it.

bool may_have_more_log(Disk& disk, const Directory& folder) try {
  std::ignore = outline_of_log(disk);
  MemberFile::require_no_loss(folder);
  return false;
} catch (const Error&) {
  return true;
}

std::string first_segment_to_keep(Disk& disk) {
  const storage::Root root = storage::read_root(disk);
  const Segments segments(disk, root.identity, root.replay.resume.address);
  storage::LogReader reader(segments, root.identity, root.replay.resume);
  reader.expect_loose_end(root.member);
  try {
    while (reader.next()) continue;
  } catch (const Corrupt&) {  // NOLINT(bugprone-empty-catch): it has come as far as it can.
  }
  return segments.name(reader.point().address);
}

// The dots keep a member's copy from taking these files for the store's.
std::string unused_cut_prefix(const std::vector<std::string>& files) {
  for (unsigned number = 1;; ++number) {
    std::string prefix = fmt::format("{}/cut.{}.", Segments::folder, number);
    const auto has_it = [&](const std::string& file) { return file.starts_with(prefix); };
    if (std::ranges::none_of(files, has_it)) return prefix;
  }
}

void copy_readable_blocks(File& from, File& to) {
  constexpr std::uint64_t step = 1 << 20;
  storage::Blocks memory;
  const auto try_to_copy = [&](std::uint64_t offset, std::uint64_t size) {
    Bytes bytes;
    try {
      bytes = memory.read(from, offset, size);
    } catch (const DiskError&) {
      return false;
    }
    to.write(offset, bytes);
    return true;
  };
  const std::uint64_t end = to.size();
  for (std::uint64_t offset = 0; offset < end; offset += step) {
    const std::uint64_t size = std::min(step, end - offset);
    if (try_to_copy(offset, size)) continue;
    for (auto at = offset; at < offset + size; at += block_size) try_to_copy(at, block_size);
  }
}

bool try_to_copy_segment(Disk& disk, const std::string& segment, const std::string& kept) {
  const auto original = storage::open_existing(disk, segment);
  const std::uint64_t size = original->size();
  const auto copy = storage::create_reserved(disk, unfinished_cut, storage::round_up(size));
  if (!copy) return false;
  copy_readable_blocks(*original, *copy);
  copy->truncate(size);
  copy->force();
  return disk.rename(unfinished_cut, kept);
}

}  // namespace

std::string keep_end_of_damaged_log(const Folder& folder) {
  PosixDisk disk(folder.directory());
  if (!may_have_more_log(disk, folder.directory())) return {};
  const std::string first = first_segment_to_keep(disk);
  const std::vector<std::string> files = disk.list(Segments::folder);
  const std::string prefix = unused_cut_prefix(files);
  const auto name_in_log = [](const std::string& file) { return file.substr(file.find('/') + 1); };
  std::vector<std::pair<std::string, std::string>> copies;
  for (const std::string& file : files) {
    if (!file.starts_with(storage::segment_prefix) || file < first || file == unfinished_cut)
      continue;
    const std::string kept = prefix + name_in_log(file);
    if (!try_to_copy_segment(disk, file, kept)) {
      for (const auto& [segment, copy] : copies) disk.remove(copy);
      throw StorageFull(fmt::format(
          "there is no room to keep the damaged end of the log. Free some space in {}, or move "
          "that folder to a larger disk, and try again",
          disk.path(Segments::folder)));
    }
    copies.emplace_back(file, kept);
  }
  if (copies.empty()) return {};
  disk.force_folder(Segments::folder);

  // A sector that failed may read again, so the originals are kept if the file system can swap.
  const Directory log = disk.directory().find_child(Segments::folder).value();
  for (const auto& [segment, copy] : copies) {
    std::ignore = renameat2(log.descriptor(), name_in_log(segment).c_str(), log.descriptor(),
                            name_in_log(copy).c_str(), RENAME_EXCHANGE);
  }
  disk.force_folder(Segments::folder);
  return fmt::format(
      "The log was kept as it was, from where it may be cut, in {}*. Nothing reads or removes "
      "those files. ",
      disk.path(prefix));
}

}  // namespace strake::cli

#include "backup/format.hpp"

#include <fmt/format.h>

#include "folder/errors.hpp"

namespace strake::backup {
namespace {

Directory open_backup(const std::filesystem::path& path) {
  if (std::filesystem::is_directory(path)) {
    if (Directory folder(path); holds_backup(folder)) return folder;
  }
  throw WrongFolder(fmt::format("there is no backup in {}; name a folder that `strake backup` made",
                                path.string()));
}

}  // namespace

std::string UnsavedRevision::warning() const {
  return fmt::format("the backup lacks revision {:?}, which the server could not read: {}",
                     revision.name, cause);
}

BackupReader::BackupReader(const std::filesystem::path& folder) : folder_(open_backup(folder)) {
  if (!folder_.contains(manifest_name)) {
    throw Corrupt(
        fmt::format("{} is missing, so the backup was never finished or has lost it. "
                    "Use another backup",
                    (folder / manifest_name).string()));
  }
  RecordReader file(folder_, manifest_name, manifest_kind);
  auto manifest = file.next<Manifest>();
  const bool has_epoch = file.format() != first_record_format;
  if (has_epoch) epoch_ = file.next<std::uint64_t>();
  if (auto listed = file.next<std::vector<SavedRevision>>()) revisions_ = std::move(*listed);
  if (auto listed = file.next<std::vector<UnsavedRevision>>()) left_out_ = std::move(*listed);
  if (auto listed = file.next<std::vector<RevisionExpiry>>()) expiries_ = std::move(*listed);
  trail_end_ = file.next<RecordPoint>();
  if (trail_end_) owners_begin_ = file.end();
  read_owners([](const ExtentOwners& /*checked*/) {});
  if (!manifest || !manifest->inventory.credentials || has_epoch != epoch_.has_value() ||
      !std::ranges::is_sorted(revisions_, {}, &SavedRevision::page_files) ||
      (!revisions_.empty() && revisions_.back().page_files > manifest->page_files.size())) {
    file.report_damage("it is not one manifest");
  }
  manifest_ = std::move(*manifest);
}

void BackupReader::read_pages(const std::function<void(const PageRecord&)>& each,
                              const std::function<void(const RevisionRecord&)>& reached,
                              const OnProgress& progress) const {
  std::uint64_t total = 0;
  for (const RecordPoint& end : manifest_.page_files) total += end.offset;
  std::uint64_t done = 0;
  std::size_t first = 0;
  // A later file's copy replaces an earlier one's.
  const auto read_up_to = [&](std::size_t count) {
    std::vector<bool> seen(manifest_.inventory.extents.size() * extent_pages);
    for (std::size_t number = count; number-- > first;) {
      const RecordPoint end = manifest_.page_files[number];
      RecordReader file(folder_, page_file_name(number), pages_kind);
      file.read_ahead();
      while (const auto record = file.next<PageRecord>()) {
        if (record->page >= seen.size())
          file.report_damage("it has a page that was never given out");
        if (!seen[record->page] && (record->image.count() > 0 || first > 0)) each(*record);
        seen[record->page] = true;
        progress(done + file.end().offset, total);
      }
      if (file.end() != end) file.report_damage("it is not the file that the manifest lists");
      done += end.offset;
    }
    first = count;
  };
  for (const SavedRevision& revision : revisions_) {
    read_up_to(revision.page_files);
    reached(revision.record);
  }
  read_up_to(manifest_.page_files.size());
}

void BackupReader::read_owners(const std::function<void(ExtentOwners)>& each) const {
  if (!owners_begin_) return;
  RecordReader file(folder_, manifest_name, manifest_kind);
  file.read_ahead();
  file.skip_to(*owners_begin_);
  while (auto of_extent = file.next<ExtentOwners>()) each(std::move(*of_extent));
}

void BackupReader::read_trail(const std::function<void(const trail::Listing&)>& each) const {
  if (!trail_end_) return;
  RecordReader file(folder_, trail_name, trail_kind);
  file.read_ahead();
  while (const auto listing = file.next<trail::Listing>()) each(*listing);
  if (file.end() != trail_end_) file.report_damage("it is not the file that the manifest lists");
}

}  // namespace strake::backup

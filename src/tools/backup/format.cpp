#include "backup/format.hpp"

#include <fmt/core.h>

#include "folder/errors.hpp"

namespace strake::backup {

namespace fs = std::filesystem;

namespace {

// The manifest's first record, whatever becomes of the wire protocol. From format 2 on, a second
// holds the epoch, and a third the entries.
struct ManifestRecord {
  std::uint64_t history = 0;
  CommitNumber commit = 0;
  std::vector<Extent> extents;
  std::optional<protocol::Credentials> credentials;
  WallTime time;
  std::vector<RecordPoint> page_files;
};

}  // namespace

void write_manifest(const fs::path& folder, const Manifest& manifest) {
  const protocol::Inventory& state = manifest.inventory;
  RecordWriter file(folder / manifest_name, manifest_kind);
  file.add(ManifestRecord{state.history, state.commit, state.extents, state.credentials, state.time,
                          manifest.page_files});
  file.add(state.epoch.value());
  file.add(state.entries);
  file.seal();
}

std::string page_file_name(std::size_t number) { return fmt::format("pages-{:06}", number); }

bool looks_like_backup(const fs::path& folder) {
  return fs::exists(folder / manifest_name) || fs::exists(folder / page_file_name(0));
}

BackupReader::BackupReader(fs::path folder) : folder_(std::move(folder)) {
  if (!looks_like_backup(folder_)) {
    throw WrongFolder(fmt::format(
        "there is no backup in {}; name a folder that `strake backup` made", folder_.string()));
  }
  const fs::path path = folder_ / manifest_name;
  if (!fs::exists(path)) {
    throw Corrupt(
        fmt::format("{} is missing, so the backup was never finished or has lost it. "
                    "Use another backup",
                    path.string()));
  }
  RecordReader file(path, manifest_kind);
  auto first = file.next<ManifestRecord>();
  const auto epoch = first && file.version() > 1 ? file.next<std::uint64_t>() : std::nullopt;
  auto entries = epoch ? file.next<EntriesRecord>() : EntriesRecord{};
  if (!first || !first->credentials || !entries || file.next<ManifestRecord>()) {
    file.report_damage("it is not one manifest");
  }
  manifest_ = {{.history = first->history,
                .commit = first->commit,
                .extents = std::move(first->extents),
                .credentials = std::move(first->credentials),
                .epoch = epoch,
                .time = first->time,
                .entries = std::move(*entries)},
               std::move(first->page_files)};
}

void BackupReader::read_pages(const std::function<void(const PageRecord&)>& each,
                              const OnProgress& progress) const {
  std::uint64_t total = 0;
  for (const RecordPoint& end : manifest_.page_files) total += end.offset;
  std::uint64_t done = 0;
  for (std::size_t number = 0; const RecordPoint& end : manifest_.page_files) {
    RecordReader file(folder_ / page_file_name(number++), pages_kind);
    while (const auto record = file.next<PageRecord>()) {
      each(*record);
      progress(done + file.end().offset, total);
    }
    if (file.end() != end) file.report_damage("it is not the file that the manifest lists");
    done += end.offset;
  }
}

}  // namespace strake::backup

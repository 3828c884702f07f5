#include "backup/restore.hpp"

#include <fmt/chrono.h>

#include "backup/new_database.hpp"
#include "folder/archive.hpp"
#include "folder/errors.hpp"
#include "model/limits.hpp"

namespace strake::backup {
namespace {

constexpr std::size_t commit_bytes = limits::mib;

class Restorer {
 public:
  Restorer(const RestoreOptions& options, const Manifest& manifest)
      : until_(options.until),
        history_(manifest.inventory.history),
        reached_{manifest.inventory.commit, manifest.taken},
        database_(options.folder) {
    for (ExtentIndex index = 0; const Extent& extent : manifest.inventory.extents) {
      take(ExtentRecord{index++, extent});
    }
  }

  void copy_pages(const BackupReader& backup, const OnProgress& progress) {
    RedoBuilder redo;
    const auto commit = [&] {
      database_.commit(std::array{redo.finish()});
      redo.reserve(2 * commit_bytes);
    };
    const auto copy = [&](const PageRecord& record) {
      for (std::size_t i = 0; i < record.image.count(); ++i) {
        const Object object = record.image[i];
        redo.put(object_id(record.page, object.serial), object.kind, object.bytes);
      }
      if (redo.size() >= commit_bytes) commit();
    };
    backup.read_pages(copy, progress);
    commit();
  }

  void roll_forward(std::span<const ArchiveFile> files, const OnProgress& progress) {
    for (std::size_t done = 0; done < files.size() && !arrived_; progress(++done, files.size())) {
      if (until_ == Until(reached_.commit)) return;
      if (files[done].after > reached_.commit) {
        throw Corrupt(fmt::format(
            "the archive lacks commits {} to {}, before {}. Put its files back, use a later "
            "backup, or stop with --until {}",
            reached_.commit + 1, files[done].after, files[done].path.string(), reached_.commit));
      }
      replay(files[done]);
    }
  }

  Restored finish(const protocol::Credentials& credentials) {
    if (until_ && std::holds_alternative<CommitNumber>(*until_) &&
        until_ != Until(reached_.commit)) {
      throw Misuse(fmt::format("the archive ends at commit {}; give that or less to --until",
                               reached_.commit));
    }
    database_.finish(credentials);
    return reached_;
  }

 private:
  void replay(const ArchiveFile& file) {
    try {
      ArchiveFileReader reader(file, history_);
      while (!arrived_) {
        const auto record = reader.next();
        if (!record) return;
        std::visit([this](const auto& known) { this->take(known); }, *record);
      }
    } catch (const Corrupt& damage) {
      throw Corrupt(fmt::format("{}, or stop with --until {}", damage.what(), reached_.commit));
    }
  }

  // The backup may know of more ids than the archive did at that point, and none may come back.
  void take(const ExtentRecord& record) {
    if (record.index >= extents_.size()) extents_.resize(std::size_t{record.index} + 1);
    Extent& extent = extents_[record.index];
    extent = {record.extent.file, std::max(extent.pages, record.extent.pages),
              std::max(extent.next_serial, record.extent.next_serial)};
    database_.append({record.index, extent});
  }

  void take(const WholeCommit& commit) {
    if (commit.number <= reached_.commit) return;
    const auto* last_moment = until_ ? std::get_if<WallTime>(&*until_) : nullptr;
    arrived_ = last_moment != nullptr && commit.time > *last_moment;
    if (arrived_) return;
    for (const Redo& part : commit.parts) {
      for (const PageRedo& redo : part.pages()) {
        if (!issued(extents_, object_id(redo.page, redo.objects.ranges().back().last))) {
          throw Corrupt("the archive began too late for this backup. Use a later one");
        }
      }
    }
    database_.commit(commit.parts);
    reached_ = {commit.number, commit.time};
    arrived_ = until_ == Until(commit.number);
  }

  std::optional<Until> until_;
  std::uint64_t history_;
  Restored reached_;
  bool arrived_ = false;
  std::vector<Extent> extents_;
  NewDatabase database_;
};

// From the one that holds the backup's commit: ids may have been handed out just after that.
std::vector<ArchiveFile> files_to_replay(const std::filesystem::path& archive,
                                         const protocol::Inventory& state) {
  std::vector<ArchiveFile> files = archived_files(archive, state.history);
  if (files.empty()) {
    throw WrongFolder(
        fmt::format("{} holds no log of the backup's history, {:016x}; name the folder that the "
                    "server's --archive named",
                    archive.string(), state.history));
  }
  const auto later = std::ranges::lower_bound(files, state.commit, {}, &ArchiveFile::after);
  if (later != files.begin()) files.erase(files.begin(), later - 1);
  return files;
}

void check_reachable(const RestoreOptions& options, const Manifest& manifest) {
  if (!options.until || options.until == Until(manifest.inventory.commit)) return;
  const Until begins = std::holds_alternative<WallTime>(*options.until)
                           ? Until(manifest.taken)
                           : Until(manifest.inventory.commit);
  const std::string holds = fmt::format("the backup holds commit {} of {}",
                                        manifest.inventory.commit, to_string(manifest.taken));
  if (*options.until < begins) throw Misuse(holds + ", which is past --until; use an older backup");
  if (!options.archive) throw Misuse(holds + "; name an --archive to go further");
}

}  // namespace

Restored restore(const RestoreOptions& options, const OnProgress& progress) {
  const BackupReader backup(options.backup);
  const Manifest& manifest = backup.manifest();
  check_reachable(options, manifest);
  std::vector<ArchiveFile> files;
  if (options.archive) files = files_to_replay(*options.archive, manifest.inventory);

  Restorer restorer(options, manifest);
  restorer.copy_pages(backup, progress);
  restorer.roll_forward(files, progress);
  return restorer.finish(*manifest.inventory.credentials);
}

std::string to_string(WallTime time) {
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(second)),
                     (time - second) / std::chrono::milliseconds(1));
}

}  // namespace strake::backup

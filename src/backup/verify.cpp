#include "backup/verify.hpp"

#include <fmt/core.h>

#include "backup/restore.hpp"
#include "folder/archive.hpp"
#include "folder/errors.hpp"
#include "folder/folder.hpp"
#include "store/posix_disk.hpp"

namespace strake::backup {
namespace {

namespace fs = std::filesystem;

std::string verify_backup(const fs::path& path, const OnProgress& progress) {
  const BackupReader backup(path);
  std::uint64_t pages = 0;
  backup.read_pages([&](const PageRecord& /*record*/) { ++pages; }, progress);
  const Manifest& manifest = backup.manifest();
  return fmt::format("ok: a backup of history {:016x} at commit {}, taken {}, with {} pages\n",
                     manifest.inventory.history, manifest.inventory.commit,
                     to_string(manifest.taken), pages);
}

std::string verify_archive(const fs::path& path, std::uint64_t history,
                           const OnProgress& progress) {
  const std::vector<ArchiveFile> files = archived_files(path, history);
  if (files.empty()) return {};
  CommitNumber through = files.front().after;
  for (std::size_t done = 0; const ArchiveFile& file : files) {
    if (file.after != through) {
      throw Corrupt(fmt::format(
          "the archive lacks commits {} to {}, before {}. Put its files back, or take a new "
          "backup and remove the files before that one",
          through + 1, file.after, file.path.string()));
    }
    ArchiveFileReader reader(file, history);
    while (reader.next()) {
    }
    through = reader.through();
    progress(++done, files.size());
  }
  return fmt::format("ok: an archive of history {:016x} from commit {} to commit {}\n", history,
                     files.front().after, through);
}

std::string verify_database(const fs::path& path, const OnProgress& progress) {
  const Folder folder(path);
  if (folder.announced()) {
    throw FolderInUse(
        fmt::format("a server is using {}; stop it first, or take a backup, which reads every page",
                    path.string()));
  }
  std::ignore = folder.accounts();
  PosixDisk disk(folder.directory());
  return fmt::format("ok: a database at commit {}\n", Store::verify(disk, progress));
}

}  // namespace

std::string verify(const fs::path& path, const OnProgress& progress) {
  if (looks_like_backup(path)) return verify_backup(path, progress);
  for (const char* part : {"state", "pages", "keys.json"}) {
    if (fs::exists(path / part)) return verify_database(path, progress);
  }
  std::string found;
  if (fs::is_directory(path)) {
    for (const std::uint64_t history : archived_histories(path)) {
      found += verify_archive(path, history, progress);
    }
  }
  if (!found.empty()) return found;
  throw WrongFolder(fmt::format(
      "{} is not the folder of a backup, an archive or a database; check the path", path.string()));
}

}  // namespace strake::backup

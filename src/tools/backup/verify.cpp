#include "backup/verify.hpp"

#include <fmt/format.h>

#include "archive/link.hpp"
#include "archive/succession.hpp"
#include "backup/account_replay.hpp"
#include "backup/dating.hpp"
#include "backup/new_folder.hpp"
#include "files/uncached.hpp"
#include "folder/errors.hpp"
#include "folder/folder.hpp"
#include "folder/generation.hpp"
#include "folder/member_file.hpp"
#include "net/errand.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/state/root.hpp"
#include "store/trail/search.hpp"

namespace strake::backup {
namespace {

namespace fs = std::filesystem;

// They take turns to wait for the disk and to compute checksums.
constexpr std::size_t threads = 8;
constexpr std::chrono::seconds archive_patience{10};

std::string verify_backup(const fs::path& path, const OnProgress& progress) {
  const BackupReader backup(path);
  std::uint64_t pages = 0;
  backup.read_pages([&](const PageRecord& /*record*/) { ++pages; },
                    [](const RevisionRecord& /*record*/) {}, progress);
  backup.read_trail([](const trail::Listing& /*listing*/) {});
  const Manifest& manifest = backup.manifest();
  std::string found = fmt::format(
      "ok: a backup of history {:016x} at commit {}, taken {}, with {} pages\n",
      manifest.inventory.history, manifest.inventory.commit, to_string(manifest.taken), pages);
  for (const auto& [revision, cause] : backup.left_out()) {
    found += fmt::format("It lacks revision {:?}, which was damaged\n", revision.name);
  }
  return found;
}

std::string origin_of(const ArchiveReader& archive) {
  AccountReplay replay;
  if (const auto record = archive.first_accounts()) replay.take(*record);
  return Pedigree::of(archive.history(), replay.accounts()).origin;
}

std::string verify_archive(const fs::path& path, std::uint64_t history,
                           const OnProgress& progress) {
  const fs::path folder = path / history_folder_name(history);
  if (fs::is_directory(folder)) drop_cached(Directory(folder));
  const auto archive = ArchiveReader::open(path, history);
  if (!archive && !exists(folder / archive_end_name)) {
    throw Corrupt(fmt::format(
        "{} has no files. Use a whole copy, or remove that folder if it has been pruned",
        folder.string()));
  }
  // One that was itself replaced may have been pruned.
  const std::vector<std::uint64_t> later =
      successors_of(Directory(path), history, archive ? origin_of(*archive) : "");
  const auto is_here = [&](std::uint64_t one) { return exists(path / history_folder_name(one)); };
  if (!later.empty() && std::ranges::none_of(later, is_here)) {
    throw Corrupt(
        fmt::format("{} is missing, though the database went on as that history. Use a whole copy",
                    (path / history_folder_name(later.front())).string()));
  }
  if (!archive) return {};
  const auto [after, through] = archive->verify(progress);
  const auto shortfall = archive->shortfall(through);
  return fmt::format("ok: an archive of history {:016x} from commit {} to commit {}\n{}", history,
                     after, through, shortfall ? *shortfall + "\n" : "");
}

void require_not_replaced(const Folder& folder, std::uint64_t history) {
  const fs::path archive = read_link(folder.directory()).archive;
  if (archive.empty()) return;
  const Pedigree own = pedigree_of(folder.directory(), history, folder.accounts());
  const net::Errand<> inquiry("strake-inquiry", [=] {
    const Directory found(archive);
    if (found.contains(history_folder_name(history))) require_live(found, own);
  });
  try {
    if (inquiry.ends_within(archive_patience)) inquiry.result();
  } catch (const Superseded& proof) {
    throw Halted(fmt::format("{}, so {} is an old disk, which `strake serve` refuses", proof.what(),
                             folder.path().string()));
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): a server would wait for it.
  }
}

// Nothing can mend one, and the database is sound without what it lacks. A start takes the rest of
// the trail from the log.
std::string gaps_in_trail(Disk& disk) {
  const storage::Root root = storage::read_root(disk);
  trail::Trail trail(disk, {});
  trail.open(root.identity.history, {root.replay.commit}, root.history_changes.ended);
  const trail::Reader reader{
      .select = [](const trail::PackedEntry& /*entry*/) { return std::nullopt; },
      .steps = true,
      .crosses_histories = true};
  std::string gaps;
  for (trail::Listing listing{.more = true}; listing.more;) try {
      listing = list_after(trail, {listing.next, root.replay.commit, 1}, reader);
    } catch (const TrailGap& gap) {
      gaps += fmt::format("But {}\n", gap.what());
      listing.next = gap.next();
    }
  return gaps;
}

std::string verify_database(const fs::path& path, const OnProgress& progress) {
  const Folder folder(path);
  if (folder.announced()) {
    throw FolderInUse(
        fmt::format("a server is using {}; stop it first, or take a backup, which reads every page",
                    path.string()));
  }
  folder.check_files();
  PosixDisk disk(folder.directory(), PosixDisk::Access::read);
  const CommitNumber last = Store::verify(disk, progress, threads);
  folder.require_current();
  require_not_replaced(folder, storage::read_root(disk).identity.history);
  MemberFile::require_no_loss(folder.directory());
  return fmt::format("ok: a database at commit {}\n{}", last, gaps_in_trail(disk));
}

}  // namespace

std::string verify(const fs::path& path, const OnProgress& progress) {
  // One folder may be several of these, and none must pass for the rest.
  std::string found;
  if (fs::is_directory(path)) {
    const Directory folder(path);
    drop_cached(folder);  // The store sees to its own files.
    if (holds_backup(folder)) found += verify_backup(path, progress);
    const auto has = [&](const char* part) { return folder.contains(part); };
    if (std::ranges::any_of(std::array{"state", "pages", "keys.json"}, has)) {
      if (!NewFolder::is_unfinished(folder)) Folder::require_keys(folder);
      found += verify_database(path, progress);
    }
    for (const std::uint64_t history : archived_histories(folder)) {
      found += verify_archive(path, history, progress);
    }
  }
  if (!found.empty()) return found;
  throw WrongFolder(fmt::format(
      "{} is not the folder of a backup, an archive or a database; check the path", path.string()));
}

}  // namespace strake::backup

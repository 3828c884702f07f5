#include "backup/restore.hpp"

#include <fmt/chrono.h>

#include "backup/new_database.hpp"
#include "backup/page_loader.hpp"
#include "backup/until_time.hpp"
#include "folder/accounts.hpp"
#include "folder/errors.hpp"
#include "folder/revocations.hpp"
#include "store/state/entry_table.hpp"

namespace strake::backup {
namespace {

[[noreturn]] void report_late_archive() {
  throw Corrupt("the archive began too late for this backup. Use a later one");
}

class Restorer {
 public:
  Restorer(const std::filesystem::path& folder, const Manifest& manifest,
           std::optional<CommitNumber> until)
      : until_(until),
        reached_{manifest.inventory.commit, manifest.inventory.time},
        database_(folder) {
    for (ExtentIndex index = 0; const Extent& extent : manifest.inventory.extents) {
      take(ExtentRecord{index++, extent});
    }
    entries_.add(manifest.inventory.entries);
  }

  void copy_pages(const BackupReader& backup, const OnProgress& progress) {
    PageLoader loader(database_);
    backup.read_pages([&](const PageRecord& record) { loader.add(record); }, progress);
    loader.flush();
  }

  void roll_forward(ArchiveReader& archive, const OnProgress& progress) {
    try {
      while (until_ != reached_.commit) {
        const auto record = archive.next();
        if (!record) return;
        std::visit([this](const auto& known) { this->take(known); }, *record);
        progress(archive.files_done(), archive.file_count());
      }
    } catch (const Corrupt& damage) {
      throw Corrupt(fmt::format("{}, or stop with --until {}", damage.what(), reached_.commit));
    }
  }

  // An account that was revoked after the restored state must not come back with it. What stopped
  // the restore may be damage, so this reads what it can.
  void look_for_later_accounts(ArchiveReader& archive) {
    for (bool more = true; more;) {
      try {
        const auto record = archive.next();
        more = record.has_value();
        if (const auto* accounts = more ? std::get_if<AccountsRecord>(&*record) : nullptr)
          take(*accounts);
      } catch (const Corrupt&) {
        continue;
      }
    }
  }

  Restored finish(protocol::Credentials credentials, const AccountBook& revocations) {
    if (until_ && until_ != reached_.commit) {
      throw Misuse(fmt::format("the archive ends at commit {}; give that or less to --until",
                               reached_.commit));
    }
    AccountBook book = parse_accounts(credentials.accounts);
    if (accounts_) {
      // A backup of format 1 is older than any logged accounts, and lists no revocations.
      const AccountBook backed_up = std::exchange(book, parse_accounts(accounts_->text));
      if (!backed_up.first_format) book.merge(backed_up);
    }
    book.merge(revocations);
    credentials.accounts = to_text(book);
    database_.append(entries_.all().entries);
    database_.finish(credentials);
    return reached_;
  }

 private:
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
    for (const Redo& part : commit.parts) {
      for (const PageRedo& redo : part.pages()) {
        if (!issued(extents_, object_id(redo.page, redo.objects.ranges().back().last))) {
          report_late_archive();
        }
      }
    }
    database_.commit(commit.parts);
    reached_ = {commit.number, commit.time};
  }

  void take(const EntriesRecord& record) {
    if (record.number > entries_.number() + 1) report_late_archive();
    entries_.add(record);
  }

  void take(const EpochMark& /*mark*/) {}
  void take(const AccountsRecord& accounts) { accounts_ = accounts; }

  std::optional<CommitNumber> until_;
  Restored reached_;
  std::vector<Extent> extents_;
  std::optional<AccountsRecord> accounts_;
  storage::EntryTable entries_;
  NewDatabase database_;
};

std::string what_it_holds(const Manifest& manifest) {
  return fmt::format("the backup holds commit {} of {}", manifest.inventory.commit,
                     to_string(manifest.inventory.time));
}

// Nothing stands for the end of the archive.
std::optional<CommitNumber> last_to_restore(const RestoreOptions& options, const Manifest& manifest,
                                            const OnProgress& progress) {
  if (!options.until) return std::nullopt;
  const auto* commit = std::get_if<CommitNumber>(&*options.until);
  if (commit != nullptr && *commit < manifest.inventory.commit) report_too_new(manifest);
  if (commit != nullptr && (options.archive || *commit == manifest.inventory.commit))
    return *commit;
  if (!options.archive) {
    throw Misuse(what_it_holds(manifest) + "; name an --archive to stop at any other");
  }
  return commit_at(std::get<WallTime>(*options.until), manifest,
                   open_archive(*options.archive, manifest), progress);
}

}  // namespace

void report_too_new(const Manifest& manifest) {
  throw Misuse(what_it_holds(manifest) + ", which is past --until; use an older backup");
}

ArchiveReader open_archive(const std::filesystem::path& archive, const Manifest& manifest) {
  const protocol::Inventory& state = manifest.inventory;
  if (archived_files(archive, state.history).empty() && !read_archive_end(archive, state.history)) {
    throw WrongFolder(
        fmt::format("{} holds no log of the backup's history, {:016x}; name the folder that the "
                    "server's --archive named",
                    archive.string(), state.history));
  }
  return {archive, state.history, {state.commit, state.epoch}};
}

Restored restore(const RestoreOptions& options, const OnProgress& progress) {
  const BackupReader backup(options.backup);
  const Manifest& manifest = backup.manifest();
  const auto until = last_to_restore(options, manifest, progress);
  std::optional<ArchiveReader> archive;
  if (options.archive) archive = open_archive(*options.archive, manifest);

  Restorer restorer(options.folder, manifest, until);
  restorer.copy_pages(backup, progress);
  if (archive) {
    restorer.roll_forward(*archive, progress);
    restorer.look_for_later_accounts(*archive);
  }
  return restorer.finish(*manifest.inventory.credentials,
                         archive ? archived_revocations(*options.archive) : AccountBook{});
}

std::string to_string(WallTime time) {
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(second)),
                     (time - second) / std::chrono::milliseconds(1));
}

}  // namespace strake::backup

#include "backup/restore.hpp"

#include <fmt/format.h>

#include "accounts/accounts.hpp"
#include "archive/succession.hpp"
#include "archive/timeline.hpp"
#include "backup/changes_since_commit.hpp"
#include "backup/known_changes.hpp"
#include "backup/later_changes.hpp"
#include "backup/new_database.hpp"
#include "backup/oversized_pages.hpp"
#include "backup/page_importer.hpp"
#include "backup/restored_trail.hpp"
#include "backup/undone_check_outs.hpp"
#include "folder/errors.hpp"
#include "folder/restore_note.hpp"
#include "model/limits.hpp"
#include "store/recovery/ownership.hpp"

namespace strake::backup {
namespace {

constexpr std::size_t commit_bytes = limits::mib;

// The same names and roles, but no key, secret or archive in common with the original.
Credentials for_another_database(Accounts accounts) {
  accounts.server = {};
  accounts.archive = {};
  for (auto& [name, account] : accounts.by_name) account = {account.role, new_salt()};
  const Keys keys = new_keys();
  return {keys, with_keys(std::move(accounts), keys)};
}

bool is_running(std::span<const Anchor> anchors,
                const std::optional<std::filesystem::path>& archive, std::string_view origin) try {
  if (archive) require_unattended(Directory(*archive), origin);
  return std::ranges::any_of(anchors, &Anchor::is_served);
} catch (const CopiedFolder&) {
  return true;
} catch (const DiskError&) {
  return false;  // LaterChanges has warned of it.
}

class Restorer {
 public:
  Restorer(const std::filesystem::path& folder, const Manifest& manifest,
           std::optional<CommitNumber> until)
      : until_(until),
        backup_(manifest),
        reached_{manifest.inventory.commit, manifest.taken},
        replay_(manifest.inventory.credentials.value()),
        database_(folder, manifest.inventory.extents.size()) {
    take(manifest.inventory.extents);
  }

  void copy_pages(const BackupReader& backup, const OnProgress& progress) {
    RedoBuilder redo;
    const auto commit = [&] {
      database_.commit(std::array{redo.finish()});
      redo.reserve(2 * commit_bytes);
    };
    PageId previous = 0;
    // Only the oldest state can bypass the log. The pages of each later one replace others.
    std::optional<PageImporter> importer(database_);
    const auto end_state = [&] {
      importer ? importer->finish() : commit();
      importer.reset();
    };
    const auto copy = [&](const PageRecord& record) {
      note_upload(record);
      if (importer) return importer->add(record.page, record.image);
      if (std::exchange(previous, record.page) > record.page) commit();  // Redo's pages ascend.
      redo.clear(record.page);
      for (std::size_t i = 0; i < record.image.count(); ++i) {
        const Object object = record.image[i];
        redo.put(object_id(record.page, object.serial), object.kind, object.bytes);
      }
      if (redo.size() >= commit_bytes) commit();
    };
    const auto make_revision = [&](const RevisionRecord& record) {
      end_state();
      const auto expires = expiry_of(record.revision.id, backup.expiries());
      database_.commit(
          std::array{expires ? redo_of(ExpiringRevision{record, *expires}) : redo_of(record)});
    };
    backup.read_pages(copy, make_revision, progress);
    end_state();
  }

  // The backup may know of pages that were handed out after its state, and of uploads that were
  // published after it. Their uploaders' sessions are over, so any administrator may sweep those.
  void copy_owners(const BackupReader& backup) {
    RedoBuilder redo;
    backup.read_owners([&](ExtentOwners saved) {
      for (PageId page = saved.extent * extent_pages; Owner & owner : saved.owners) {
        if (owner.kind() == Owner::Kind::published && uploads_.contains(page)) {
          owner = {Owner::Kind::upload, 0};
        }
        if (owner.is_known() && issued(extents_, object_id(page, 0)))
          add_order(redo, {page, owner});
        ++page;
      }
      trail_.take(saved);
      if (redo.size() >= commit_bytes) database_.commit(std::array{redo.finish()});
    });
    if (redo.size() > 0) database_.commit(std::array{redo.finish()});
  }

  void copy_trail(const BackupReader& backup, bool ends_with_commit) {
    const Accounts& last =
        ends_with_commit && exporter_.of_commit ? *exporter_.of_commit : replay_.accounts().value();
    since_backups_commit_ = trail_.copy(backup, last.revision);
  }

  // Past the last commit wanted, it takes the changes to the accounts up to the time `latest`, if
  // there is one.
  void roll_forward(const ArchiveReader& archive, CommitId from, std::optional<WallTime> latest,
                    const OnProgress& progress) {
    bool taking = false;
    bool stopped = false;
    const auto visit = [&](const ArchiveRecord& record) {
      const auto* change = std::get_if<AccountRecord>(&record);
      const bool is_later = change != nullptr ? !latest || change->time > *latest
                                              : std::holds_alternative<WholeCommit>(record);
      stopped = arrived() && is_later;
      if (stopped) return false;
      change != nullptr ? replay(*change) : replay_.take(record);
      taking = true;
      std::visit([this](const auto& known) { this->take(known); }, record);
      taking = false;
      return true;
    };
    const auto advised = [&](const Error& error) {
      return fmt::format("{}, or stop with --until {}", error.what(), reached_.commit);
    };
    try {
      archive.read(from, visit, progress);
    } catch (const Corrupt& error) {
      if (taking || !arrived()) throw Corrupt(advised(error));
      doubts_.emplace_back(error.what());
    } catch (const DiskError& error) {
      if (taking) throw;
      if (!arrived()) throw DiskError(advised(error));
      doubts_.emplace_back(error.what());
    }
    oversized_.store_all();
    if (!stopped && doubts_.empty()) take_unlogged(archive);
  }

  void look_ahead(const std::filesystem::path& archive, const ArchiveReader& own) {
    std::vector<Position> archived = positions_in(Directory(archive), own);
    const LaterChanges later(archive, own, backup_, replay_, reached_.commit, std::move(doubts_));
    kept_changes_ = later.kept_changes();
    accounts_ = later.accounts();
    predecessors_ = later.predecessors();
    predecessors_.in_archive = std::move(archived);
    reached_.warnings = later.warnings();
    if (later.lacks_commits() && !until_) {
      reached_.shortfall =
          "The database went on as a later history, whose commits are missing. Restore a backup of "
          "that one, if there is any";
    }
    if (until_) {
      auto warning =
          keep_undone_check_outs(database_, extents_, own, reached_.commit, later.lacks_commits());
      if (warning) reached_.warnings.push_back(*std::move(warning));
    }
    note_unconfirmed(own);
    if (later.departure() && !until_) {
      reached_.shortfall =
          fmt::format("The database went on {}. Any later commits are missing", *later.departure());
    }
    // An earlier format names no archive, and its mount point must not pass for a new one.
    if (accounts_->archive.path.empty()) accounts_->archive.path = absolute(archive);
  }

  Restored finish(const RestoreOptions& options) {
    if (until_ && !arrived()) {
      throw Misuse(fmt::format("the archive ends at commit {}; give that or less to --until",
                               reached_.commit));
    }
    Accounts accounts = accounts_.value_or(replay_.accounts().value());
    if (options.until == Until(backup_.inventory.commit)) go_back_to_commit(accounts);
    std::ranges::copy(exporter_.adopted_from, std::back_inserter(accounts.server.sources));
    accounts.server.sources.push_back({backup_.inventory.history, reached_.commit});
    reached_.has_administrator = std::ranges::any_of(accounts.by_name, [](const auto& entry) {
      return entry.second.role == Role::administrator;
    });
    if (options.trial) {
      complete(for_another_database(std::move(accounts)), {});
      return reached_;
    }
    const auto anchors = Anchors(accounts.server.origin, Directory(options.folder)).all();
    if (!options.until && !reached_.shortfall) {
      reached_.shortfall = shortfall_shown_by(anchors, {exporter_.lineage, position()},
                                              options.archive.has_value(), predecessors_.lineages);
    }
    for (const Anchor& anchor : anchors)
      note_position(predecessors_.in_anchors, anchor.evidence.position);
    if (!anchors.empty()) note_position(predecessors_.in_anchors, position());
    predecessors_.lineages.push_back(exporter_.lineage);
    if (options.replaced.empty())
      predecessors_.were_running = is_running(anchors, options.archive, accounts.server.origin);
    std::ranges::copy(options.replaced, std::back_inserter(predecessors_.lineages));
    complete(import_credentials(std::move(accounts)), predecessors_);
    return reached_;
  }

  [[nodiscard]] const std::optional<std::string>& missing_objects() const {
    return oversized_.shortfall();
  }

 private:
  [[nodiscard]] bool arrived() const { return until_ == reached_.commit; }

  void go_back_to_commit(Accounts& accounts) {
    std::vector<std::string>& warnings = reached_.warnings;
    const Accounts of_backup = parse_credentials(backup_.inventory.credentials.value());
    if (exporter_.of_commit) {
      const ChangesSinceCommit changes(*exporter_.of_commit, of_backup);
      changes.undo_additions(accounts);
      kept_changes_.insert(kept_changes_.begin(), changes.kept_changes().begin(),
                           changes.kept_changes().end());
      std::ranges::move(changes.warnings(), std::back_inserter(warnings));
    } else if (!exporter_.is_of_commit && of_backup.revision > 0) {
      warnings.push_back(
          since_backups_commit_.empty()
              ? "the backup does not record whether its accounts changed after that commit, so "
                "check `strake user list` and `strake grants`"
              : fmt::format("these changes came after that commit, but are kept since the backup "
                            "has them: {}",
                            fmt::join(since_backups_commit_, ", ")));
    }
  }

  // In the backup's history.
  [[nodiscard]] Position position() const {
    return {.history = backup_.inventory.history,
            .commit = reached_.commit,
            .accounts_revision = replay_.accounts().value().revision};
  }

  // The end of `own` is that of when it was opened, so it shows nothing that the restore has
  // missed.
  [[nodiscard]] std::vector<Position> positions_in(const Directory& archive,
                                                   const ArchiveReader& own) const {
    std::vector<Position> all{position()};
    if (const auto& end = own.end()) note_position(all, position_of(own.history(), *end));
    try {
      const Tenures tenures(archive, own.history(), replay_.accounts().value().server.origin);
      for (const Tenure& tenure : tenures.all()) {
        if (tenure.history == own.history()) continue;
        if (const auto other = archived_position(archive, tenure.history))
          note_position(all, *other);
      }
    } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): LaterChanges warns of it.
    }
    return all;
  }

  void note_upload(const PageRecord& record) {
    if (extents_.at(extent_of(record.page)).file != chunk_file) return;
    if (record.image.find(record_serial)) {
      uploads_.insert(record.page);
    } else {
      uploads_.erase(record.page);
    }
  }

  void complete(const Credentials& credentials, const Predecessors& predecessors) {
    trail_.finish(database_.first_position(credentials.accounts));
    if (auto warning = trail_.warning()) reached_.warnings.push_back(*std::move(warning));
    database_.finish(credentials, predecessors, kept_changes_);
  }

  // A cluster's primary writes the tail beside its standbys, and the end once they have answered.
  void note_unconfirmed(const ArchiveReader& archive) {
    const auto& end = archive.end();
    if (!end || !end->lags) return;
    const CommitNumber confirmed = std::max(end->through.number, backup_.inventory.commit);
    if (reached_.commit <= confirmed) return;
    reached_.warnings.push_back(fmt::format(
        "the commits after {0} may never have been acknowledged, and the cluster may have aborted "
        "them since. To leave them out, restore with --until {0}",
        confirmed));
  }

  void take_unlogged(const ArchiveReader& archive) {
    try {
      replay_.take_unlogged(archive, doubts_);
    } catch (const Corrupt& error) {
      throw Corrupt(fmt::format(
          "{}, or remove that file, restore, and check `strake user list` for revoked accounts",
          error.what()));
    }
  }

  [[noreturn]] static void report_lost_grant() {
    throw Corrupt("the archive lacks ids that were handed out after this backup. Use a later one");
  }

  // The backup may know of more ids than the archive did at that point, and none may come back.
  void take(const ExtentRecord& record) {
    if (record.index > extents_.size()) report_lost_grant();
    if (!merge_grant(extents_, record)) return;
    const ExtentRecord merged{record.index, extents_[record.index]};
    database_.append(merged);
    trail_.take(merged);
  }

  void take(const std::vector<Extent>& extents) {
    for (ExtentIndex index = 0; const Extent& extent : extents) take(ExtentRecord{index++, extent});
  }

  void take(const WholeCommit& commit) {
    for (const Redo& part : commit.parts) {
      for (const PageRedo& redo : part.pages()) {
        if (!issued(extents_, object_id(redo.page, redo.objects.ranges().back().last))) {
          report_lost_grant();
        }
      }
    }
    oversized_.commit(commit.number, commit.parts);
    trail_.take(commit);
    reached_ = {commit.number, commit.time};
  }

  // Each of the archive's files begins with a whole set. That is no change of its own, as new keys
  // are, so one that is news stands for changes that the archive skipped.
  void replay(const AccountRecord& record) {
    const std::uint64_t revision = replay_.accounts().value().revision;
    const std::string key = replay_.accounts().value().server.tls;
    replay_.take(record);
    const Accounts& now = replay_.accounts().value();
    if (now.revision == revision) return;
    if (now.revision == revision + 1 && (!replaces_all(record) || now.server.tls != key)) {
      trail_.take(record);
    } else {
      trail_.skip_to({backup_.inventory.history, record.after, record.revision});
    }
  }

  template <class Other>
  void take(const Other& /*record*/) {}

  std::optional<CommitNumber> until_;
  const Manifest& backup_;
  const Exporter exporter_ = exporter_of(backup_.inventory.credentials.value());
  Restored reached_;
  AccountReplay replay_;
  std::vector<std::string> doubts_;   // Why that may lack changes.
  std::optional<Accounts> accounts_;  // What later changes have left of those.
  std::vector<AccountChange> kept_changes_;
  std::vector<std::string> since_backups_commit_;  // The changes to the accounts that it has.
  Predecessors predecessors_;
  std::vector<Extent> extents_;
  HashSet<PageId> uploads_;  // The pages of the backup's state that have an upload's record.
  NewDatabase database_;
  OversizedPages oversized_{database_};
  RestoredTrail trail_{database_.disk()};
};

std::optional<ArchiveReader> open_archive(const RestoreOptions& options, std::uint64_t history) {
  if (!options.archive) return std::nullopt;
  if (auto archive = ArchiveReader::open(*options.archive, history)) return archive;
  throw WrongFolder(
      fmt::format("{} holds no log of the backup's history, {:016x}; name the folder that the "
                  "server's --archive named",
                  options.archive->string(), history));
}

std::optional<std::string> shortfall_of(const ArchiveReader& archive, CommitNumber backup,
                                        CommitNumber reached) {
  if (auto shortfall = archive.shortfall(reached)) return shortfall;
  const auto& end = archive.end();
  if (!end || end->through.number >= backup) return std::nullopt;
  const CommitNumber last = archive.last_commit().value_or(ArchiveReader::DatedCommit{}).number;
  if (last >= backup) return std::nullopt;
  return fmt::format(
      "The archive ends at commit {}, before the backup, so it is an old copy or was behind. Any "
      "later commits are missing",
      last);
}

CommitNumber last_commit(const Until& until, const BackupReader& backup,
                         const std::optional<ArchiveReader>& archive) {
  const Manifest& manifest = backup.manifest();
  const CommitNumber first = manifest.inventory.commit;
  if (until == Until(first) || (until == Until(manifest.taken) && !archive)) return first;
  const auto* time = std::get_if<WallTime>(&until);
  const bool too_early = time == nullptr
                             ? until < Until(first)
                             : *time < manifest.taken && (backup.dated_by_server() || !archive);
  const std::string holds =
      fmt::format("the backup holds commit {} of {}", first, to_string(manifest.taken));
  if (too_early) throw Misuse(holds + ", which is past --until; use an older backup");
  if (!archive) throw Misuse(holds + "; name an --archive to go further");
  return time == nullptr ? std::get<CommitNumber>(until) : commit_at(*time, backup, *archive);
}

}  // namespace

Restored restore(const RestoreOptions& options, const OnProgress& progress) {
  const BackupReader backup(options.backup);
  const auto archive = open_archive(options, backup.manifest().inventory.history);
  std::optional<CommitNumber> until;
  if (options.until) until = last_commit(*options.until, backup, archive);

  Restorer restorer(options.folder, backup.manifest(), until);
  restorer.copy_pages(backup, progress);
  restorer.copy_owners(backup);
  restorer.copy_trail(backup, options.until == Until(backup.commit().number));
  if (archive) {
    const auto* time = options.until ? std::get_if<WallTime>(&*options.until) : nullptr;
    restorer.roll_forward(*archive, backup.commit(),
                          time != nullptr ? std::optional(*time) : std::nullopt, progress);
    restorer.look_ahead(options.archive.value(), *archive);
  }
  Restored restored = restorer.finish(options);
  if (archive && !until) {
    if (auto shortfall = shortfall_of(*archive, backup.commit().number, restored.commit)) {
      restored.shortfall = std::move(shortfall);
    }
    if (!archive->records_its_end()) {
      restored.warnings.push_back(
          fmt::format("an archive of release 0.1 does not record where it ends, so check that "
                      "commit {} was the last",
                      restored.commit));
    }
  }
  if (const auto& missing = restorer.missing_objects()) {
    restored.shortfall = *missing + (restored.shortfall ? ". " + *restored.shortfall : "");
  }
  for (const auto& revision : backup.left_out()) restored.warnings.push_back(revision.warning());
  return restored;
}

CommitNumber commit_at(WallTime time, const RestoreOptions& options) {
  const BackupReader backup(options.backup);
  return last_commit(time, backup, open_archive(options, backup.manifest().inventory.history));
}

}  // namespace strake::backup

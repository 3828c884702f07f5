#include "cli/stopped_database.hpp"

#include <thread>

#include <fmt/core.h>

#include "archive/link.hpp"
#include "archive/succession.hpp"
#include "archive/timeline.hpp"
#include "cli/streams.hpp"
#include "core/claims/check_out_page.hpp"
#include "folder/anchor_verdict.hpp"
#include "folder/errors.hpp"
#include "folder/inherited_accounts.hpp"
#include "folder/lineage_file.hpp"
#include "net/crypto.hpp"
#include "net/errand.hpp"
#include "runtime/archive/archive_reading.hpp"

namespace strake::cli {
namespace {

// The machine may be small, and little is read. Soon it finds the store quiet, and cleans the log.
constexpr StoreOptions options{.memory_bytes = 256 << 20, .quiet_steps = 4};
// Enough to clean up after the last few commands, so that many in a row do not get slower.
constexpr int upkeep_steps = 16;
constexpr std::chrono::seconds archives_patience{10};

Disk& checked(const Folder& folder, Disk& disk) {
  folder.require_current();
  if (!folder.directory().may_act_for_owner()) {
    throw DiskError(
        fmt::format("the files of {} are another user's, whose server could not use "
                    "any that this made; run it as that user or as root",
                    folder.path().string()));
  }
  require_inherited_accounts(folder, disk);
  return disk;
}

std::optional<AnchorObjection> objection_of_anchors(const Folder& folder, const Accounts& accounts,
                                                    const Store& store) {
  const auto address = last_anchored_address(folder);
  if (!address) return std::nullopt;
  const Anchors anchors(accounts.server.origin, folder.directory());
  const CopyState copy = copy_state(folder.directory(), store);
  return objection_at(*address, anchors, folder, copy);
}

}  // namespace

StoppedDatabase::StoppedDatabase(Folder folder, Descriptor turn)
    : turn_(std::move(turn)),
      folder_(std::move(folder)),
      disk_(folder_.directory()),
      store_(checked(folder_, disk_), server::with_log_kept_for_archive(options),
             net::random_number()),
      accounts_(import_accounts(folder_, store_)),
      archive_(folder_, store_.history(), accounts_) {
  store_.tail().keep_log(archive_.place() || archive_.doubt());
  // Only a server knows whether the archive is required.
  store_.tail().wait_for_follower(!is_archive_skipped(folder_.directory()));
  folder_.directory().force_path();  // It may just have been renamed.
  if (const auto objection = objection_of_anchors(folder_, accounts_, store_)) {
    store_.close();
    refuse_old_folder(folder_.directory(), *objection);
  }
}

AccountAnswer StoppedDatabase::carry_out(const AccountRequest& request) {
  if (request.kind == AccountRequest::Kind::add) folder_.require_keys_of(accounts_);
  if (const auto refusal = refusal_of(request, accounts_)) refusal->raise();
  const auto record = record_for(request, accounts_, folder_.keys());
  if (record && request.kind == AccountRequest::Kind::change_archive)
    consult_archive_before_leaving();
  if (record) log(*record);
  return answer_to(request, accounts_, record.has_value());
}

// No later start would read it. One that hangs or cannot be read proves nothing.
void StoppedDatabase::consult_archive_before_leaving() {
  const auto place = archive_.place();
  if (!place) return;
  const net::Errand<std::optional<std::string>> reading(
      "strake-read",
      [place,
       outline = server::FolderOutline::of(folder_, store_)]() -> std::optional<std::string> {
        try {
          std::ignore = server::read_archive(*place, outline);
        } catch (const ForeignArchive& proof) {
          return proof.what();
        } catch (const Superseded& proof) {
          return proof.what();
        } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): that is no proof.
        }
        return std::nullopt;
      });
  const auto proof = reading.ends_within(archives_patience) ? reading.result() : std::nullopt;
  if (!proof) return;
  archive_is_anothers_ = is_archive_skipped(folder_.directory());
  if (archive_is_anothers_) return;
  store_.close();
  throw Halted(fmt::format(
      "{0}, so {1} is an old disk, and nothing was changed. Serve the current one, or restore. To "
      "keep this one and leave that archive, run `strake archive skip {1}`, and then this again",
      *proof, folder_.path().string()));
}

StoppedDatabase::State StoppedDatabase::migrate(bool ask_archive) {
  if (!store_.accounts()) no_room_for_accounts().raise();
  folder_.require_keys_of(accounts_);
  const auto archive = ask_archive ? archive_.place() : std::nullopt;
  auto unread = archive ? server::require_no_proof_in(*archive, folder_, store_) : std::nullopt;
  folder_.add_checksum();
  return {store_.history(), store_.newest().commit(), store_.accounts().value().revision,
          std::move(unread)};
}

Holdings StoppedDatabase::holdings() {
  Holdings all{.revisions = store_.revisions().all};
  if (store_.head(check_out_page) == 0) return all;
  const Page page = store_.read(check_out_page, store_.newest(), /*bulk=*/false);
  for (const auto& [slot, one] : core::read_check_outs(page)) {
    all.check_outs.push_back({one.number, one.account, one.label});
  }
  return all;
}

// The record decides. Until it is durable the new keys are only a draft, and if that is left behind
// whoever next opens the store makes it the file of keys, or removes it.
void StoppedDatabase::replace_keys() {
  folder_.settle_keys(accounts_);
  const Keys keys = new_keys();
  Accounts rekeyed = accounts_;
  for (auto& [name, account] : rekeyed.by_name) account.verifiers.clear();
  note_ended(rekeyed.server, rekeyed.server.tls);
  ++rekeyed.revision;
  folder_.propose_keys(keys);
  try {
    log(as_record(with_keys(std::move(rekeyed), keys)));
  } catch (const StorageFull&) {
    folder_.settle_keys(accounts_);
    throw;
  }
  try {
    folder_.require_keys_of(accounts_);
  } catch (const DiskError& error) {
    fmt::print(stderr, "strake: the new keys count, and the next start renames their file: {}\n",
               printable(error.what()));
  }
}

void StoppedDatabase::log(const AccountRecord& record) {
  const auto write = [&](const AccountRecord& next) {
    for (Admission admission{}; (admission = store_.write_accounts(next)) != Admission::granted;) {
      if (admission != Admission::later) no_room_for_accounts().raise();
      if (!store_.maintain()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  };
  if (!archive_is_anothers_) {
    server::announce_change(archive_, folder_, store_.history(),
                            {.revision = record.revision, .feared = store_.newest().commit()});
  }
  try {
    if (!store_.accounts()) {
      write(as_record(accounts_));
      remove_inherited_accounts(folder_.directory());
    }
    write(record);
  } catch (const DiskError& error) {
    throw DiskError(fmt::format("{}. The change may or may not have been made; repeat the command",
                                error.what()));
  }
  apply_record(accounts_, record);
  raise_anchors();
}

std::vector<Anchor> StoppedDatabase::anchors() const {
  const auto address = last_anchored_address(folder_);
  if (!address) return {};
  return Anchors(accounts_.server.origin, folder_.directory()).at(*address);
}

// Only for a folder that has served, so that a copy that never does cannot outrank its original.
void StoppedDatabase::raise_anchors() const try {
  for (Anchor& anchor : anchors()) {
    if (anchor.evidence.lineage.generation != lineage_of(folder_.directory()).generation) continue;
    anchor.evidence.position.accounts_revision = accounts_.revision;
    const AnchorFile raised(std::move(anchor));
  }
} catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next start raises them.
}

void StoppedDatabase::close(const server::OnUnarchived& on_unarchived) {
  if (!archive_is_anothers_) server::catch_up_archive(archive_, folder_, store_, on_unarchived);
  try {
    for (int step = 0; step < upkeep_steps; ++step) store_.clean();
    store_.close();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it is like a crash, and loses nothing.
  }
}

}  // namespace strake::cli

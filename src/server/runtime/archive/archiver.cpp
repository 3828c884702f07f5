#include "runtime/archive/archiver.hpp"

#include <limits>

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <strake/errors.hpp>

#include "archive/link.hpp"
#include "base/priority.hpp"
#include "folder/generation.hpp"
#include "net/crypto.hpp"
#include "net/errand.hpp"
#include "runtime/archive/archive_watch.hpp"
#include "store/replica/replica.hpp"

namespace strake::server {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration interval = 100ms;
constexpr Duration retry_interval = 1s;
// How long a start waits for files that were once unreadable.
constexpr Duration passed_files_wait = 1s;
// A commit waits for the write that is under way, for its own, and behind a commit that did both.
constexpr Duration quick_write = ArchiveGate::longest_wait / 4;

}  // namespace

Archiver::Archiver(Setup setup, RevocableRef<Store> store, ArchiveGate& gate, Alarm& alarm)
    : setup_(std::move(setup)),
      store_(std::move(store)),
      gate_(gate),
      alarm_(alarm),
      source_{.history = store_->history(),
              .epochs = store_->epochs(),
              .extents = store_->recovered_extents(),
              .read_before = [this](const auto& entry,
                                    const auto& each) { store_->tail().read_before(entry, each); },
              .replicated = setup_.reign.has_value()},
      pedigree_(pedigree_of(setup_.database, source_.history, store_->accounts())),
      newest_accounts_(mark_of(store_->accounts())) {}

void Archiver::open_gate() {
  gate_.open(store_->epochs().back().after, recovered_revision_,
             /*clients_wait=*/setup_.reign.has_value());
  store_->tail().feed(&gate_);
}

void Archiver::close_gate() {
  store_->tail().feed(nullptr);
  gate_.close();
}

void Archiver::run() {
  try {
    keep_copying();
  } catch (const ForeignArchive& proof) {
    halt(proof);
  }
}

void Archiver::keep_copying() {
  for (bool last = false, worked_before = false;;) {
    if (const auto backup = gate_.take_new_backup()) note_backup(*backup);
    const std::uint64_t announced = gate_.announced();
    const bool worked = try_to_catch_up(last);
    if (!worked) gate_.on_prepared(announced);  // No backup waits for an archive that is stuck.
    if (!worked && unsurveyed_backup_)
      gate_.on_backup_noted(*std::exchange(unsurveyed_backup_, {}));
    if (last) return;
    const bool failed_again = !std::exchange(worked_before, worked) && !worked;
    last = !gate_.wait_for_work(failed_again ? retry_interval : interval, /*eager=*/worked);
  }
}

bool Archiver::try_to_catch_up(bool last) {
  try {
    if (!writer_) open();  // This reads the newest file, and so finds any damage there.
    catch_up(last);
    if (last) writer_->close();
    if (last && fence_) fence_->leave();
    return true;
  } catch (const ForeignArchive&) {
    throw;
  } catch (const std::exception& error) {
    if (dynamic_cast<const storage::LeftBehind*>(&error) != nullptr) unwritten_.reset();
    writer_.reset();
    gate_.on_failure(error.what());
    return false;
  }
}

void Archiver::catch_up(bool last) {
  for (bool more = true; more;) {
    const Time began = gate_.now();
    const bool stale = unwritten_.has_value();
    if (!stale) unwritten_ = read_log();
    write(*unwritten_);
    more = stale || unwritten_->more;
    unwritten_.reset();
    if (!writer_->current_file()) {
      if (more) continue;
      throw ForeignArchive(writer_->folder(), writer_->through().value());
    }
    if (setup_.tail_bytes > 0 && !more) writer_->use_tail(setup_.tail_bytes);
    const bool surveying = survey_if_due(last);
    may_be_skipped_ |= surveying;
    if (!more) end_skip_if_level();
    gate_.on_reached(place_.identity);
    gate_.on_archived(*writer_->through(), writer_->revision(),
                      !more && gate_.now() - began < quick_write);
    writer_->tidy(/*all=*/surveying, setup_.slow_work);
    // A backup is noted between passes, and under load the log may never end.
    if (gate_.backup() && !unsurveyed_backup_ && !surveyor_.is_busy() && !surveying && !last) break;
  }
}

void Archiver::end_skip_if_level() try {
  if (!may_be_skipped_ || gate_.has_let_past(writer_->through().value())) return;
  may_be_skipped_ = false;
  end_skip(setup_.database);
} catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): it tries again after the next survey.
}

void Archiver::halt(const ForeignArchive& proof) {
  alarm_.guard([&] { refuse_old_disk(setup_.database.path(), place_.path, proof); });
  writer_.reset();
  gate_.close();
  gate_.on_failure(proof.what());  // Last, since it lets a start go on to look at the alarm.
}

// From now on the archive need only reach back to this backup.
void Archiver::note_backup(CommitNumber commit) {
  unsurveyed_backup_ = commit;
  next_survey_ = std::max(next_survey_, Survey::soon);
  if (!try_to_load_state()) return;
  const bool first = std::exchange(state_->lacks_backup, false);  // It may precede the first file.
  state_->needed_from = first ? commit : std::max(state_->needed_from.value_or(0), commit);
  shows_no_backup_ = false;
  if (found_empty_) state_->identity.reset();
  std::ignore = try_to_save();  // The next survey tries again, and reports.
}

void Archiver::load_state() {
  const CommitNumber recovered = source_.epochs.back().after;
  const bool unrecorded =
      recovered > 0 && !ArchiveState::is_in(setup_.database) && setup_.is_inherited();
  try {
    saved_ = state_ = ArchiveState::read(setup_.database, source_.history);
  } catch (const Corrupt&) {
    if (gate_.announced() == 0 && !gate_.backup()) throw;
    state_ = ArchiveState::blank(source_.history);  // The backup makes up for what it knew.
  }
  if (!unrecorded) return;
  // A server of 0.1 may have given this folder files, up to any commit.
  state_->identity = place_.identity;
  state_->newest_file = recovered;
  std::ignore = try_to_save();
}

bool Archiver::try_to_load_state() {
  try {
    if (!state_) load_state();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): open() reports it.
  }
  return state_.has_value();
}

void Archiver::open() {
  const bool loaded = try_to_load_state();  // Its failure must not hide an old disk.
  const std::string name = history_folder_name(source_.history);
  const auto found = Directory::find(place_.path / name);
  // Within one founding each primary has all that its predecessor had, and that has looked.
  const bool succeeds = found && setup_.reign && was_claimed(*found, {setup_.reign->founding, 0});
  if (found) {
    require_confirmed_commits(*found, source_.history, source_.epochs);
    require_confirmed_accounts(*found, newest_accounts_);
    const bool waits = std::exchange(starting_, false) && !succeeds;
    passed_.look(*found, source_.history, source_.epochs, newest_accounts_,
                 waits ? passed_files_wait : Duration());
  }
  if (!loaded) load_state();
  if (found && !has_opened_) make_up_for_earlier_releases(*found);
  noted_file_.reset();
  found_empty_ = false;
  source_.newest_file = state_->newest_file;
  const Directory archive = reach_archive();
  require_its_files(archive);
  const auto answer_tenures = setup_.serves ? take_archive_over : require_live;
  answer_tenures(archive, pedigree_);
  const Directory folder = archive.make_child(name);
  if (!found) answer_tenures(archive, pedigree_);  // An archive with no folder records no tenure.
  if (setup_.reign) {
    take_over(folder);
  } else {
    writer_.emplace(folder, source_, setup_.file_bytes,
                    /*for_backup=*/gate_.announced() > afresh_for_);
  }
  const bool was_open = std::exchange(has_opened_, true);
  const bool clients_wait = setup_.reign && !was_open;
  const fs::path last_used = read_link(setup_.database).archive;
  const bool has_moved = last_used != place_.path && !(succeeds && last_used.empty());
  surveyor_.begin_afresh(folder, source_.history, has_moved);
  if (!state_->needed_from) need_all_of(folder);
  next_survey_ = clients_wait ? Survey::soon : Survey::needed;
}

// For a database that knows of no backup.
void Archiver::need_all_of(const Directory& folder) {
  const bool is_fresh = std::exchange(state_->lacks_backup, true) && !state_->newest_file;
  if (const auto files = archived_files(folder); !files.empty()) {
    state_->needed_from =
        start_of(files.front(), header_of(folder, source_.history, files.front()));
  } else if (state_->identity && !is_fresh) {
    state_->needed_from = 0;  // Its files are elsewhere, and nothing says where they began.
    std::ignore = try_to_save();
  }
}

// What they did not record shows only until this run writes to the archive.
void Archiver::make_up_for_earlier_releases(const Directory& folder) {
  const auto from = state_->needed_from;
  shows_no_backup_ = from && shows_no_backup(folder, source_.history, *from);
}

Directory Archiver::reach_archive() {
  // Not the folders above, whose absence may mean that a disk is not mounted.
  if (place_.is_new() && fs::create_directory(place_.path)) Directory(place_.path / "..").force();
  Directory archive = open_archive(place_);
  if (place_.identity != 0) return archive;
  const std::uint64_t identity = claim_identity(archive, setup_.random);
  if (!place_.is_new() && state_->identity) state_->identity = identity;
  place_ = {place_.path, identity, place_.path};
  return archive;
}

// A backup may be a scheduled one, so it does not show that the files are gone for good.
void Archiver::require_its_files(const Directory& archive) {
  if (!state_->has_had_files() || state_->identity != place_.identity) return;
  require_history(archive, source_.history);
  const Directory folder(place_.path / history_folder_name(source_.history));
  found_empty_ = !folder.contains(archive_file_name(state_->newest_file.value_or(0))) &&
                 archived_files(folder).empty();
  if (!found_empty_) return;
  throw Error(fmt::format(
      "{} no longer has its files. Put them back, or take a new backup to begin it afresh",
      place_.path.string()));
}

// A predecessor that is healthy leaves in a moment, which saves making a tail.
void Archiver::take_over(const Directory& folder) {
  constexpr int most_looks = 20;
  await_log();
  for (int look = 0; look < most_looks && has_writer(folder); ++look) {
    std::ignore = gate_.wait_for_work(interval / most_looks, /*eager=*/false);
  }
  if (!fence_) fence_.emplace(*setup_.reign);
  fence_->claim(writer_, folder, source_, setup_.file_bytes,
                /*for_backup=*/gate_.announced() > afresh_for_);
}

LogExcerpt Archiver::read_log() {
  LogExcerpt excerpt = store_->tail().read();
  if (excerpt.skipped) {
    for (ExtentIndex index = 0; const Extent& extent : store_->recovered_extents()) {
      merge_grant(source_.extents, {index++, extent});
    }
  }
  for (const ExtentRecord& grant : excerpt.extents) merge_grant(source_.extents, grant);
  if (excerpt.accounts) source_.accounts = std::move(excerpt.accounts);
  const auto& changes = excerpt.account_records;
  const AccountsMark last = changes.empty() ? mark_of(source_.accounts) : mark_of(changes.back());
  if (last.revision > newest_accounts_.revision) newest_accounts_ = last;
  return excerpt;
}

void Archiver::await_log() {
  gate_.await_log([this] { return store_->tail().is_confirmed(); });
}

// Lets the surveyor tell a file that the writer has just begun from a stranger's.
class Archiver::Writing {
 public:
  explicit Writing(Archiver& archiver) : archiver_(archiver) { ++archiver_.writes_; }
  Writing(const Writing&) = delete;
  Writing& operator=(const Writing&) = delete;
  ~Writing() {
    archiver_.newest_file_ = archiver_.writer_->newest_file();
    ++archiver_.writes_;
    archiver_.writes_.notify_all();
  }

 private:
  Archiver& archiver_;
};

CommitNumber Archiver::newest_file() {
  if (const std::uint64_t writes = writes_; writes % 2 == 1) writes_.wait(writes);
  return newest_file_;
}

void Archiver::write(const LogExcerpt& excerpt) {
  gate_.on_attempt(excerpt.through());
  if (const auto had = writer_->through();
      (had || excerpt.skipped) && had.value_or(0) < excerpt.after) {
    gate_.on_gap(excerpt.after);
    next_survey_ = Survey::needed;
  }
  // The excerpt was read before any later backup chose its state, however slow this write is.
  const std::uint64_t announced = gate_.announced();
  if (announced > afresh_for_) await_log();
  const Writing writing(*this);
  if (announced > afresh_for_ && writer_->begin_afresh(excerpt)) {
    afresh_for_ = announced;
    gate_.on_prepared(announced);
  }
  writer_->append(excerpt, [this] { await_log(); });
  source_.accounts = accounts_after(std::numeric_limits<CommitNumber>::max(),
                                    std::move(source_.accounts), excerpt);
  const auto file = writer_->current_file();
  if (file && !noted_file_) passed_.renew();
  if (std::exchange(noted_file_, file) == file) return;
  state_->identity = place_.identity;
  state_->newest_file = file;
  if (!state_->needed_from) state_->needed_from = excerpt.after;
  next_survey_ = std::max(next_survey_, Survey::soon);
}

bool Archiver::survey_if_due(bool last) {
  const bool waits = next_survey_ == Survey::needed || (last && next_survey_ == Survey::soon);
  if (!waits && !(next_survey_ == Survey::soon ? !surveyor_.is_busy() : surveyor_.is_due())) {
    return false;
  }
  std::ignore = open_archive(place_);
  passed_.look(writer_->folder(), source_.history, source_.epochs, newest_accounts_);
  std::optional<std::string> problem = try_to_save();
  if (!problem && (state_->lacks_backup || shows_no_backup_)) {
    problem =
        "the archive has no backup to carry forward, so it cannot restore this history; take a new "
        "backup";
  }
  next_survey_ = Survey::when_due;
  ArchiveSurveyor::Order order{.folder = writer_->folder(),
                               .needed_from = state_->needed_from.value(),
                               .newest = {writer_->current_file().value(), writer_->forced_bytes()},
                               .problem = std::move(problem),
                               .backup = std::exchange(unsurveyed_backup_, std::nullopt)};
  if (!waits) {
    surveyor_.survey(std::move(order));
  } else if (!surveyor_.glance(order)) {
    next_survey_ = Survey::soon;
  }
  return true;
}

// Returns the problem, if there is one. It must not stop the archive, as the database's disk may
// be the one that is failing.
std::optional<std::string> Archiver::try_to_save() {
  try {
    if (state_ != saved_) state_->write(setup_.database);
    saved_ = state_;
    if (writer_ && writer_->current_file()) {  // It has accepted this database.
      link_archive(setup_.database, place_.path / history_folder_name(source_.history));
    }
    return std::nullopt;
  } catch (const Error& error) {
    return fmt::format("the archive's state cannot be recorded: {}", error.what());
  }
}

ArchiverThread::ArchiverThread(const ArchivePlace& archive, const Folder& folder,
                               const RevocableRef<Store>& store, ArchiveGate& gate, Alarm& alarm,
                               Use use)
    : archiver_(
          {.archive = archive,
           .database = folder.directory(),
           .random = net::random_number(),
           .is_inherited = [&folder] { return folder.is_inherited(); },
           .tail_bytes = use == Use::catching_up ? 0 : ArchiveTail::usual_bytes,
           .reign = use == Use::succeeding ? std::optional(store->replica().log().progress().term)
                                           : std::nullopt,
           .serves = use != Use::catching_up},
          store, gate, alarm),
      thread_(net::start_thread("strake-archive", [this] {
        set_priority(Priority::urgent);  // Commits wait for it, as for the log's thread.
        archiver_.run();
      })) {
  archiver_.open_gate();
}

struct Archiving::Parts {
  Parts(const ArchivePlace& archive, Folder database, Store& lent,
        std::shared_ptr<ArchiveGate> kept, ArchiverThread::Use use, OnProof& listener)
      : store(lent),
        on_proof(listener),
        folder(std::move(database)),
        gate(std::move(kept)),
        archiver(archive, folder, store, *gate, alarm, use) {}

  void report_proof() noexcept {
    try {
      on_proof->operator()(alarm);
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): it has been left behind.
    }
  }

  const RevocableRef<Store> store;
  const RevocableRef<OnProof> on_proof;
  const Folder folder;
  const std::shared_ptr<ArchiveGate> gate;
  Alarm alarm{[this] { report_proof(); }};
  ArchiverThread archiver;
};

Archiving::Archiving(const ArchivePlace& archive, const Folder& folder, Store& store,
                     std::shared_ptr<ArchiveGate> gate, ArchiverThread::Use use, OnProof on_proof)
    : on_proof_(std::move(on_proof)),
      parts_(std::make_shared<Parts>(archive, folder, store, std::move(gate), use, on_proof_)) {}

// NOLINTNEXTLINE(bugprone-exception-escape): failing here is a crash, which recovery handles.
Archiving::~Archiving() {
  if (!patience_) return;
  const RevocableRef<Store> lent = parts_->store;
  parts_->on_proof.take_back();
  parts_->archiver.finish();
  const auto last_owner = std::make_shared<std::shared_ptr<Parts>>(std::move(parts_));
  const net::Errand<> leaving("strake-archive", [last_owner] { last_owner->reset(); });
  if (!leaving.ends_within(*patience_))
    spdlog::warn("the archive does not answer, so it is left without the last commits");
  lent.take_back();
}

bool Archiving::has_halted() const { return parts_->alarm.sounded(); }

}  // namespace strake::server

#pragma once
#include <thread>

#include "archive/fence.hpp"
#include "archive/identity.hpp"
#include "archive/passed_files.hpp"
#include "archive/state.hpp"
#include "archive/writer.hpp"
#include "base/alarm.hpp"
#include "folder/folder.hpp"
#include "runtime/archive/archive_gate.hpp"
#include "runtime/archive/archive_surveyor.hpp"
#include "runtime/threads/revocable_ref.hpp"

namespace strake::server {

// Copies the log to an archive as it is forced, and watches that the
// archive still carries the newest backup to the present. No failure of it stops the server: it
// tells the gate, and keeps trying. But if the archive proves the database an old copy, it sounds
// the alarm with Halted: before open_gate() returns, unless the archive cannot be read by then.
class Archiver {
 public:
  struct Setup {
    ArchivePlace archive;
    Directory database;
    std::uint64_t random = 0;  // The identity of an archive that has none.
    // Whether release 0.1 has served it.
    std::function<bool()> is_inherited = [] { return false; };
    std::uint64_t file_bytes = 256 << 20;
    std::uint64_t tail_bytes = ArchiveTail::usual_bytes;  // Zero for none.
    std::launch slow_work = std::launch::async;           // Forcing files, and reading bad ones.
    std::optional<Term> reign;                            // For a primary of a cluster.
    bool serves = true;                                   // A command takes no archive over.
  };

  Archiver(Setup setup, RevocableRef<Store> store, ArchiveGate& gate, Alarm& alarm);

  // For a thread of its own. Once the gate is closed, it makes one last attempt to copy all that
  // has been forced.
  void run();
  void open_gate();
  void close_gate();

 private:
  class Writing;

  void keep_copying();
  [[nodiscard]] bool try_to_catch_up(bool last);
  void catch_up(bool last);
  void end_skip_if_level();
  void halt(const ForeignArchive& proof);
  void note_backup(CommitNumber commit);
  void load_state();
  [[nodiscard]] bool try_to_load_state();
  void open();
  void take_over(const Directory& folder);
  void make_up_for_earlier_releases(const Directory& folder);
  void need_all_of(const Directory& folder);
  [[nodiscard]] Directory reach_archive();
  void require_its_files(const Directory& archive);
  [[nodiscard]] LogExcerpt read_log();
  void await_log();
  void write(const LogExcerpt& excerpt);
  [[nodiscard]] bool survey_if_due(bool last);
  [[nodiscard]] CommitNumber newest_file();
  [[nodiscard]] std::optional<std::string> try_to_save();

  const Setup setup_;
  const RevocableRef<Store> store_;
  ArchiveGate& gate_;
  Alarm& alarm_;

  ArchivePlace place_ = setup_.archive;  // With the identity, once it has been reached.
  ArchiveSource source_;
  const Pedigree pedigree_;
  AccountsMark newest_accounts_;  // The last that were recovered, or read from the log since.
  const std::uint64_t recovered_revision_ = newest_accounts_.revision;
  std::optional<ArchiveState> state_;
  std::optional<ArchiveState> saved_;
  bool starting_ = true;
  bool shows_no_backup_ = false;
  bool found_empty_ = false;  // Where it had files.

  std::optional<ArchiveFence> fence_;
  std::optional<ArchiveWriter> writer_;
  PassedFileWatch passed_{setup_.slow_work};
  std::optional<CommitNumber> noted_file_;  // The writer's, as `state_` has it.
  std::optional<LogExcerpt> unwritten_;
  std::uint64_t afresh_for_ = 0;  // How many backups had been announced when it began a file.
  // A survey is `needed` if health could be untrue without it. Commits then wait for a glance at
  // the newest files, and the rest follow `soon`.
  enum class Survey : std::uint8_t { when_due, soon, needed };
  Survey next_survey_ = Survey::when_due;
  std::optional<CommitNumber> unsurveyed_backup_;
  bool has_opened_ = false;
  bool may_be_skipped_ = true;  // It looks only once for each survey.

  // It is odd while the writer may be beginning a file.
  std::atomic<std::uint64_t> writes_ = 0;
  std::atomic<CommitNumber> newest_file_ = 0;
  ArchiveSurveyor surveyor_{gate_, [this] { return newest_file(); }, setup_.slow_work};
};

// Runs an archiver on a thread, and opens its gate.
class ArchiverThread {
 public:
  // A cluster's primary is `succeeding` another.
  enum class Use : std::uint8_t { serving, succeeding, catching_up };

  ArchiverThread(const ArchivePlace& archive, const Folder& folder,
                 const RevocableRef<Store>& store, ArchiveGate& gate, Alarm& alarm, Use use);
  ArchiverThread(const ArchiverThread&) = delete;
  ArchiverThread& operator=(const ArchiverThread&) = delete;
  ~ArchiverThread() { finish(); }
  // Begins the last attempt, and does not wait for it.
  void finish() {
    if (!std::exchange(finishing_, true)) archiver_.close_gate();
  }

 private:
  Archiver archiver_;
  bool finishing_ = false;
  std::jthread thread_;
};

// A server's archiver, which owns or can lose all that it uses. So one that hangs can be left
// behind.
class Archiving {
 public:
  // Is given the alarm that has sounded, on the archiver's thread.
  using OnProof = std::function<void(const Alarm&)>;

  Archiving(const ArchivePlace& archive, const Folder& folder, Store& store,
            std::shared_ptr<ArchiveGate> gate, ArchiverThread::Use use, OnProof on_proof);
  Archiving(const Archiving&) = delete;
  Archiving& operator=(const Archiving&) = delete;
  // Waits for the last commits to be copied.
  // NOLINTNEXTLINE(bugprone-exception-escape): failing here is a crash, which recovery handles.
  ~Archiving();

  [[nodiscard]] bool has_halted() const;
  // From now on, that waits no longer than this.
  void limit_wait(Duration patience) { patience_ = patience; }

 private:
  struct Parts;

  OnProof on_proof_;
  std::shared_ptr<Parts> parts_;
  std::optional<Duration> patience_;
};

}  // namespace strake::server

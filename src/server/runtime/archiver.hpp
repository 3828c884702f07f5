#pragma once
#include <thread>

#include "base/alarm.hpp"
#include "folder/archive_passed.hpp"
#include "folder/archive_state.hpp"
#include "folder/archive_survey.hpp"
#include "folder/archive_writer.hpp"
#include "folder/folder.hpp"
#include "runtime/archive_gate.hpp"
#include "runtime/loan.hpp"

namespace strake::server {

// Copies the log to an archive as it is forced, on a thread of its own, and watches that the
// archive still carries the newest backup to the present. No failure of it stops the server: it
// tells the gate, and keeps trying. But if the archive proves the database an old copy, it sounds
// the alarm with Halted: before the constructor returns, unless the archive cannot be read by then.
class Archiver {
 public:
  // A cluster's new primary is `succeeding` another.
  enum class Use : std::uint8_t { serving, succeeding, catching_up };

  Archiver(const std::filesystem::path& archive, const Folder& folder, Loan<Store> store,
           ArchiveGate& gate, Alarm& alarm, Use use = Use::serving);
  Archiver(const Archiver&) = delete;
  Archiver& operator=(const Archiver&) = delete;
  // Makes one last attempt to copy all that has been forced.
  ~Archiver();
  // Begins that attempt, and does not wait for it.
  void finish();

 private:
  struct Reading {
    std::chrono::system_clock::time_point time;
    LogExcerpt excerpt;
  };

  void run();
  [[nodiscard]] bool try_to_catch_up(bool last);
  void halt(const ForeignArchive& proof);
  void note_backup(CommitNumber commit);
  void load_state();
  [[nodiscard]] bool try_to_load_state();
  void open();
  void look_for_a_later_history();
  [[nodiscard]] Reading read_log();
  void await_log();
  void write(const Reading& reading);
  void survey();
  [[nodiscard]] std::optional<std::string> try_to_save();

  const std::filesystem::path archive_;
  const Folder& folder_;
  const Loan<Store> store_;
  ArchiveGate& gate_;
  Alarm& alarm_;
  const Use use_;

  ArchiveSource source_;
  AccountsMark newest_accounts_;  // The last that were recovered, or read from the log since.
  std::optional<ArchiveState> state_;
  std::optional<ArchiveState> saved_;
  bool finishing_ = false;
  bool starting_ = true;
  bool linked_ = false;
  bool found_empty_ = false;  // Where it had files.

  std::optional<ArchiveWriter> writer_;
  std::optional<ArchiveSurvey> survey_;
  PassedFileWatch passed_;
  std::optional<CommitNumber> noted_file_;  // The writer's, as `state_` has it.
  std::optional<Reading> unwritten_;
  std::uint64_t afresh_for_ = 0;  // How many backups had been announced when it began a file.
  Time survey_due_;
  std::jthread thread_;
};

}  // namespace strake::server

#pragma once
#include <set>

#include "archive/tenure.hpp"
#include "backup/account_replay.hpp"
#include "backup/format.hpp"
#include "backup/new_database.hpp"

namespace strake::backup {

// What an archive knows of the time after a restored state: in the backup's history, and in those
// under which a restore or an adoption carried the database on. What cannot be read is a warning.
class LaterChanges {
 public:
  // `restored` has taken the log up to that state, which has `commit`. `doubts` say why it may lack
  // changes.
  LaterChanges(const std::filesystem::path& archive, const ArchiveReader& own,
               const Manifest& backup, const AccountReplay& restored, CommitNumber commit,
               std::vector<std::string> doubts);

  // The restored accounts, less what was revoked or ungranted later, and with the newest keys.
  [[nodiscard]] const Accounts& accounts() const { return accounts_; }
  // What was taken away, for the restored trail. Each leaves accounts() as they are.
  [[nodiscard]] const std::vector<AccountChange>& kept_changes() const { return kept_changes_; }
  // They name each later history, and each later change to the accounts.
  [[nodiscard]] std::vector<std::string> warnings() const;
  // Whether the database has gone on in a later history, with commits that no restore from this
  // backup can have. One that it has gone back from does not count.
  [[nodiscard]] bool lacks_commits() const { return lacks_commits_; }
  // How the backup's history went on, if it has left this archive.
  [[nodiscard]] const std::optional<std::string>& departure() const { return departure_; }
  // Every history of the database counts here, whether or not it is later.
  [[nodiscard]] const Predecessors& predecessors() const { return predecessors_; }

 private:
  // How one history's accounts changed, as far as the archive has it.
  struct Span {
    Accounts first;
    Accounts newest;
    std::string where;  // For messages.
    bool given_up = false;
    std::size_t depth = 0;  // How many generations it had replaced. Zero before format 6.
    Grants untouched{};     // Restored ones that it lacks only since it never had them.

    // Digests of the salts and keys that were revoked or replaced within it.
    [[nodiscard]] std::set<std::uint64_t> ended() const;
  };

  [[nodiscard]] std::optional<Span> look_at(const ArchiveReader& other, const ArchiveReader& own,
                                            const Tenures& tenures);
  [[nodiscard]] bool note_commits(const ArchiveReader& other, const ArchiveReader& own,
                                  bool follows, bool given_up);
  [[nodiscard]] bool began_past_restored_state(const Accounts& first) const;
  void name_missing_successors(const Tenures& tenures);
  void note_predecessor(std::uint64_t history);
  void note_given_up(const Span& span);
  void keep_revocations(const Span& span);
  void keep_urls(const Span& span);
  void note_additions(const Span& span);
  void note_absences(const Span& span);

  const std::filesystem::path archive_;
  const Manifest& backup_;
  const CommitNumber commit_;
  Predecessors predecessors_;
  Accounts accounts_;
  std::set<std::uint64_t> known_;  // Digests of the salts that need no naming as additions.
  std::vector<std::string> histories_;
  bool lacks_commits_ = false;
  std::optional<std::string> departure_;
  std::vector<std::string> kept_;
  std::vector<AccountChange> kept_changes_;
  std::vector<std::string> undone_;
  std::vector<std::string> doubts_;
};

}  // namespace strake::backup

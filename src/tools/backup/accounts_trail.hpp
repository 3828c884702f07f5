#pragma once
#include "backup/archive_reader.hpp"
#include "backup/format.hpp"

namespace strake::backup {

// Follows the keys and accounts through a restore, by one rule: what it gives is what a server
// recorded for that point and is also the archive's newest, or else a caution says how it differs,
// or that it cannot know.
class AccountsTrail {
 public:
  explicit AccountsTrail(protocol::Credentials of_backup) : trail_{std::move(of_backup)} {}

  // From the log. `past_backup` says whether a commit lies between the backup and them.
  void take(const protocol::Credentials& logged, bool past_backup);
  // The last of the log has been taken, and it had a commit after the backup's.
  void caution_of_older();
  // The restore has stopped before a commit that was made at `next`.
  void stop_before(WallTime next, const ArchiveReader& archive);
  // It has read all of the log. Throws Corrupt or DiskError.
  void end(const ArchiveReader& archive);
  // It has the commit that it wanted, but cannot read on to the next. Throws Corrupt or DiskError.
  void break_off(const ArchiveReader& archive);
  // After any of those three, if the restore may have left some of the log unread.
  void look_at_the_rest(const ArchiveReader& archive);
  // Last of all. A restore or an adoption may have carried the database on under another history.
  void look_at_other_histories(const std::filesystem::path& archive, std::uint64_t own);

  [[nodiscard]] const protocol::Credentials& credentials() const { return trail_.back(); }
  [[nodiscard]] const std::vector<std::string>& cautions() const { return cautions_; }

 private:
  // The archive's newest, if they are later than credentials(). Cautions if it cannot tell.
  [[nodiscard]] std::optional<protocol::Credentials> later_in(const ArchiveReader& archive);
  [[nodiscard]] std::optional<protocol::Credentials> require_later_in(const ArchiveReader& archive);
  void look_at(const std::filesystem::path& archive, std::uint64_t history);
  void caution_of_unfinished(const ArchiveReader& archive);
  void caution_of_unknown(const std::exception& error);
  void caution(std::string_view what, const protocol::Credentials& from,
               const protocol::Credentials& to);

  std::vector<protocol::Credentials> trail_;    // The backup's come first.
  std::optional<protocol::Credentials> older_;  // The last logged, if they were passed over.
  std::uint64_t revision_in_file_ = 0;          // Of the archive's `accounts`, once that is read.
  std::vector<std::string> cautions_;
};

}  // namespace strake::backup

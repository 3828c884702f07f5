#pragma once
#include "backup/archive_reader.hpp"
#include "runtime/archive/archiver.hpp"
#include "sim/cluster/cluster.hpp"
#include "sim/seeds/frail_folder.hpp"

namespace strake::sim {

// Gives a server, or each primary of a cluster, the real archiver and its gate, takes backups now
// and then, and restores them: while the server runs, after each crash, and at the end.
class Vault {
 public:
  using Complain = std::function<void(std::string)>;

  // Before the server's first start.
  Vault(World& world, Complain complain);
  Vault(Cluster& cluster, Complain complain);
  Vault(const Vault&) = delete;
  Vault& operator=(const Vault&) = delete;
  // Stops the servers, which have no archive from then on.
  ~Vault();

  // Once the faults are over and all commits have ended. The archive must become healthy, and every
  // restore so far must have given only commits that the database has.
  void audit();

 private:
  class Run;

  struct Copy {
    CommitId commit;
    std::vector<Extent> extents;
    std::map<PageId, Page> pages;  // None is empty.
  };

  Vault(Scheduler& scheduler, ServerOptions& options, Complain complain);
  [[nodiscard]] bool has_files() const;
  [[nodiscard]] bool faults_last() const;
  void maybe_stall();
  [[nodiscard]] bool on_members_operation(const SimDisk::Operation& operation);
  [[nodiscard]] static Copy copy_of(Store& store);
  // Carries it as far as the archive goes, or as it can before it throws Error.
  void restore(Copy& backup);
  void apply(const WholeCommit& commit, Copy& backup);
  // Gives the last commit that the files or the end have.
  CommitNumber note_ends(const backup::ArchiveReader& archive);
  void try_newest_backup();

  Scheduler& scheduler_;
  ServerOptions& options_;
  Server* server_ = nullptr;  // One of these two.
  Cluster* cluster_ = nullptr;
  Complain complain_;
  FrailFolder folder_;
  server::Archiver::Setup setup_;
  std::uint64_t stall_odds_;
  std::uint64_t read_failure_odds_;  // Zero for never.
  bool required_;
  Duration backup_interval_;

  Run* run_ = nullptr;         // The newest, while it lasts.
  std::vector<Run*> runs_;     // A primary that has been replaced may have reported a gap too.
  std::optional<Term> reign_;  // Of that.
  bool auditing_ = false;
  bool restoring_ = false;
  std::vector<Copy> backups_;
  // What was last let through while no problem was reported, and the newest backup then.
  CommitNumber promised_ = 0;
  std::size_t promised_from_ = 0;
  CommitNumber confirmable_ = 0;  // If it is required. That holds whatever is reported.
  bool has_gap_ = false;
  std::map<CommitNumber, std::uint64_t> restored_;  // A checksum of each that a restore has given.
  std::set<std::pair<CommitNumber, std::uint64_t>> archived_;  // Where they ended, with the epoch.
};

}  // namespace strake::sim

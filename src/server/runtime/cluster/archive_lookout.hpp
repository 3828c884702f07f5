#pragma once
#include "archive/mark.hpp"
#include "cluster/messages.hpp"
#include "cluster/status.hpp"
#include "net/errand.hpp"
#include "runtime/archive/archive_choice.hpp"
#include "runtime/cluster/archive_posts.hpp"
#include "store/replica/log_outline.hpp"

namespace strake::server {

// Looks for a member's archive twice a second, on a thread that is left behind if the archive
// hangs. While nobody serves, it also judges the member's log by it. While another member serves,
// it marks an archive that is not the one which that member writes, or which that member cannot
// mark. For the member's thread.
class ArchiveLookout {
 public:
  ArchiveLookout(std::shared_ptr<const ArchiveChoice> choice, const Folder& folder)
      : choice_(std::move(choice)), folder_(folder) {}

  // Throws WrongFolder if the member names another archive than the one that the cluster has. One
  // that appears there later is only a problem, since `archive set` may be about to log it.
  void advance(const cluster::Status& status, const cluster::Address& self,
               const std::function<std::optional<LogOutline>()>& outline, Time now);

  void hear(const ArchiveWritten& written);
  // The answer is there to be taken after a while, unless the archive hangs.
  void check(const ArchiveClaimed& claim);
  [[nodiscard]] std::optional<ArchiveChecked> take_check();
  // Likewise.
  void mark(const ArchiveLacks& lacks) { to_mark_.raise(lacks.mark); }
  [[nodiscard]] std::optional<ArchiveMarked> take_marked();
  [[nodiscard]] bool has_seen_a_primary_there() const { return sharing_ == Sharing::shared; }

  // These three are as in cluster::Report.
  [[nodiscard]] bool is_ahead() const { return verdict_ == Verdict::ahead; }
  [[nodiscard]] bool lacks_archive() const { return lacks_ || sharing_ == Sharing::apart; }
  [[nodiscard]] cluster::ArchiveWait wait() const;
  // Whether a verdict is still worth waiting for.
  [[nodiscard]] bool is_awaited(Time now) const;

  // These two are for any thread. The first reads the member's folder.
  void look_for_skip();
  void add_problems_to(std::vector<std::string>& problems) const;

 private:
  enum class Verdict : std::uint8_t { none, level, ahead };
  // Whether the last primary that wrote an archive did so in this member's folder.
  enum class Sharing : std::uint8_t { unknown, shared, apart };
  // A missing lock counts only between two posts that say that the primary holds it.
  enum class Comparison : std::uint8_t { none, told, looking, found_no_writer };
  struct Sighting {
    std::optional<std::string> lack;
    Verdict verdict = Verdict::none;
    std::exception_ptr refusal;
    bool has_writer = false;
  };

  static Sighting look(const ArchivePlace& place, const Folder& folder, std::uint64_t history,
                       std::optional<LogOutline> log, const ArchiveMark& lacked,
                       bool primary_writes);
  void take(const Sighting& sighting, bool log_is_current);
  void follow(const std::optional<cluster::Address>& primary, const cluster::Address& self);
  void compare(const Sighting& sighting);
  void set_sharing(Sharing sharing);
  void set_lack(std::optional<std::string> lack);

  const std::shared_ptr<const ArchiveChoice> choice_;
  const Folder& folder_;
  std::optional<net::Errand<Sighting>> look_;
  ArchivePlace sought_;
  Time began_ = Time::min();
  bool judges_ = false;  // That look was given the log, which has not grown since.
  bool has_judged_ = false;
  Verdict verdict_ = Verdict::none;
  bool lacks_ = false;
  std::optional<cluster::Address> primary_;
  ArchiveMark primarys_;  // How far it has gone.
  Comparison comparison_ = Comparison::none;
  Sharing sharing_ = Sharing::unknown;
  std::optional<net::Errand<ArchiveChecked>> check_;
  ArchiveMark to_mark_;  // Once that errand has ended:
  std::optional<net::Errand<ArchiveMarked>> marking_;
  bool was_only_another_ = true;  // Each look for a logged archive has found another.
  bool has_seen_service_ = false;
  std::atomic<bool> skipped_ = false;

  mutable Mutex mutex_;
  std::optional<std::string> lack_ STRAKE_GUARDED_BY(mutex_);
  bool is_apart_ STRAKE_GUARDED_BY(mutex_) = false;
  bool is_primary_ STRAKE_GUARDED_BY(mutex_) = false;  // Its archiver then says all that.
};

}  // namespace strake::server

#include "runtime/archive_wait.hpp"

#include <spdlog/spdlog.h>

#include "archive/link.hpp"
#include "base/mutex.hpp"
#include "core/status.hpp"
#include "folder/errors.hpp"
#include "folder/generation.hpp"
#include "runtime/archive/archive_watch.hpp"
#include "runtime/monitor/monitor.hpp"
#include "runtime/threads/stop_signals.hpp"

namespace strake::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration usual_reading = 1s;
constexpr Duration look_interval = 100ms;
constexpr Duration between_reading_accounts = 1s;

// Returns why it cannot judge yet. A new history takes the archive over before any commit, or
// nothing would bar the earlier folder.
std::optional<std::string> try_to_read(const ArchivePlace& place, const FolderOutline& outline) {
  try {
    require_no_other_archive(place, outline.folder);
    if (const auto archive = read_archive(place, outline)) {
      take_archive_over(*archive,
                        pedigree_of(outline.folder.directory(), outline.history, outline.accounts));
    }
    return std::nullopt;
  } catch (const DiskError& error) {
    return error.what();
  }
}

ArchiveSetting setting_in(const std::optional<Accounts>& accounts) {
  return accounts ? accounts->archive : ArchiveSetting();
}

// What a server does in place of serving.
class Vigil {
 public:
  Vigil(const net::Address& metrics, const Folder& folder, const std::string& why)
      : database_(folder.path()) {
    tell(why);
    monitor_.emplace(metrics, [this] {
      const MutexLock lock(mutex_);
      return core::Report().to_json({}, report_);
    });
  }

  [[nodiscard]] bool is_stopped() const { return stopped_; }

  void tell(const std::string& why) {
    const std::vector problems{fmt::format(
        "nobody is served until the archive has been read, since this disk may be older: {}. To "
        "serve without that check, run `strake archive skip {}`",
        why, database_.string())};
    const MutexLock lock(mutex_);
    if (std::exchange(report_.problems, problems) != problems) spdlog::error("{}", problems[0]);
  }

 private:
  const std::filesystem::path database_;
  Mutex mutex_;
  core::HostReport report_ STRAKE_GUARDED_BY(mutex_);
  std::atomic<bool> stopped_ = false;
  StopSignals signals_{[this] { stopped_ = true; }};
  std::optional<Monitor> monitor_;
};

// Why to go on waiting after that reading. The next start judges any refusal.
std::optional<std::string> obstacle_after(const net::Errand<std::optional<std::string>>& reading,
                                          bool was_missing) {
  try {
    return reading.result();
  } catch (const WrongFolder& another) {
    if (was_missing) return another.what();  // `archive set` may be about to log that one.
  } catch (const Error&) {                   // NOLINT(bugprone-empty-catch): see above.
  }
  return std::nullopt;
}

}  // namespace

ArchiveWait::ArchiveWait(net::Address metrics)
    : metrics_(std::move(metrics)), patience_(usual_reading) {}

void ArchiveWait::begin_reading() {
  began_ = LeaseClock::now();
  reading_.emplace("strake-inquiry", std::bind_front(try_to_read, place_, outline_.value()));
}

bool ArchiveWait::is_over(const ArchivePlace& place, const Folder& folder, const Store& store) {
  place_ = place;
  outline_ = FolderOutline::of(folder, store);
  const bool skipped = is_archive_skipped(folder.directory());
  begin_reading();
  if (!reading_->ends_within(skipped ? usual_reading : patience_)) return skipped;
  try {
    return !reading_->result() || skipped;
  } catch (const ForeignArchive& proof) {
    refuse_old_disk(folder.path(), place.path, proof);
  } catch (const Superseded& proof) {
    refuse_superseded(folder, proof);
  }
}

// No verdict counts here, since commands may have changed the folder.
Ending ArchiveWait::sit_out() {
  const Folder& folder = outline_.value().folder;
  std::optional<Vigil> vigil;
  bool was_missing = false;
  for (Time accounts_due; !is_archive_skipped(folder.directory());) {
    if (vigil && vigil->is_stopped()) return Ending::stopped;
    if (LeaseClock::now() >= accounts_due) {
      const auto accounts = accounts_if_any(folder);
      if (accounts && accounts->archive != setting_in(outline_->accounts))
        return Ending::archive_changed;
      accounts_due = LeaseClock::now() + between_reading_accounts;
    }
    const bool ended = reading_->ends_within(look_interval);
    const std::optional<std::string> obstacle =
        ended ? obstacle_after(*reading_, was_missing) : place_.path.string() + " has not answered";
    was_missing |= ended;
    patience_ = usual_reading + 2 * (LeaseClock::now() - began_);
    if (!obstacle) break;
    if (!vigil) vigil.emplace(metrics_, folder, *obstacle);
    vigil->tell(*obstacle);
    if (!ended) continue;
    std::this_thread::sleep_for(look_interval);
    begin_reading();
  }
  return vigil && vigil->is_stopped() ? Ending::stopped : Ending::awaits_archive;
}

}  // namespace strake::server

#include "runtime/archive_wait.hpp"

#include <future>

#include <spdlog/spdlog.h>

#include "archive/link.hpp"
#include "archive/state.hpp"
#include "base/mutex.hpp"
#include "core/status.hpp"
#include "folder/errors.hpp"
#include "folder/generation.hpp"
#include "net/threads.hpp"
#include "runtime/archive/archive_hooks.hpp"
#include "runtime/archive/archive_watch.hpp"
#include "runtime/monitor/monitor.hpp"
#include "runtime/threads/stop_signals.hpp"
#include "store/recovery/ownership.hpp"

namespace strake::server {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration usual_reading = 1s;
constexpr Duration link_interval = 100ms;

// Judges a database by its archive. It owns all that it uses, since a disk may hold it for ever.
class ArchiveInquiry {
 public:
  ArchiveInquiry(const std::optional<fs::path>& named, const Folder& folder, const Store& store)
      : named_(named ? std::optional(fs::absolute(*named)) : std::nullopt),
        folder_(folder),
        link_(read_link(folder.directory())),
        state_(ArchiveState::blank(store.history())),
        pedigree_(pedigree_of(folder.directory(), store.history(), store.accounts())),
        epochs_(store.epochs()),
        accounts_(mark_of(store.accounts())) {
    try {
      state_ = ArchiveState::read(folder.directory(), store.history());
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the archiver reports it.
    }
  }

  [[nodiscard]] const Folder& folder() const { return folder_; }
  [[nodiscard]] std::string silence() const {
    const bool both = named_ && !link_.archive.empty() && !is_same(*named_, link_.archive);
    return fmt::format("{}{} has not answered", named_.value_or(link_.archive).string(),
                       both ? " or " + link_.archive.string() : "");
  }

  // Returns why it cannot judge yet.
  [[nodiscard]] std::optional<std::string> attempt() const {
    try {
      const bool found = named_ && judge_by(*named_, is_known(*named_));
      if (!link_.archive.empty() && !(named_ && is_same(*named_, link_.archive))) {
        // One that was moved has all that it had. A copy's path may be of another machine.
        judge_by(link_.archive, named_ && leads_to_same(*named_, link_.archive)
                                    ? is_known(link_.archive)
                                    : link_.reached && link_.is_own && !found);
      }
      if (named_) take_over(*named_);
      return std::nullopt;
    } catch (const Superseded&) {
      throw;
    } catch (const Halted&) {
      throw;
    } catch (const CopiedFolder&) {
      throw;
    } catch (const Error& error) {
      return error.what();
    }
  }

 private:
  static bool is_same(const fs::path& one, const fs::path& other) {
    return ArchiveState::place_of(one) == ArchiveState::place_of(other);
  }

  static bool leads_to_same(const fs::path& one, const fs::path& other) {
    try {
      return is_same(fs::weakly_canonical(one), fs::weakly_canonical(other));
    } catch (const fs::filesystem_error&) {
      return false;
    }
  }

  // Before any commit, or nothing would bar the earlier folder.
  void take_over(const fs::path& path) const {
    std::optional<Directory> archive;
    try {
      archive.emplace(path);
    } catch (const DiskError&) {
      return;  // It is not needed, and the archiver reports it.
    }
    take_archive_over(*archive, pedigree_);
  }

  // Whether it is known to have files. A restore that was given none may follow their loss.
  [[nodiscard]] bool is_known(const fs::path& archive) const {
    return (state_.place && is_known_place(folder_.directory(), state_, archive)) ||
           (link_.reached && is_same(archive, link_.archive));
  }

  // Says whether the history has a folder there.
  bool judge_by(const fs::path& path, bool needed) const {  // NOLINT(modernize-use-nodiscard)
    std::optional<Directory> own;
    try {
      const bool of_its_own = state_.newest_file || link_.reached;
      if (needed) require_mounted(folder_.directory(), path, state_.history, of_its_own);
      const Directory archive(path);
      own = archive.find_child(history_folder_name(state_.history));
      if (own || path == named_) require_live(archive, pedigree_);
      if (own) require_known_end(*own, state_.history, epochs_, accounts_);
      if (own) require_marked_commit(*own, epochs_.back().after);
    } catch (const ForeignArchive& proof) {
      refuse_old_disk(folder_.path(), path, proof);
    } catch (const DiskError&) {
      if (needed || (own && path == named_)) throw;
    }
    return own.has_value();
  }

  std::optional<fs::path> named_;
  Folder folder_;
  ArchiveLink link_;
  ArchiveState state_;
  Pedigree pedigree_;
  std::vector<Epoch> epochs_;
  AccountsMark accounts_;
};

// What a server does in place of serving.
class Vigil {
 public:
  Vigil(const net::Address& metrics, const Folder& folder, const std::string& why)
      : link_(link_path(folder.directory())) {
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
        "serve without that check, remove {}",
        why, link_.string())};
    const MutexLock lock(mutex_);
    if (std::exchange(report_.problems, problems) != problems) spdlog::error("{}", problems[0]);
  }

 private:
  const fs::path link_;
  Mutex mutex_;
  core::HostReport report_ STRAKE_GUARDED_BY(mutex_);
  std::atomic<bool> stopped_ = false;
  StopSignals signals_{[this] { stopped_ = true; }};
  std::optional<Monitor> monitor_;
};

}  // namespace

// Its thread is left behind if it hangs.
class ArchiveWait::Attempt {
 public:
  explicit Attempt(const ArchiveInquiry& inquiry) : inquiry_(inquiry) {
    const auto task = std::make_shared<std::packaged_task<std::optional<std::string>()>>(
        std::bind_front(&ArchiveInquiry::attempt, inquiry));
    obstacle_ = task->get_future();
    thread_ = net::start_thread("strake-inquiry", [task] { (*task)(); });
  }
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;
  ~Attempt() {
    if (thread_.joinable()) thread_.detach();
  }

  [[nodiscard]] const ArchiveInquiry& inquiry() const { return inquiry_; }
  [[nodiscard]] Duration age() const { return LeaseClock::now() - began_; }
  [[nodiscard]] bool ends_soon() {
    if (obstacle_.wait_for(link_interval) != std::future_status::ready) return false;
    if (thread_.joinable()) thread_.join();
    return true;
  }
  [[nodiscard]] std::optional<std::string> obstacle() const { return obstacle_.get(); }

 private:
  const ArchiveInquiry inquiry_;
  const Time began_ = LeaseClock::now();
  std::shared_future<std::optional<std::string>> obstacle_;
  std::jthread thread_;
};

ArchiveWait::ArchiveWait(const ServeOptions& options)
    : options_(options), patience_(usual_reading) {}

ArchiveWait::~ArchiveWait() = default;

bool ArchiveWait::is_over(const Folder& folder, const Store& store) {
  const Directory& database = folder.directory();
  // Even a folder that knows of no archive may be a snapshot from before it had this one.
  if (!attempt_ && options_.archive && !has_archive(database) && !ArchiveState::is_in(database)) {
    note_archive(folder, *options_.archive, store.history());
  }
  if (!has_archive(database)) return true;
  attempt_ = std::make_unique<Attempt>(ArchiveInquiry(options_.archive, folder, store));
  while (!attempt_->ends_soon()) {
    if (attempt_->age() > patience_ || !has_archive(database)) return false;
  }
  try {
    return !attempt_->obstacle();
  } catch (const Superseded& proof) {
    refuse_superseded(folder, proof);
  }
}

// No verdict counts here, since commands may have changed the folder.
bool ArchiveWait::sit_out() {
  const ArchiveInquiry inquiry = attempt_->inquiry();
  std::optional<Vigil> vigil;
  while (has_archive(inquiry.folder().directory()) && !(vigil && vigil->is_stopped())) {
    const bool ended = attempt_->ends_soon();
    std::optional<std::string> obstacle;
    try {
      obstacle = ended ? attempt_->obstacle() : inquiry.silence();
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next start judges.
    }
    patience_ = usual_reading + 2 * attempt_->age();
    if (!obstacle) break;
    if (!vigil) vigil.emplace(options_.metrics, inquiry.folder(), *obstacle);
    vigil->tell(*obstacle);
    if (!ended) continue;
    std::this_thread::sleep_for(link_interval);
    attempt_ = std::make_unique<Attempt>(inquiry);
  }
  return !vigil || !vigil->is_stopped();
}

std::optional<std::string> require_no_proof_in_archive(const Folder& folder, const Store& store) {
  try {
    return ArchiveInquiry(std::nullopt, folder, store).attempt();
  } catch (const Superseded& proof) {
    refuse_superseded(folder, proof);
  }
}

}  // namespace strake::server

#include "runtime/archive/archive_watch.hpp"

#include <condition_variable>

#include <fmt/core.h>

#include "base/mutex.hpp"
#include "folder/errors.hpp"
#include "folder/generation.hpp"
#include "net/threads.hpp"
#include "store/recovery/ownership.hpp"

namespace strake::server {

void refuse_old_disk(const std::filesystem::path& database, const std::filesystem::path& archive,
                     const ForeignArchive& proof) {
  throw Halted(fmt::format(
      "{0}, so {1} is an old disk. Serve the current one, or restore into a new folder with "
      "`strake restore BACKUP DIR --archive {2}`. To give that up instead, run "
      "`strake adopt {1} --new-history`",
      proof.what(), database.string(), archive.string()));
}

void refuse_superseded(const Folder& folder, const Superseded& proof) {
  std::string obstacle;
  try {
    folder.mark_superseded(proof.folder());
  } catch (const DiskError& error) {
    obstacle = fmt::format(". That works once a start has marked the folder: {}", error.what());
  }
  throw Halted(fmt::format("{}, so {}{}", proof.what(), folder.advice_if_superseded(), obstacle));
}

// Owns all that it uses but the alarm, so that one which hangs can outlive the server.
class ArchiveWatch::Rounds {
 public:
  Rounds(std::shared_ptr<const ArchiveChoice> choice, Folder folder, Pedigree pedigree,
         Alarm& alarm)
      : choice_(std::move(choice)),
        folder_(std::move(folder)),
        pedigree_(std::move(pedigree)),
        alarm_(&alarm) {}

  void run() {
    for (;;) {
      const Time began = LeaseClock::now();
      const std::exception_ptr refusal = try_to_look();
      MutexLock lock(mutex_);
      if (refusal && alarm_ != nullptr) alarm_->guard([&] { std::rethrow_exception(refusal); });
      looking_ = false;
      changed_.notify_all();
      const Duration rest =
          std::clamp((LeaseClock::now() - began) * rest_per_look, shortest_rest, longest_rest);
      const auto ended = [this]() STRAKE_REQUIRES(mutex_) { return alarm_ == nullptr; };
      if (refusal || changed_.wait_for(lock, rest, ended)) return;
      looking_ = true;
    }
  }

  // Says whether the look that was under way has ended.
  bool await_rest() {
    MutexLock lock(mutex_);
    return changed_.wait_for(lock, patience,
                             [this]() STRAKE_REQUIRES(mutex_) { return !looking_; });
  }

  void end() {
    const MutexLock lock(mutex_);
    alarm_ = nullptr;
    changed_.notify_all();
  }

 private:
  static constexpr Duration patience = std::chrono::milliseconds(300);
  static constexpr Duration shortest_rest = std::chrono::milliseconds(250);
  static constexpr Duration longest_rest = std::chrono::seconds(2);
  static constexpr int rest_per_look = 20;

  std::exception_ptr try_to_look() {
    try {
      try {
        look();
      } catch (const Superseded& proof) {
        refuse_superseded(folder_, proof);
      }
    } catch (const Halted&) {
      return std::current_exception();
    } catch (const CopiedFolder&) {
      return std::current_exception();
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the archiver reports it.
    }
    return nullptr;
  }

  void look() {
    const auto place = choice_->place();
    if (!place) return attendance_.reset();
    const Directory archive = open_archive(*place);
    const std::string name = history_folder_name(pedigree_.history);
    take_archive_over(archive, pedigree_);
    const auto own = archive.find_child(name);
    if (!own || (attendance_ && attendance_->is_at(*own))) return;
    attendance_ = attend(*own);
    require_live(archive, pedigree_);  // It may have waited for a takeover.
  }

  const std::shared_ptr<const ArchiveChoice> choice_;
  const Folder folder_;
  const Pedigree pedigree_;
  std::optional<PrivateFile> attendance_;

  Mutex mutex_;
  std::condition_variable changed_;
  Alarm* alarm_ STRAKE_GUARDED_BY(mutex_);  // Until the end.
  bool looking_ STRAKE_GUARDED_BY(mutex_) = true;
};

ArchiveWatch::ArchiveWatch(std::shared_ptr<const ArchiveChoice> choice, const Folder& folder,
                           std::uint64_t history, Alarm& alarm,
                           const std::optional<Accounts>& accounts)
    : rounds_(std::make_shared<Rounds>(
          std::move(choice), folder,
          pedigree_of(folder.directory(), history, accounts ? accounts : accounts_if_any(folder)),
          alarm)),
      thread_(net::start_thread("strake-attend", [rounds = rounds_] { rounds->run(); })) {
  rounds_->await_rest();
}

ArchiveWatch::~ArchiveWatch() {
  rounds_->end();
  if (!rounds_->await_rest()) thread_.detach();
}

}  // namespace strake::server

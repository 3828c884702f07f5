#pragma once
#include <functional>
#include <future>
#include <map>

#include "base/mutex.hpp"
#include "core/host/host_services.hpp"
#include "folder/folder.hpp"
#include "runtime/archive/archive_gate.hpp"
#include "runtime/health/last_backup.hpp"
#include "runtime/health/thread_times.hpp"
#include "runtime/health/watched_disk.hpp"

namespace strake::server {

// Collects problems and timings from the server's threads, for the status and the health check.
// Thread-safe.
class ServerHealth final : public core::HostServices {
 public:
  // A member of a cluster adds to each report what it knows of the others.
  using Addition = std::function<void(core::HostReport&)>;

  ServerHealth(const Folder& folder, WatchedDisk& disk, Addition addition = nullptr)
      : folder_(folder), disk_(disk), addition_(std::move(addition)) {}

  void on_monitor(std::string address);

  // While it is set, this adds what is known of the clients' connections to each report.
  void set_client_reporter(std::function<void(core::HostReport&)> reporter);

  // While it is set, this passes on each change to the grants. It must not wait.
  using GrantChanger = std::function<std::future<protocol::Reply>(const NotedGrantChange&)>;
  void set_grant_changer(GrantChanger changer);
  [[nodiscard]] protocol::Reply change_grants(const NotedGrantChange& change,
                                              Duration lease) override;

  void on_flush(Duration took);

  [[nodiscard]] ArchiveGate& archive() { return archive_; }
  // What is wrong with the folder's files of keys or accounts, if anything.
  void on_keys(const std::optional<std::string>& failure) { set_problem(Topic::keys, failure); }
  // Likewise with the choice of an archive.
  void on_archive_choice(const std::optional<std::string>& fault) {
    set_problem(Topic::archive_choice, fault);
  }
  void before_backup() override { archive_.before_backup(); }
  void on_backup(CommitNumber commit) override;
  void on_damage(const std::string& message) override;
  void on_read(const std::optional<std::string>& failure) override;
  void on_slow_commit(const std::string& line) override;

  [[nodiscard]] core::HostReport report() override;
  // Without the addition, or any measurement.
  [[nodiscard]] core::HostReport what_was_told();
  [[nodiscard]] protocol::Credentials credentials(const Store& store,
                                                  const Snapshot& state) override;
  [[nodiscard]] std::chrono::system_clock::time_point time_of_day() const override {
    return std::chrono::system_clock::now();
  }

 private:
  enum class Topic : std::uint8_t { damage, reading, keys, archive_choice };
  [[nodiscard]] static Exporter as_exporter(const Folder& folder);
  void set_problem(Topic topic, const std::optional<std::string>& problem);
  void complain(Topic topic, std::string problem) STRAKE_REQUIRES(mutex_);
  void forget_failed_reads() STRAKE_REQUIRES(mutex_);

  const Folder& folder_;
  const Exporter exporter_ = as_exporter(folder_);
  WatchedDisk& disk_;
  const Addition addition_;
  ArchiveGate archive_;
  LastBackup last_backup_{folder_.directory()};

  Mutex measuring_;  // Guards these two, which are too slow for the log's thread to wait for.
  ThreadTimes thread_times_ STRAKE_GUARDED_BY(measuring_);
  std::function<void(core::HostReport&)> client_reporter_ STRAKE_GUARDED_BY(measuring_);

  Mutex mutex_;
  GrantChanger grant_changer_ STRAKE_GUARDED_BY(mutex_);
  core::HostReport report_ STRAKE_GUARDED_BY(mutex_);
  std::map<Topic, std::string> problems_ STRAKE_GUARDED_BY(mutex_);
  bool last_read_failed_ STRAKE_GUARDED_BY(mutex_) = false;
  Time read_failed_at_ STRAKE_GUARDED_BY(mutex_);
};

}  // namespace strake::server

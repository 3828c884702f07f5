#pragma once
#include <functional>
#include <map>
#include <mutex>

#include "core/premises.hpp"
#include "folder/folder.hpp"
#include "runtime/thread_times.hpp"

namespace strake::server {

// What the server's own threads have to tell an operator. Thread-safe.
class Vitals final : public core::Premises {
 public:
  explicit Vitals(const Folder& folder) : folder_(folder) {}

  void on_monitor(std::string address);
  void on_cluster_problems(std::vector<std::string> problems);
  void on_etcd_vote(bool has_vote);
  // Those that the other members of a cluster do not know of.
  [[nodiscard]] std::vector<std::string> own_problems();

  // While it is set, this adds what is known of the clients' connections to each report.
  void set_client_reporter(std::function<void(core::HostReport&)> reporter);

  void flush_begins();
  void flush_ends();

  // The archive has all the log that it was given, up to `through`.
  void on_archived(CommitNumber through, bool caught_up);
  void on_archive_failure(const std::string& reason);
  // May be repeated. It is a problem until a backup from beyond the gap has been finished.
  void on_archive_gap(CommitNumber resumes_after);
  void on_backup(CommitNumber commit) override;
  // The latest commit of which a backup has been finished in this run, or zero.
  [[nodiscard]] CommitNumber newest_backup();
  void on_damage(const std::string& message) override;
  void on_slow_commit(const std::string& line) override;

  [[nodiscard]] core::HostReport report() override;
  [[nodiscard]] protocol::Credentials credentials() override;
  [[nodiscard]] std::chrono::system_clock::time_point time_of_day() override {
    return std::chrono::system_clock::now();
  }

 private:
  enum class Topic : std::uint8_t { damage, archive_stuck, archive_gap, etcd };
  void complain(Topic topic, std::string problem);
  [[nodiscard]] core::HostReport what_was_told();

  const Folder& folder_;

  std::mutex measuring_;  // Guards these two, which are too slow for the log's thread to wait for.
  ThreadTimes thread_times_;
  std::function<void(core::HostReport&)> client_reporter_;

  std::mutex mutex_;  // Guards the rest.
  core::HostReport report_;
  std::map<Topic, std::string> problems_;
  Time flushing_since_ = never;
  Time archived_at_ = never;
  CommitNumber gap_end_ = 0;
  CommitNumber newest_backup_ = 0;
};

}  // namespace strake::server

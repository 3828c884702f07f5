#include "runtime/vitals.hpp"

#include <spdlog/spdlog.h>

namespace strake::server {
namespace {

constexpr std::chrono::seconds stalled{10};

}  // namespace

void Vitals::on_monitor(std::string address) {
  const std::scoped_lock lock(mutex_);
  report_.metrics_address = std::move(address);
}

void Vitals::on_cluster_problems(std::vector<std::string> problems) {
  const std::scoped_lock lock(mutex_);
  report_.problems = std::move(problems);
}

void Vitals::on_etcd_vote(bool has_vote) {
  const std::scoped_lock lock(mutex_);
  problems_.erase(Topic::etcd);
  if (!has_vote) problems_[Topic::etcd] = "this member's etcd has no vote; see the server's log";
}

std::vector<std::string> Vitals::own_problems() {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> problems;
  problems.reserve(problems_.size());
  for (const auto& [topic, problem] : problems_) problems.push_back(problem);
  return problems;
}

void Vitals::flush_begins() {
  const std::scoped_lock lock(mutex_);
  flushing_since_ = LeaseClock::now();
}

void Vitals::flush_ends() {
  const std::scoped_lock lock(mutex_);
  report_.flushes.add(LeaseClock::now() - flushing_since_);
  flushing_since_ = never;
}

void Vitals::on_archived(CommitNumber through, bool caught_up) {
  const std::scoped_lock lock(mutex_);
  report_.archive = {through, report_.archive ? report_.archive->gaps : 0};
  archived_at_ = LeaseClock::now();
  if (caught_up && problems_.erase(Topic::archive_stuck) > 0) {
    spdlog::info("the archive is being written again");
  }
}

void Vitals::on_archive_failure(const std::string& reason) {
  const std::scoped_lock lock(mutex_);
  archived_at_ = never;
  complain(Topic::archive_stuck, "the archive is stuck: " + reason);
}

void Vitals::on_archive_gap(CommitNumber resumes_after) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(gap_end_, resumes_after) != resumes_after) ++report_.archive.value().gaps;
  if (newest_backup_ >= gap_end_) return;
  complain(Topic::archive_gap,
           fmt::format("the archive has a gap that ends at commit {}, so it cannot carry earlier "
                       "backups past it; take a new backup",
                       resumes_after));
}

void Vitals::on_backup(CommitNumber commit) {
  const std::scoped_lock lock(mutex_);
  newest_backup_ = std::max(newest_backup_, commit);
  if (newest_backup_ >= gap_end_) problems_.erase(Topic::archive_gap);
}

CommitNumber Vitals::newest_backup() {
  const std::scoped_lock lock(mutex_);
  return newest_backup_;
}

void Vitals::on_damage(const std::string& message) {
  const std::scoped_lock lock(mutex_);
  complain(Topic::damage, message);
}

void Vitals::complain(Topic topic, std::string problem) {
  if (problems_[topic] != problem) spdlog::error("{}", problem);
  problems_[topic] = std::move(problem);
}

void Vitals::on_slow_commit(const std::string& line) { spdlog::warn("{}", line); }

void Vitals::set_client_reporter(std::function<void(core::HostReport&)> reporter) {
  const std::scoped_lock lock(measuring_);
  client_reporter_ = std::move(reporter);
}

core::HostReport Vitals::report() {
  core::HostReport report = what_was_told();
  const std::scoped_lock lock(measuring_);
  report.threads = thread_times_.measure();
  if (client_reporter_) client_reporter_(report);
  return report;
}

core::HostReport Vitals::what_was_told() {
  const Time long_ago = LeaseClock::now() - stalled;
  const std::scoped_lock lock(mutex_);
  if (archived_at_ < long_ago) {
    complain(Topic::archive_stuck, "the archive is stuck: its disk has stopped answering");
  }
  core::HostReport report = report_;
  for (const auto& [topic, problem] : problems_) report.problems.push_back(problem);
  if (flushing_since_ < long_ago) {
    report.problems.emplace_back("the log's disk has stopped answering, so commits are waiting");
  }
  return report;
}

protocol::Credentials Vitals::credentials() { return folder_.credentials(); }

}  // namespace strake::server

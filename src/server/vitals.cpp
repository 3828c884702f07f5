#include "server/vitals.hpp"

#include <spdlog/spdlog.h>

namespace strake::server {
namespace {

constexpr std::chrono::seconds stalled{10};

}  // namespace

void Vitals::on_monitor(std::string address) {
  const std::scoped_lock lock(mutex_);
  report_.metrics_address = std::move(address);
}

void Vitals::flush_begins() {
  const std::scoped_lock lock(mutex_);
  flushing_since_ = LeaseClock::now();
}

void Vitals::flush_ends(bool wrote) {
  const std::scoped_lock lock(mutex_);
  if (wrote) report_.flushes.add(LeaseClock::now() - flushing_since_);
  flushing_since_ = never;
}

void Vitals::on_archived(CommitNumber through) {
  const std::scoped_lock lock(mutex_);
  report_.archive = {through, report_.archive ? report_.archive->gaps : 0};
  archived_at_ = LeaseClock::now();
  if (problems_.erase(Topic::archive_stuck) > 0) spdlog::info("the archive is being written again");
}

void Vitals::on_archive_failure(const std::string& reason) {
  const std::scoped_lock lock(mutex_);
  archived_at_ = never;
  complain(Topic::archive_stuck, "the archive is stuck: " + reason);
}

void Vitals::on_archive_gap(CommitNumber resumes_after) {
  const std::scoped_lock lock(mutex_);
  ++report_.archive.value().gaps;
  complain(Topic::archive_gap,
           fmt::format("the archive has a gap that ends at commit {}, so it cannot carry earlier "
                       "backups past it; take a new backup",
                       resumes_after));
}

void Vitals::on_damage(const std::string& message) {
  const std::scoped_lock lock(mutex_);
  complain(Topic::damage, message);
}

void Vitals::complain(Topic topic, std::string problem) {
  if (problems_[topic] != problem) spdlog::error("{}", problem);
  problems_[topic] = std::move(problem);
}

core::HostReport Vitals::report() {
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

protocol::Credentials Vitals::credentials() {
  protocol::Credentials credentials = folder_.credentials();
  const std::scoped_lock lock(mutex_);
  problems_.erase(Topic::archive_gap);
  return credentials;
}

}  // namespace strake::server

#include "runtime/health/server_health.hpp"

#include <unistd.h>

#include <fstream>

#include <spdlog/spdlog.h>

#include "folder/generation.hpp"

namespace strake::server {
namespace {

constexpr std::chrono::seconds stalled{10};
// A read that succeeds may be of another disk, or of none.
constexpr std::chrono::seconds failed_read_counts{10};

std::uint64_t resident_bytes() {
  std::uint64_t mapped_pages = 0;
  std::uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  return resident_pages * static_cast<std::uint64_t>(sysconf(_SC_PAGESIZE));
}

}  // namespace

Exporter ServerHealth::as_exporter(const Folder& folder) {
  return {lineage_of(folder.directory())};
}

void ServerHealth::on_monitor(std::string address) {
  const MutexLock lock(mutex_);
  report_.metrics_address = std::move(address);
}

void ServerHealth::on_flush(Duration took) {
  const MutexLock lock(mutex_);
  report_.flushes.add(took);
}

void ServerHealth::set_problem(Topic topic, const std::optional<std::string>& problem) {
  const MutexLock lock(mutex_);
  if (problem) {
    complain(topic, *problem);
  } else {
    problems_.erase(topic);
  }
}

void ServerHealth::on_backup(CommitNumber commit) {
  archive_.on_backup(commit);
  last_backup_.note(time_of_day());
}

void ServerHealth::on_damage(const std::string& message) {
  const MutexLock lock(mutex_);
  complain(Topic::damage, message);
}

void ServerHealth::on_read(const std::optional<std::string>& failure) {
  const MutexLock lock(mutex_);
  last_read_failed_ = failure.has_value();
  if (!failure) return forget_failed_reads();
  read_failed_at_ = LeaseClock::now();
  complain(Topic::reading, *failure);
}

void ServerHealth::forget_failed_reads() {
  if (last_read_failed_ || !problems_.contains(Topic::reading)) return;
  if (LeaseClock::now() - read_failed_at_ < failed_read_counts) return;
  problems_.erase(Topic::reading);
  spdlog::info("the disk can be read again");
}

void ServerHealth::complain(Topic topic, std::string problem) {
  if (problems_[topic] != problem) spdlog::error("{}", problem);
  problems_[topic] = std::move(problem);
}

void ServerHealth::on_slow_commit(const std::string& line) { spdlog::warn("{}", line); }

void ServerHealth::set_client_reporter(std::function<void(core::HostReport&)> reporter) {
  const MutexLock lock(measuring_);
  client_reporter_ = std::move(reporter);
}

void ServerHealth::set_grant_changer(GrantChanger changer) {
  const MutexLock lock(mutex_);
  grant_changer_ = std::move(changer);
}

protocol::Reply ServerHealth::change_grants(const NotedGrantChange& change, Duration lease) try {
  std::future<protocol::Reply> outcome;
  if (const MutexLock lock(mutex_); grant_changer_) outcome = grant_changer_(change);
  if (!outcome.valid()) throw std::future_error(std::future_errc::no_state);
  protocol::Reply reply = outcome.get();
  // One that changed nothing may be repeating a request whose answer was lost.
  if (std::holds_alternative<protocol::GrantsChanged>(reply)) std::this_thread::sleep_for(lease);
  return reply;
} catch (const std::future_error&) {
  return protocol::Failure{protocol::Cause::unavailable,
                           "the server is starting or stopping; repeat the command"};
}

core::HostReport ServerHealth::report() {
  core::HostReport report = what_was_told();
  if (addition_) addition_(report);
  report.resident_bytes = resident_bytes();
  report.free_bytes = disk_.last_free_bytes();
  if (const auto taken = last_backup_.time()) report.backup_age = time_of_day() - *taken;
  const MutexLock lock(measuring_);
  report.threads = thread_times_.measure();
  if (client_reporter_) client_reporter_(report);
  return report;
}

core::HostReport ServerHealth::what_was_told() {
  const Time long_ago = LeaseClock::now() - stalled;
  const MutexLock lock(mutex_);
  forget_failed_reads();
  core::HostReport report = report_;
  for (const auto& [topic, problem] : problems_) report.problems.push_back(problem);
  archive_.add_to(report);
  for (const std::string& folder : disk_.busy_since(long_ago)) {
    report.problems.push_back(
        folder == "log"
            ? "the log's disk has stopped answering, so commits are waiting"
            : fmt::format("the disk of {}/ has stopped answering, so requests will wait", folder));
  }
  return report;
}

protocol::Credentials ServerHealth::credentials(const Store& store, const Snapshot& state) {
  Exporter exporter = exporter_;
  for (const auto& [history, last] : store.history_changes().ended)
    exporter.adopted_from.push_back({history, last.commit});
  const std::optional<Accounts> accounts = store.accounts_at(state);
  if (!accounts) return export_credentials(folder_.accounts(), exporter);
  std::optional<Accounts> of_commit = store.accounts_of_commit(state);
  exporter.is_of_commit = of_commit && of_commit->revision == accounts->revision;
  if (!exporter.is_of_commit) exporter.of_commit = std::move(of_commit);
  return export_credentials(*accounts, exporter);
}

}  // namespace strake::server

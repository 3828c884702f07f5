#include "runtime/monitor/metrics.hpp"

#include <array>
#include <span>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/latencies.hpp"

namespace strake::server {
namespace {

using Json = nlohmann::json;

struct Metric {
  std::string_view name;  // A counter's ends in _total.
  const char* source;     // In the status. A list gives its length, and what is missing, zero.
  const char* help;
};

constexpr auto metrics = std::to_array<Metric>({
    {"problems", "/problems", "Things that an operator should act on; /health lists them."},
    {"commit", "/commit", "The newest commit's number."},
    {"sessions", "/totals/sessions", "Connected clients."},
    {"open_transactions", "/counters/open_transactions", "Open update transactions."},
    {"lock_waits", "/lock_waits", "Waits for a lock, up to 1000."},
    {"longest_lock_wait_seconds", "/lock_waits/0/seconds", "The longest present wait for a lock."},
    {"claims", "/totals/claims", "Claims held."},
    {"check_outs", "/totals/check_outs", "Check-outs, broken ones too."},
    {"oldest_check_out_seconds", "/totals/oldest_check_out_seconds",
     "The age of the oldest check-out."},
    {"check_out_bytes", "/counters/check_out_bytes", "What check-outs take of their 3 MiB."},
    {"snapshots", "/totals/snapshots", "Snapshots held by views."},
    {"oldest_snapshot_seconds", "/totals/oldest_snapshot_seconds",
     "The age of the oldest snapshot."},
    {"cpu_seconds_total", "/cpu_seconds", "Processor time used."},
    {"resident_bytes", "/resident_bytes", "The server's resident memory."},
    {"reruns_total", "/counters/reruns", "Updates that were run again after a conflict."},
    {"commits_total", "/counters/commits", "Commits acknowledged."},
    {"slow_commits_total", "/counters/slow_commits", "Commits that waited 100 ms or more."},
    {"messages_received_total", "/counters/messages_received", "Messages from clients."},
    {"messages_sent_total", "/counters/messages_sent", "Messages to clients."},
    {"pages_sent_total", "/counters/pages_sent", "Pages sent, whole or in part."},
    {"locks_granted_total", "/counters/locks_granted", "Locks granted."},
    {"deadlocks_total", "/counters/deadlocks", "Deadlocks broken."},
    {"overrulings_total", "/counters/overrulings", "Slow holders of locks overruled."},
    {"checkpoints_total", "/store/checkpoints", "Checkpoints written."},
    {"log_written_bytes_total", "/store/log_bytes_written", "Bytes written to the log."},
    {"page_written_bytes_total", "/store/page_bytes_written", "Bytes written to the page file."},
    {"scrubbed_pages_total", "/store/scrubbed_pages", "Pages read in search of rot."},
    {"log_bytes", "/store/log_bytes", "The log that a restart would read."},
    {"live_bytes", "/store/live_bytes", "The newest images of all pages."},
    {"disk_bytes", "/store/disk_bytes", "The page file and the checkpoint."},
    {"old_version_bytes", "/store/old_version_bytes", "Old versions kept for snapshots."},
    {"revisions", "/store/revisions", "Revisions."},
    {"revision_bytes", "/store/revision_bytes", "Old pages kept for revisions."},
    {"revision_limit_bytes", "/store/revision_limit_bytes",
     "Their limit, or what the disk allows."},
    {"trail_bytes", "/store/trail_bytes", "The trail of who changed what, with its indexes."},
    {"trail_damaged", "/store/trail_damaged", "1 if a reader has met a gap in the trail."},
    {"cleaner_lag_bytes", "/store/cleaner_lag_bytes", "Redo not yet folded into pages."},
    {"cleaner_lag_limit_bytes", "/store/cleaner_lag_limit_bytes", "The lag at which commits wait."},
    {"archive_commit", "/archive/commit", "The newest commit in the archive."},
    {"archive_lag_bytes", "/archive/lag_bytes", "The log that is kept for the archive."},
    {"archive_lag_limit_bytes", "/archive/lag_limit_bytes",
     "The lag at which the archive gets a gap."},
    {"archive_gaps_total", "/archive/gaps", "Times that the archive has missed commits."},
});

constexpr auto histograms = std::to_array<Metric>({
    {"log_flush_seconds", "/latencies/log_flush", "How long a group of commits takes to force."},
    {"callback_seconds", "/latencies/callback", "How long a cache takes to give a page up."},
    {"worker_wait_seconds", "/latencies/worker_wait", "How long a request waits for a worker."},
    {"core_wait_seconds", "/latencies/core_wait", "How long a message waits for the lock table."},
    {"fetch_locks_seconds", "/latencies/fetch_locks", "An update's fetch: waiting for locks."},
    {"fetch_memory_seconds", "/latencies/fetch_memory", "A fetch: gathering from memory."},
    {"fetch_disk_seconds", "/latencies/fetch_disk", "A fetch that needs the disk: reading."},
    {"fetch_scan_seconds", "/latencies/fetch_scan", "A scan's fetch: giving way, and reading."},
    {"commit_seconds", "/latencies/commit", "A commit: all its stages at the server."},
    {"commit_locks_seconds", "/latencies/commit_locks", "A commit: all its waits for locks."},
    {"commit_callbacks_seconds", "/latencies/commit_callbacks", "A commit: waiting for caches."},
    {"commit_room_seconds", "/latencies/commit_room", "A commit: waiting for room in the store."},
    {"commit_log_seconds", "/latencies/commit_log", "A commit: becoming durable and visible."},
});

constexpr Metric build_info{"build_info", "/release",
                            "Always 1. Its label is the server's release."};
constexpr Metric backup_age{"backup_age_seconds", "/backup_age_seconds",
                            "Since a whole backup was last taken from this server, or +Inf."};
constexpr Metric disk_free{"disk_free_bytes", "/disk_free_bytes",
                           "Free room on the disk of each of the store's folders."};
constexpr Metric failures{"failures_total", "/failures",
                          "Transactions and requests that the server has failed, by cause."};

constexpr auto thread_metrics = std::to_array<Metric>({
    {"threads", "count", "Threads of each kind."},
    {"thread_running_seconds_total", "running_seconds", "Time that they have run."},
    {"thread_runnable_seconds_total", "runnable_seconds", "Time that they have waited for a CPU."},
});

constexpr auto admission_metrics = std::to_array<Metric>({
    {"admission_waiting", "waiting", "Transactions that are held back now, for each reason."},
    {"admission_held_total", "held", "Times that one has been held back."},
});

constexpr auto cluster_metrics = std::to_array<Metric>({
    {"cluster_term", "/cluster/term", "Rises with each takeover."},
    {"cluster_members", "/cluster/members", "Members of the cluster."},
    {"cluster_in_sync", "/cluster/in_sync", "Members that hold every commit."},
    {"cluster_can_lose_one", "/cluster/can_lose_one", "1 if any one machine may be lost now."},
    {"cluster_serving", "/cluster/serving", "1 if this member is the primary."},
});

constexpr auto member_metrics = std::to_array<Metric>({
    {"member_in_sync", "in_sync", "1 if the member holds every commit."},
    {"member_lag_bytes", "lag_bytes", "The log that the member lacks."},
});

std::string number(const Json& value) {
  if (value.is_null()) return "+Inf";
  if (value.is_boolean()) return value ? "1" : "0";
  return value.is_array() ? std::to_string(value.size()) : value.dump();
}

std::string heading(const Metric& metric, const char* type) {
  return fmt::format("# HELP strake_{0} {1}\n# TYPE strake_{0} {2}\n", metric.name, metric.help,
                     type);
}

std::string heading(const Metric& metric) {
  return heading(metric, metric.name.ends_with("_total") ? "counter" : "gauge");
}

std::string sample(const Metric& metric, const Json& status) {
  const Json::json_pointer source(metric.source);
  const Json zero = 0;
  const Json& value = status.contains(source) ? status.at(source) : zero;
  return heading(metric) + fmt::format("strake_{} {}\n", metric.name, number(value));
}

std::string histogram(const Metric& metric, const Json& status) {
  const Json& latencies = status.at(Json::json_pointer(metric.source));
  std::string text = heading(metric, "histogram");
  std::uint64_t count = 0;
  for (std::size_t i = 0; i <= Latencies::bounded; ++i) {
    count += latencies.at("buckets").at(i).get<std::uint64_t>();
    const double bound = std::chrono::duration<double>(Latencies::bound(i)).count();
    text += fmt::format("strake_{}_bucket{{le=\"{}\"}} {}\n", metric.name,
                        i < Latencies::bounded ? fmt::format("{}", bound) : "+Inf", count);
  }
  return text + fmt::format("strake_{0}_sum {1}\nstrake_{0}_count {2}\n", metric.name,
                            latencies.at("total_seconds").dump(), count);
}

// One sample of each metric for each of `groups`, whose name is the value of `label`.
std::string labelled_samples(std::span<const Metric> some, const char* label, const Json& groups) {
  std::string text;
  for (const Metric& metric : some) {
    text += heading(metric);
    for (const auto& [name, figures] : groups.items()) {
      text += fmt::format("strake_{}{{{}={}}} {}\n", metric.name, label, Json(name).dump(),
                          number(figures.at(metric.source)));
    }
  }
  return text;
}

// One sample for each key of the metric's source, which is the value of `label`.
std::string keyed_samples(const Metric& metric, const char* label, const Json& status) {
  std::string text = heading(metric);
  for (const auto& [key, value] : status.at(Json::json_pointer(metric.source)).items()) {
    text +=
        fmt::format("strake_{}{{{}={}}} {}\n", metric.name, label, Json(key).dump(), number(value));
  }
  return text;
}

std::string cluster_samples(const Json& status) {
  std::string text;
  for (const Metric& metric : cluster_metrics) text += sample(metric, status);
  for (const Metric& metric : member_metrics) {
    text += heading(metric);
    for (const Json& member : status.at("cluster").at("members")) {
      text += fmt::format("strake_{}{{member={}}} {}\n", metric.name, member.at("name").dump(),
                          number(member.at(metric.source)));
    }
  }
  return text;
}

}  // namespace

std::string prometheus_text(const Json& status) {
  std::string text = heading(build_info) + fmt::format("strake_build_info{{release={}}} 1\n",
                                                       status.at("release").dump());
  for (const Metric& metric : metrics) text += sample(metric, status);
  text += sample(backup_age, status);
  text += keyed_samples(disk_free, "folder", status) + keyed_samples(failures, "cause", status);
  for (const Metric& metric : histograms) text += histogram(metric, status);
  text += labelled_samples(thread_metrics, "kind", status.at("threads"));
  text += labelled_samples(admission_metrics, "reason", status.at("admission").at("reasons"));
  if (status.contains("cluster")) text += cluster_samples(status);
  return text;
}

}  // namespace strake::server

#include "cli/status_text.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <span>
#include <vector>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/latencies.hpp"
#include "cli/streams.hpp"

namespace strake::cli {
namespace {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

constexpr std::size_t most_kinds = 3;  // Of thread.

std::string heading(std::string key) {
  std::ranges::replace(key, '_', ' ');
  return printable(key);
}

std::string cell(const Json& value) {
  if (value.is_null()) return "-";
  if (value.is_string()) return printable(value.get<std::string>());
  if (value.is_number_float()) return fmt::format("{:.3f}", value.get<double>());
  return printable(value.dump());
}

std::string table(const std::vector<Row>& rows, std::string_view indent) {
  std::vector<std::size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const Row& row : rows) {
    std::string line(indent);
    for (std::size_t i = 0; i < row.size(); ++i)
      line += fmt::format("{:{}}", row[i], widths[i] + 2);
    text += line.substr(0, line.find_last_not_of(' ') + 1) + '\n';
  }
  return text;
}

// The server puts what matters most first.
std::string list(const Json& items, std::size_t most) {
  if (items.empty()) return {};
  std::vector<Row> rows(1);
  for (const auto& [key, value] : items.front().items()) rows.front().push_back(heading(key));
  for (std::size_t i = 0; i < std::min(items.size(), most); ++i) {
    Row& row = rows.emplace_back();
    for (const Json& value : items[i]) row.push_back(cell(value));
  }
  return table(rows, "  ");
}

std::string problems_of(const Json& status) {
  std::string text;
  for (const Json& problem : status.at("problems")) text += "PROBLEM: " + cell(problem) + '\n';
  for (const Json& note : status.value("notes", Json::array()))
    text += "Note: " + cell(note) + '\n';
  return text;
}

// What has happened since the server started, or since an earlier status.
class Summary {
 public:
  Summary(const Json& status, const Json* earlier, double seconds)
      : status_(status), earlier_(earlier), seconds_(seconds) {}

  [[nodiscard]] std::string text() const {
    std::vector<Row> rows = {
        {"server", fmt::format("commit {}, history {}, metrics on {}", now("/commit"),
                               cell(status_.at("history")), cell(status_.at("metrics")))},
        {"release", cell(status_.at("release"))},
        {"work",
         fmt::format("{} commits, {} messages in, {} pages out, {} locks", count("commits"),
                     count("messages_received"), count("pages_sent"), count("locks_granted"))},
        {"contention",
         fmt::format("{} callbacks, {} overrulings, {} deadlocks, {} reruns", count("callbacks"),
                     count("overrulings"), count("deadlocks"), count("reruns"))},
        {"failures", failures()},
        {"admission", admission()},
        {"threads", threads()},
        {"wait for a worker", waits("worker_wait")},
        {"wait for the core", waits("core_wait")},
        {"fetch: locks", waits("fetch_locks")},
        {"fetch: memory", waits("fetch_memory")},
        {"fetch: disk", waits("fetch_disk")},
        {"commit", waits("commit")},
        {"commit: locks", waits("commit_locks")},
        {"commit: callbacks", waits("commit_callbacks")},
        {"commit: room", waits("commit_room")},
        {"commit: log", waits("commit_log")},
        {"callback delay", waits("callback")},
        {"log flush", waits("log_flush")},
        {"log", fmt::format("{} since the checkpoint at commit {}", size("log_bytes"),
                            now("/store/checkpoint"))},
        {"cleaner lag", fmt::format("{}; commits wait at {}", size("cleaner_lag_bytes"),
                                    size("cleaner_lag_limit_bytes"))},
        {"pages", fmt::format("{} live in {} of disk, {} of old versions", size("live_bytes"),
                              size("disk_bytes"), size("old_version_bytes"))},
        {"room", room()},
        {"last backup", last_backup()}};
    if (now("/store/revisions") > 0) {
      rows.push_back(
          {"revisions", fmt::format("{}, keeping {} of {}", now("/store/revisions"),
                                    size("revision_bytes"), size("revision_limit_bytes"))});
    }
    if (now("/store/trail_bytes") > 0) rows.push_back({"trail", size("trail_bytes")});
    if (status_.contains("archive")) {
      rows.push_back({"archive", fmt::format("at commit {}, {} behind", now("/archive/commit"),
                                             size_text(now("/archive/lag_bytes")))});
    }
    return table(rows, "");
  }

 private:
  [[nodiscard]] std::uint64_t now(const std::string& path) const {
    return status_.at(Json::json_pointer(path));
  }

  [[nodiscard]] std::uint64_t gained(const std::string& path) const {
    return now(path) - (earlier_ ? earlier_->at(Json::json_pointer(path)).get<std::uint64_t>() : 0);
  }

  [[nodiscard]] std::string admission() const {
    std::string text = "limit: " + cell(status_.at("admission").at("limit"));
    for (const auto& [reason, line] : status_.at("admission").at("reasons").items()) {
      const std::uint64_t held = gained("/admission/reasons/" + reason + "/held");
      if (held > 0 || line.at("waiting") > 0)
        text += fmt::format("; {} held for {}, {} waiting", held, cell(reason),
                            cell(line.at("waiting")));
    }
    return text;
  }

  [[nodiscard]] std::string failures() const {
    std::string text;
    for (const auto& [cause, total] : status_.at("failures").items()) {
      const std::uint64_t more = gained("/failures/" + cause);
      if (more > 0) text += fmt::format("{}{} {}", text.empty() ? "" : ", ", more, heading(cause));
    }
    return text.empty() ? "none" : text;
  }

  [[nodiscard]] std::string room() const {
    std::string text = size_text(now("/resident_bytes")) + " of memory in use";
    for (const auto& [folder, bytes] : status_.at("disk_free_bytes").items()) {
      text += fmt::format(", {} free for {}/", size_text(bytes), printable(folder));
    }
    return text;
  }

  [[nodiscard]] std::string last_backup() const {
    const Json& age = status_.at("backup_age_seconds");
    return age.is_null() ? "none from this server"
                         : fmt::format("{:.1f} hours ago", age.get<double>() / 3600);
  }

  [[nodiscard]] std::string size(const std::string& name) const {
    return size_text(now("/store/" + name));
  }

  [[nodiscard]] std::string count(const std::string& name) const {
    const std::uint64_t more = gained("/counters/" + name);
    if (!earlier_) return std::to_string(more);
    return fmt::format("{:.0f}/s", static_cast<double>(more) / seconds_);
  }

  // The busiest first. For an interval, each kind's share of the time that its threads had.
  [[nodiscard]] std::string threads() const {
    std::vector<std::pair<double, std::string>> kinds;
    for (const auto& [kind, figures] : status_.at("threads").items()) {
      const auto count = figures.at("count").get<std::size_t>();
      const auto time = [&, path = Json::json_pointer("/threads") / kind](const char* name) {
        return status_.at(path / name).get<double>() -
               (earlier_ ? earlier_->value(path / name, 0.0) : 0);
      };
      const double percent =
          earlier_ && count > 0 ? 100 / (seconds_ * static_cast<double>(count)) : 0;
      const double running = time("running_seconds");
      kinds.emplace_back(
          earlier_ ? running * percent : running,
          fmt::format("{} {}: {}", count, printable(kind),
                      earlier_ ? fmt::format("{:.0f}% busy, {:.0f}% waiting for a CPU",
                                             running * percent, time("runnable_seconds") * percent)
                               : fmt::format("{:.1f} s", running)));
    }
    std::ranges::sort(kinds, std::greater{});
    std::string text;
    for (const auto& [rank, words] : std::span(kinds).first(std::min(kinds.size(), most_kinds))) {
      text += (text.empty() ? "" : "; ") + words;
    }
    return text;
  }

  [[nodiscard]] std::string waits(const char* name) const {
    std::array<std::uint64_t, Latencies::bounded + 1> within{};
    for (std::size_t i = 0; i < within.size(); ++i) {
      within[i] = gained(fmt::format("/latencies/{}/buckets/{}", name, i));
    }
    std::partial_sum(within.begin(), within.end(), within.begin());
    if (within.back() == 0) return "none";
    const auto bound = [&](std::uint64_t percent) {
      const std::uint64_t rank = (within.back() * percent + 99) / 100;
      const std::size_t bucket = std::ranges::lower_bound(within, rank) - within.begin();
      const std::chrono::duration<double, std::milli> time =
          Latencies::bound(std::min(bucket, Latencies::bounded - 1));
      return fmt::format("{} {} ms", bucket < Latencies::bounded ? "within" : "over", time.count());
    };
    return fmt::format("half {}, 99% {}, all {}", bound(50), bound(99), bound(100));
  }

  const Json& status_;
  const Json* earlier_;
  double seconds_;
};

// Gives each session's traffic as a rate, and puts those with most first.
Json with_rates(const Json& sessions, const Json& earlier, double seconds) {
  std::map<std::uint64_t, const Json*> before;
  for (const Json& session : earlier) before[session.at("session")] = &session;
  std::vector<std::pair<double, Json>> ranked;
  for (Json session : sessions) {
    double total = 0;
    for (const std::string way : {"in", "out"}) {
      const Json* was = before[session.at("session")];
      const std::string key = "bytes_" + way;
      const double bytes = session.value(key, 0.0) - (was != nullptr ? was->value(key, 0.0) : 0);
      session.erase(key);
      session[way] = size_text(static_cast<std::uint64_t>(std::max(bytes, 0.0) / seconds)) + "/s";
      total += bytes;
    }
    ranked.emplace_back(total, std::move(session));
  }
  std::ranges::stable_sort(ranked, std::greater{}, &std::pair<double, Json>::first);
  Json list = Json::array();
  for (auto& [total, session] : ranked) list.push_back(std::move(session));
  return list;
}

}  // namespace

std::string status_text(const Json& status, std::size_t rows, const Json* earlier, double seconds) {
  std::string text = problems_of(status) + Summary(status, earlier, seconds).text() + '\n';
  for (const auto& [key, listed] : status.items()) {
    if (!listed.is_array() || key == "problems" || key == "notes") continue;
    const Json items = key == "sessions" && earlier != nullptr
                           ? with_rates(listed, earlier->at("sessions"), seconds)
                           : listed;
    text += fmt::format("{}: {}{}\n{}", heading(key), items.size(),
                        items.size() > rows ? fmt::format(", the first {} shown", rows) : "",
                        list(items, rows));
  }
  return text;
}

std::string cluster_text(const Json& status) {
  std::vector<Row> rows = {
      {"member", "address", "role", "in sync", "votes", "commit", "lag", "release"}};
  for (const Json& member : status.at("members")) {
    const Json& voters = status.at("etcd_voters");
    const bool votes = std::count(voters.begin(), voters.end(), member.at("name")) > 0;
    rows.push_back(
        {cell(member.at("name")), cell(member.at("address")), cell(member.at("role")),
         member.at("in_sync") ? "yes" : "no", votes ? "yes" : "no", cell(member.at("commit")),
         member.at("role") == "copying" ? size_text(member.at("copied_bytes")) + " copied"
                                        : size_text(member.at("lag_bytes")),
         cell(member.at("release"))});
  }
  return problems_of(status) + table(rows, "");
}

}  // namespace strake::cli

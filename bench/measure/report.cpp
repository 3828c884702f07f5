#include "bench/measure/report.hpp"

#include <cmath>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "bench/measure/breakdown.hpp"
#include "bench/measure/costs.hpp"

namespace strake::bench {
namespace {

double rounded(double value) { return std::round(value * 1e4) / 1e4; }

double ratio(double amount, double whole) { return whole == 0 ? 0 : rounded(amount / whole); }

void add_tree(Json& sum, const Json& more, bool largest) {
  if (sum.is_null()) {
    sum = more;
  } else if (more.is_object()) {
    for (const auto& [key, value] : more.items()) add_tree(sum[key], value, key == "max");
  } else if (more.is_array()) {
    for (std::size_t i = 0; i < more.size(); ++i) add_tree(sum[i], more[i], false);
  } else if (more.is_number()) {
    const auto one = sum.get<std::uint64_t>();
    const auto other = more.get<std::uint64_t>();
    sum = largest ? std::max(one, other) : one + other;
  }
}

Json summarize_series(const Json& series, double seconds) {
  const Json& waits = series.at("waits");
  const auto offered = static_cast<double>(total(waits));
  return {{"offered", total(waits)},
          {"offered_per_s", ratio(offered, seconds)},
          {"done_per_s", ratio(series.at("done"), seconds)},
          {"failed", series.at("failed")},
          {"unfinished", series.at("unfinished")},
          {"retries", series.at("retries")},
          {"retried_share", ratio(series.at("retried"), offered)},
          {"p50_ms", rounded(percentile_ms(waits, 0.5))},
          {"p90_ms", rounded(percentile_ms(waits, 0.9))},
          {"p99_ms", rounded(percentile_ms(waits, 0.99))},
          {"p999_ms", rounded(percentile_ms(waits, 0.999))},
          {"max_ms", rounded(percentile_ms(waits, 1))},
          {"per_transaction", mean_costs(series.at("costs"))}};
}

Json summarize_timeline(const Json& seconds) {
  Json timeline;
  for (const Json& second : seconds) {
    timeline["views"].push_back(total(second.at("views")));
    timeline["edits"].push_back(total(second.at("edits")));
    timeline["failed"].push_back(second.at("failed"));
    timeline["view_p99_ms"].push_back(rounded(percentile_ms(second.at("views"), 0.99)));
    timeline["edit_p99_ms"].push_back(rounded(percentile_ms(second.at("edits"), 0.99)));
    timeline["commit_gap_ms"].push_back(ratio(second.at("commit_gap").at("max"), 1e6));
  }
  return timeline;
}

// With what whole processes used, which cannot be told apart by kind of transaction.
Json per_transaction(const Json& counts) {
  Json means = mean_costs(counts.at("costs"));
  for (const char* key : {"client_cpu_us", "client_hand_offs", "client_system_calls",
                          "server_cpu_us", "server_hand_offs", "server_system_calls"}) {
    means[key] = counts.contains(key)
                     ? Json(ratio(counts[key], counts["costs"].at("messages").at("of")))
                     : Json();
  }
  return means;
}

std::string describe_costs(const Json& summary) {
  struct Column {
    const char* heading;
    const char* key;
    double unit;
  };
  static constexpr std::array columns{
      Column{"round trips", "round_trips", 1},       Column{"messages", "messages", 1},
      Column{"KB received", "bytes_received", 1000}, Column{"KB lacked", "bytes_lacked", 1000},
      Column{"allocations", "allocations", 1},       Column{"hand-offs", "hand_offs", 1},
      Column{"system calls", "system_calls", 1},     Column{"thread us", "thread_cpu_us", 1}};
  std::string text = fmt::format("\n{:<12}", "each");
  for (const Column& column : columns) text += fmt::format("{:>13}", column.heading);
  const auto add_row = [&](const std::string& name, const Json& means) {
    if (means.at("messages").is_null() || name == "news") return;
    text += fmt::format("\n{:<12}", name);
    for (const auto& [heading, key, unit] : columns) {
      const Json& mean = means.at(key);
      text += mean.is_null() ? fmt::format("{:>13}", "-")
                             : fmt::format("{:>13.2f}", mean.get<double>() / unit);
    }
  };
  for (const auto& [name, series] : summary.items()) {
    if (series.contains("p99_ms")) add_row(name, series.at("per_transaction"));
  }
  add_row("all", summary.at("per_transaction"));
  return text + "\n\n";
}

std::string describe_checks(const char* name, const Json& checks) {
  return fmt::format("{}: {:.0f} objects/s, {} finished, {} restarted, {} failed\n", name,
                     checks.at("objects_per_s").get<double>(), checks.at("finished").dump(),
                     checks.at("restarts").dump(), checks.at("failed").dump());
}

}  // namespace

void add_up(Json& sum, const Json& more) { add_tree(sum, more, false); }

void add_counts(Json& sum, const Json& counts) {
  const Json settings = sum.is_null() ? counts.at("settings") : sum.at("settings");
  if (settings != counts.at("settings")) {
    throw std::runtime_error("these results are from different runs: merge the parts of one run");
  }
  add_up(sum, counts);
  sum["settings"] = settings;
}

Json summarize(const Json& counts) {
  Json summary = counts.at("settings");
  const double seconds = summary.at("seconds");
  for (const char* key : {"wrong_answers", "acknowledged_edits", "audit", "crashed_processes"}) {
    summary[key] = counts.at(key);
  }
  for (const auto& [name, series] : counts.at("series").items()) {
    if (total(series.at("waits")) > 0 || name == "view" || name == "edit" || name == "hot_edit") {
      summary[name] = summarize_series(series, seconds);
    }
  }
  for (const char* key : {"checks", "long_check"}) {
    summary[key] = counts.at(key);
    summary[key]["objects_per_s"] = ratio(counts[key].at("objects"), seconds);
  }
  const Json& costs = counts.at("costs");
  const double hits = costs.at("pages_cached").at("sum");
  summary["hit_rate"] = ratio(hits, hits + costs.at("pages_asked").at("sum").get<double>());
  summary["per_transaction"] = per_transaction(counts);
  summary["edit_time"] = summarize_breakdown(counts.at("edit_time"));
  summary["timeline"] = summarize_timeline(counts.at("timeline"));
  return summary;
}

std::string describe(const Json& summary) {
  std::string text =
      fmt::format("{:<12}{:>11}{:>11}{:>9}{:>9}{:>10}{:>10}{:>10}{:>10}\n", "", "offered/s",
                  "done/s", "failed", "retries", "p50 ms", "p99 ms", "p99.9 ms", "max ms");
  for (const auto& [name, series] : summary.items()) {
    if (!series.contains("p99_ms")) continue;
    const auto figure = [&row = series](const char* key) { return row.at(key).get<double>(); };
    text += fmt::format(
        "{:<12}{:>11.1f}{:>11.1f}{:>9.0f}{:>9.0f}{:>10.3f}{:>10.3f}{:>10.2f}{:>10.2f}\n", name,
        figure("offered_per_s"), figure("done_per_s"), figure("failed"), figure("retries"),
        figure("p50_ms"), figure("p99_ms"), figure("p999_ms"), figure("max_ms"));
  }
  text += describe_costs(summary);
  if (summary.at("checks_at_once") != 0)
    text += describe_checks("design checks", summary.at("checks"));
  if (summary.at("profile") == "stall")
    text += describe_checks("long check", summary.at("long_check"));
  if (summary.at("hit_rate") > 0)
    text += fmt::format("hit rate {:.1f}%\n", 100 * summary.at("hit_rate").get<double>());
  text += "whole processes, for each transaction:";
  for (const auto& [name, value] : summary.at("per_transaction").items()) {
    if (value.is_null() || summary.at("view").at("per_transaction").contains(name)) continue;
    text += fmt::format(" {} {:.2f}", name, value.get<double>());
  }
  const Json& audit = summary.at("audit");
  return text + fmt::format(
                    "\n{} edits acknowledged, {} objects audited, {} blocks left unread, "
                    "{} wrong answers\n",
                    summary.at("acknowledged_edits").dump(), audit.at("objects").dump(),
                    audit.at("unread_blocks").dump(), summary.at("wrong_answers").dump());
}

}  // namespace strake::bench

#include "bench/measure/report.hpp"

#include <cmath>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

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
          {"p99_ms", rounded(percentile_ms(waits, 0.99))},
          {"p999_ms", rounded(percentile_ms(waits, 0.999))},
          {"max_ms", rounded(percentile_ms(waits, 1))}};
}

Json summarize_timeline(const Json& seconds) {
  Json timeline;
  for (const Json& second : seconds) {
    timeline["views"].push_back(total(second.at("views")));
    timeline["edits"].push_back(total(second.at("edits")));
    timeline["failed"].push_back(second.at("failed"));
    timeline["view_p99_ms"].push_back(rounded(percentile_ms(second.at("views"), 0.99)));
    timeline["edit_p99_ms"].push_back(rounded(percentile_ms(second.at("edits"), 0.99)));
  }
  return timeline;
}

Json per_transaction(const Json& counts) {
  const auto share = [&](const char* key) -> Json {
    if (!counts.contains(key)) return nullptr;
    return ratio(counts[key], counts.at("transactions"));
  };
  return {{"messages", share("messages")},          {"pages_asked", share("misses")},
          {"pages_cached", share("hits")},          {"bytes_received", share("bytes")},
          {"callbacks", share("callbacks")},        {"client_cpu_us", share("client_cpu_us")},
          {"server_cpu_us", share("server_cpu_us")}};
}

std::string describe_checks(const char* name, const Json& checks) {
  return fmt::format("{}: {:.0f} objects/s, {} finished, {} restarted, {} failed\n", name,
                     checks.at("objects_per_s").get<double>(), checks.at("finished").dump(),
                     checks.at("restarts").dump(), checks.at("failed").dump());
}

}  // namespace

void add_counts(Json& sum, const Json& counts) {
  const Json settings = sum.is_null() ? counts.at("settings") : sum.at("settings");
  if (settings != counts.at("settings")) {
    throw std::runtime_error("these results are from different runs: merge the parts of one run");
  }
  add_tree(sum, counts, false);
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
  const double hits = counts.at("hits");
  summary["hit_rate"] = ratio(hits, hits + counts.at("misses").get<double>());
  summary["per_transaction"] = per_transaction(counts);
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
  if (summary.at("checks_at_once") != 0)
    text += describe_checks("design checks", summary.at("checks"));
  if (summary.at("profile") == "stall")
    text += describe_checks("long check", summary.at("long_check"));
  text +=
      fmt::format("hit rate {:.1f}%; per transaction:", 100 * summary.at("hit_rate").get<double>());
  for (const auto& [name, value] : summary.at("per_transaction").items()) {
    if (!value.is_null()) text += fmt::format(" {} {:.2f}", name, value.get<double>());
  }
  const Json& audit = summary.at("audit");
  return text + fmt::format(
                    "\n{} edits acknowledged, {} objects audited, {} blocks left unread, "
                    "{} wrong answers\n",
                    summary.at("acknowledged_edits").dump(), audit.at("objects").dump(),
                    audit.at("unread_blocks").dump(), summary.at("wrong_answers").dump());
}

}  // namespace strake::bench

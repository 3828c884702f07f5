#include "cli/status_text.hpp"

#include <algorithm>
#include <numeric>
#include <vector>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/latencies.hpp"
#include "cli/streams.hpp"

namespace strake::cli {
namespace {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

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

// What has happened since the server started, or since an earlier status.
class Summary {
 public:
  Summary(const Json& status, const Json* earlier, double seconds)
      : status_(status), earlier_(earlier), seconds_(seconds) {}

  [[nodiscard]] std::string text() const {
    std::vector<Row> rows = {
        {"server", fmt::format("commit {}, history {}, metrics on {}", now("/commit"),
                               cell(status_.at("history")), cell(status_.at("metrics")))},
        {"work",
         fmt::format("{} commits, {} messages in, {} pages out, {} locks", count("commits"),
                     count("messages_received"), count("pages_sent"), count("locks_granted"))},
        {"contention", fmt::format("{} callbacks, {} overrulings, {} deadlocks", count("callbacks"),
                                   count("overrulings"), count("deadlocks"))},
        {"callback delay", waits("callback")},
        {"log flush", waits("log_flush")},
        {"log", fmt::format("{} since the checkpoint at commit {}", size("log_bytes"),
                            now("/store/checkpoint"))},
        {"cleaner lag", fmt::format("{}; commits wait at {}", size("cleaner_lag_bytes"),
                                    size("cleaner_lag_limit_bytes"))},
        {"pages", fmt::format("{} live in {} of disk, {} of old versions", size("live_bytes"),
                              size("disk_bytes"), size("old_version_bytes"))}};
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

  [[nodiscard]] std::string size(const std::string& name) const {
    return size_text(now("/store/" + name));
  }

  [[nodiscard]] std::string count(const std::string& name) const {
    const std::uint64_t more = gained("/counters/" + name);
    if (!earlier_) return std::to_string(more);
    return fmt::format("{:.0f}/s", static_cast<double>(more) / seconds_);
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

}  // namespace

std::string status_text(const Json& status, std::size_t rows, const Json* earlier, double seconds) {
  std::string text;
  for (const Json& problem : status.at("problems")) text += "PROBLEM: " + cell(problem) + '\n';
  text += Summary(status, earlier, seconds).text() + '\n';
  for (const auto& [key, items] : status.items()) {
    if (!items.is_array() || key == "problems") continue;
    text += fmt::format("{}: {}{}\n{}", heading(key), items.size(),
                        items.size() > rows ? fmt::format(", the first {} shown", rows) : "",
                        list(items, rows));
  }
  return text;
}

}  // namespace strake::cli

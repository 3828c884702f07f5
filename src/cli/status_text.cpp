#include "cli/status_text.hpp"

#include <algorithm>
#include <vector>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "cli/streams.hpp"

namespace strake::cli {
namespace {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

// A terminal's worth of each list. The server puts what matters most first.
constexpr std::size_t most_rows = 40;

std::string heading(std::string key) {
  std::ranges::replace(key, '_', ' ');
  return printable(key);
}

std::string cell(const Json& value) {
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

std::string values(const Json& object, std::string_view indent) {
  std::vector<Row> rows;
  for (const auto& [key, value] : object.items()) {
    if (value.is_primitive()) rows.push_back({heading(key), cell(value)});
  }
  return table(rows, indent);
}

std::string list(const Json& items) {
  if (items.empty()) return {};
  std::vector<Row> rows(1);
  for (const auto& [key, value] : items.front().items()) rows.front().push_back(heading(key));
  for (std::size_t i = 0; i < std::min(items.size(), most_rows); ++i) {
    Row& row = rows.emplace_back();
    for (const Json& value : items[i]) row.push_back(cell(value));
  }
  std::string text = table(rows, "  ");
  if (items.size() > most_rows) {
    text += fmt::format("  and {} more, which --json shows\n", items.size() - most_rows);
  }
  return text;
}

}  // namespace

std::string status_text(std::string_view json) {
  const Json status = Json::parse(json);
  std::string text = values(status, "");
  for (const auto& [key, value] : status.items()) {
    if (value.is_array()) {
      text += fmt::format("\n{}: {}\n{}", heading(key), value.size(), list(value));
    } else if (value.is_object()) {
      text += fmt::format("\n{}\n{}", heading(key), values(value, "  "));
    }
  }
  return text;
}

}  // namespace strake::cli

#include "model/trail.hpp"

#include <array>
#include <charconv>

#include <fmt/core.h>
#include <boost/algorithm/string.hpp>

namespace strake {

std::string TrailPosition::to_string() const {
  if (!*this) return {};
  const std::string text = fmt::format("{:016x}-{}", history, commit);
  return step == 0 ? text : fmt::format("{}-{}", text, step);
}

TrailPosition TrailPosition::parse(std::string_view text) {
  const std::string trimmed = boost::trim_copy(std::string(text));
  std::vector<std::string> fields;
  boost::split(fields, trimmed, [](char c) { return c == '-'; });
  std::array<std::uint64_t, 3> values{};
  for (std::size_t i = 0; i < std::min(fields.size(), values.size()); ++i) {
    const std::string& field = fields[i];
    std::from_chars(field.data(), field.data() + field.size(), values.at(i), i == 0 ? 16 : 10);
  }
  const TrailPosition position{values[0], values[1], values[2]};
  if (position.to_string() != trimmed) {
    throw Misuse("not a position: expected 16 hexadecimal digits, a dash and a commit number");
  }
  return position;
}

}  // namespace strake

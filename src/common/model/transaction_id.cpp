#include <array>
#include <charconv>
#include <string>
#include <vector>

#include <fmt/core.h>
#include <boost/algorithm/string.hpp>
#include <strake/errors.hpp>

namespace strake {

std::string TransactionId::to_string() const {
  return fmt::format("{:016x}-{:016x}-{:x}-{:x}", history, epoch, session, sequence);
}

TransactionId TransactionId::parse(std::string_view text) {
  std::vector<std::string> fields;
  boost::split(fields, boost::trim_copy(std::string(text)), [](char c) { return c == '-'; });
  std::array<std::uint64_t, 4> values{};
  bool valid = fields.size() == values.size() && fields[0].size() == 16 && fields[1].size() == 16;
  for (std::size_t i = 0; valid && i < values.size(); ++i) {
    const char* end = fields[i].data() + fields[i].size();
    const auto result = std::from_chars(fields[i].data(), end, values[i], 16);
    valid = result.ec == std::errc{} && result.ptr == end;
  }
  if (!valid) {
    throw Misuse("not a transaction id: expected four hexadecimal numbers joined by dashes");
  }
  return {values[0], values[1], values[2], values[3]};
}

}  // namespace strake

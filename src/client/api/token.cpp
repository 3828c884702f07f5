#include "api/token.hpp"

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/crc.hpp>
#include <strake/errors.hpp>
#include <strake/text.hpp>

#include "base/codec.hpp"

namespace strake::api {
namespace {

constexpr std::string_view format = "view1-";

struct Token {
  protocol::SnapshotName name;
  std::uint32_t checksum = 0;
};

std::uint32_t checksum_of(const protocol::SnapshotName& name) {
  const Buffer bytes = encode(name);
  boost::crc_32_type crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

[[noreturn]] void mistyped() {
  throw Misuse("that is not a snapshot token, or it is mistyped: pass on just what share() gave");
}

}  // namespace

std::string to_token(const protocol::SnapshotName& name) {
  const Buffer bytes = encode(Token{name, checksum_of(name)});
  return std::string(format) + boost::algorithm::hex_lower(std::string(text_of(bytes.bytes())));
}

protocol::SnapshotName parse_token(std::string_view token) {
  const std::string text = boost::trim_copy(std::string(token));
  if (!text.starts_with(format)) mistyped();
  try {
    const auto parsed =
        decode<Token>(bytes_of(boost::algorithm::unhex(text.substr(format.size()))));
    if (parsed.checksum == checksum_of(parsed.name)) return parsed.name;
  } catch (const boost::algorithm::hex_decode_error&) {
    mistyped();
  } catch (const Malformed&) {
    mistyped();
  }
  mistyped();
}

}  // namespace strake::api

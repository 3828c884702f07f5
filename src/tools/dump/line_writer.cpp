#include <fmt/format.h>
#include <openssl/evp.h>
#include <simdjson.h>
#include <nlohmann/json.hpp>
#include <strake/text.hpp>

#include "base/codec.hpp"
#include "dump/lines.hpp"
#include "store/disk/frame.hpp"

namespace strake::dump {
namespace {

// Each of these appends a member's value, and the end of its name.

template <class Number>
void append_value(std::string& text, Number number) {
  text.append("\":").append(fmt::format_int(static_cast<std::uint64_t>(number)).c_str());
}

// In quotes, since many readers of JSON round numbers to 53 bits.
void append_value(std::string& text, ObjectId id) {
  text.append("\":\"").append(fmt::format_int(static_cast<std::uint64_t>(id)).c_str()) += '"';
}

void append_value(std::string& text, std::optional<std::uint64_t> checksum) {
  append_value(text, ObjectId{checksum.value()});
}

void append_value(std::string& text, Bytes bytes) {
  const std::size_t begin = text.append("_base64\":\"").size();
  text.resize(begin + ((bytes.size() + 2) / 3 * 4) + 1);
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(&text[begin]),
                  reinterpret_cast<const unsigned char*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  text.back() = '"';
}

void append_value(std::string& text, std::string_view name) {
  if (simdjson::validate_utf8(name)) {
    text.append("\":").append(nlohmann::json(name).dump(-1, ' ', /*ensure_ascii=*/true));
  } else {
    append_value(text, bytes_of(name));
  }
}

Bytes bytes_in(Bytes bytes) { return bytes; }
Bytes bytes_in(std::string_view text) { return bytes_of(text); }
Bytes bytes_in(const std::optional<std::uint64_t>& /*checksum*/) { return {}; }
Bytes bytes_in(const Scalar auto& number) { return std::as_bytes(std::span(&number, 1)); }

}  // namespace

std::uint64_t digest(const Line& line) {
  std::uint64_t chain = line.index();
  const auto add = [&](const auto& field) { chain = storage::checksum(bytes_in(field), chain); };
  std::visit([&](const auto& known) { boost::pfr::for_each_field(known, add); }, line);
  return chain;
}

void append_json(std::string& text, const Line& line) {
  const auto append = [&](const auto& known) {
    text.append(R"({"type":")").append(known.type) += '"';
    boost::pfr::for_each_field(known, [&](const auto& field, std::size_t index) {
      append_value(text.append(",\"").append(known.fields[index]), field);
    });
    text += "}\n";
  };
  std::visit(append, line);
}

}  // namespace strake::dump

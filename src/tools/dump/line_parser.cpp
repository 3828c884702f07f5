#include <charconv>
#include <cmath>
#include <regex>

#include <fmt/format.h>
#include <openssl/evp.h>
#include <simdjson.h>
#include <strake/text.hpp>

#include "api/arguments.hpp"
#include "base/codec.hpp"
#include "dump/lines.hpp"

namespace strake::dump {
namespace {

using simdjson::dom::element;

std::optional<std::uint64_t> whole_number(element value) {
  std::uint64_t number = 0;
  if (value.get(number) == simdjson::SUCCESS) return number;
  if (std::string_view text; value.get(text) == simdjson::SUCCESS) {
    const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
    if (error == std::errc() && end == text.end()) return number;
  }
  // Larger ones may have been rounded on the way.
  if (double real = 0; value.get(real) == simdjson::SUCCESS) {
    if (real >= 0 && real < 0x1p53 && std::floor(real) == real) return real;
  }
  return std::nullopt;
}

bool is_json_number(std::string_view word) {
  std::string shape;  // Two digits of each run are enough to tell.
  for (std::size_t digits = 0; const char letter : word) {
    digits = letter >= '0' && letter <= '9' ? digits + 1 : 0;
    if (digits <= 2) shape += letter;
  }
  static const std::regex number(R"(-?(0|[1-9]\d?)(\.\d+)?([eE][-+]?\d+)?)");
  return shape.size() <= 10 && std::regex_match(shape, number);
}

// JSON sets no limit to a number, but the parser does. Each that is past it becomes -1, which no
// known member accepts either.
std::string without_huge_numbers(std::string_view json, simdjson::dom::parser& parser) {
  std::string result;
  for (bool quoted = false; !json.empty();) {
    const std::size_t run = quoted ? 0 : json.find_first_not_of("+-.0123456789eE");
    const std::string_view word = json.substr(0, run > 0 ? run : json[0] == '\\' ? 2 : 1);
    if (word == "\"") quoted = !quoted;
    const bool huge = run > 0 && is_json_number(word) &&
                      parser.parse(word.data(), word.size()).error() != simdjson::SUCCESS;
    result += huge ? "-1" : word;
    json.remove_prefix(word.size());
  }
  return result;
}

// The members of one line. Those that it does not know of are ignored, and null is absent.
class Members {
 public:
  Members(simdjson::dom::object object, std::vector<unsigned char>& decoded)
      : object_(object), decoded_(decoded) {}

  template <Scalar Number>
  void get(std::string_view name, Number& into) const {
    const auto number = whole_number(required(name));
    if (number) into = static_cast<Number>(*number);
    if (number != static_cast<std::uint64_t>(into)) {
      throw Malformed(
          fmt::format("\"{}\" must be a whole number that fits in {} bits", name, 8 * sizeof into));
    }
  }

  void get(std::string_view name, std::optional<std::uint64_t>& into) const {
    if (find(name)) get(name, into.emplace());
  }

  void get(std::string_view name, std::string_view& into) const {
    const std::string coded_name = std::string(name) + "_base64";
    const bool coded = find(coded_name).has_value();
    if (coded && find(name)) {
      throw Malformed(fmt::format(R"(it has both "{}" and "{}"; keep one)", name, coded_name));
    }
    into = coded ? from_base64(coded_name) : text(name);
  }

  void get(std::string_view name, Bytes& into) const {
    std::string_view found;
    get(name, found);
    into = bytes_of(found);
  }

  [[nodiscard]] std::string_view text(std::string_view name) const {
    std::string_view found;
    if (required(name).get(found) == simdjson::SUCCESS) return found;
    throw Malformed(fmt::format("\"{}\" must be a string", name));
  }

 private:
  [[nodiscard]] std::optional<element> find(std::string_view name) const {
    std::optional<element> found;
    for (const auto [key, value] : object_) {
      if (key != name || value.is_null()) continue;
      if (found) throw Malformed(fmt::format("it has \"{}\" twice; keep one", name));
      found = value;
    }
    return found;
  }

  [[nodiscard]] element required(std::string_view name) const {
    if (const auto found = find(name)) return *found;
    throw Malformed(fmt::format("it lacks \"{}\"", name));
  }

  [[nodiscard]] std::string_view from_base64(std::string_view name) const {
    const std::string_view coded = text(name);
    const std::string_view padding = coded.substr(std::min(coded.find('='), coded.size()));
    decoded_.resize(coded.size() + 1);
    const int size =
        EVP_DecodeBlock(decoded_.data(), reinterpret_cast<const unsigned char*>(coded.data()),
                        static_cast<int>(coded.size()));
    if (size < 0 || static_cast<std::size_t>(size) * 4 != coded.size() * 3 ||
        !std::string_view("==").starts_with(padding)) {
      throw Malformed(fmt::format("\"{}\" is not standard, padded base64", name));
    }
    return {reinterpret_cast<const char*>(decoded_.data()), size - padding.size()};
  }

  simdjson::dom::object object_;
  std::vector<unsigned char>& decoded_;
};

}  // namespace

struct LineParser::State {
  simdjson::dom::parser parser;
  std::vector<unsigned char> decoded;
};

LineParser::LineParser() : state_(std::make_unique<State>()) {}
LineParser::~LineParser() = default;

Line LineParser::parse(std::string_view json) {
  simdjson::dom::object object;
  auto error = state_->parser.parse(json.data(), json.size()).get(object);
  if (error == simdjson::NUMBER_ERROR) {
    const std::string tamed = without_huge_numbers(json, state_->parser);
    error = state_->parser.parse(tamed.data(), tamed.size()).get(object);
  }
  if (error != simdjson::SUCCESS) {
    throw Malformed(error == simdjson::UTF8_ERROR
                        ? "it is not UTF-8; save the file as UTF-8"
                        : "it is not one whole JSON object; a dump has exactly one on each line");
  }
  const Members members(object, state_->decoded);
  const std::string_view type = members.text("type");
  std::optional<Line> line;
  boost::mp11::mp_for_each<Line>([&](auto known) {
    if (type != known.type) return;
    boost::pfr::for_each_field(
        known, [&](auto& field, std::size_t index) { members.get(known.fields[index], field); });
    line = known;
  });
  if (!line) throw Malformed(fmt::format("there is no type of line {}", api::quoted(type)));
  return *line;
}

}  // namespace strake::dump

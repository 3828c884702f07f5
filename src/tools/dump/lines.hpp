#pragma once
#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>

#include <strake/index.hpp>

#include "model/address.hpp"

// A dump is JSON Lines: one object a line, whose "type" says which of these it is and whose other
// members are its `fields`. docs/dump.md describes it for users.
namespace strake::dump {

inline constexpr std::uint32_t format_version = 1;

struct HeaderLine {
  static constexpr std::string_view type = "strake-dump";
  static constexpr std::array fields = {"version"};
  std::uint32_t version = format_version;
};

// Which ids have been handed out, so that none is handed out again.
struct ExtentLine {
  static constexpr std::string_view type = "extent";
  static constexpr std::array fields = {"extent", "file", "pages", "next_serial"};
  ExtentIndex index = 0;
  FileId file{};
  std::uint32_t pages = 0;
  Serial next_serial = 0;
};

struct FileLine {
  static constexpr std::string_view type = "file";
  static constexpr std::array fields = {"file", "name"};
  FileId file{};
  std::string_view name;
};

struct ObjectLine {
  static constexpr std::string_view type = "object";
  static constexpr std::array fields = {"file", "id", "bytes"};
  FileId file{};
  ObjectId id{};
  Bytes bytes;
};

// The next piece of a large object.
struct MoreLine {
  static constexpr std::string_view type = "more";
  static constexpr std::array fields = {"id", "offset", "bytes"};
  ObjectId id{};
  std::uint64_t offset = 0;
  Bytes bytes;
};

struct NameLine {
  static constexpr std::string_view type = "name";
  static constexpr std::array fields = {"name", "id"};
  std::string_view name;
  ObjectId id{};
};

struct IndexLine {
  static constexpr std::string_view type = "index";
  static constexpr std::array fields = {"index", "name"};
  IndexId index{};
  std::string_view name;
};

struct KeyLine {
  static constexpr std::string_view type = "key";
  static constexpr std::array fields = {"index", "key", "id"};
  IndexId index{};
  std::string_view key;
  ObjectId id{};
};

struct EndLine {
  static constexpr std::string_view type = "end";
  static constexpr std::array fields = {"checksum"};
  // The sum of the other lines' digests. Whoever edits a dump leaves it out.
  std::optional<std::uint64_t> checksum;
};

// What damage has kept out of the dump.
struct LostLine {
  static constexpr std::string_view type = "lost";
  static constexpr std::array fields = {"what", "id"};
  std::string_view what;
  ObjectId id{};  // A large object of which earlier lines gave only the start, or zero.
};

// A line's place here is part of its digest.
using Line = std::variant<HeaderLine, ExtentLine, FileLine, ObjectLine, MoreLine, NameLine,
                          IndexLine, KeyLine, EndLine, LostLine>;

// Of what the line means, however it is spelt.
[[nodiscard]] std::uint64_t digest(const Line& line);
void append_json(std::string& text, const Line& line);

class LineParser {
 public:
  LineParser();
  LineParser(const LineParser&) = delete;
  LineParser& operator=(const LineParser&) = delete;
  ~LineParser();

  // What the line points to lasts until the next call. Throws Malformed.
  [[nodiscard]] Line parse(std::string_view json);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace strake::dump

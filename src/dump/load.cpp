#include "dump/load.hpp"

#include <fmt/core.h>

#include "base/codec.hpp"
#include "dump/loader.hpp"

namespace strake::dump {
namespace {

constexpr std::size_t longest_line = 64 * limits::mib;
constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";

// Lines end with LF, CRLF or CR, none of which JSON allows within a string.
class TextLines {
 public:
  explicit TextLines(const std::function<std::string_view()>& read) : read_(read) {}

  // The next that is not blank, which lasts until the next call. Throws Malformed.
  [[nodiscard]] std::optional<std::string_view> next() {
    while (auto line = next_line()) {
      if (line->starts_with(byte_order_mark)) line->remove_prefix(byte_order_mark.size());
      if (line->find_first_not_of(" \t") != std::string_view::npos) return line;
    }
    return std::nullopt;
  }

  [[nodiscard]] std::uint64_t number() const { return std::max<std::uint64_t>(number_, 1); }

 private:
  std::optional<std::string_view> next_line() {
    if (fill() && ended_with_ == '\r' && block_.front() == '\n') block_.remove_prefix(1);
    if (!fill()) return std::nullopt;
    ++number_;
    line_.clear();
    for (ended_with_ = 0; ended_with_ == 0 && fill();) {
      const std::string_view rest = block_.substr(0, block_.find('\n'));
      const std::size_t end = std::min(rest.find('\r'), rest.size());
      line_ += block_.substr(0, end);
      if (end < block_.size()) ended_with_ = block_[end];
      block_.remove_prefix(std::min(end + 1, block_.size()));
      if (line_.size() > longest_line) {
        throw Malformed(fmt::format("it is over {} MiB long; give a large object in pieces",
                                    longest_line / limits::mib));
      }
    }
    return line_;
  }

  bool fill() {
    if (block_.empty()) block_ = read_();
    return !block_.empty();
  }

  const std::function<std::string_view()>& read_;
  std::string_view block_;
  std::string line_;
  char ended_with_ = 0;
  std::uint64_t number_ = 0;
};

}  // namespace

std::uint64_t load_dump(const std::function<std::string_view()>& read, const std::string& source,
                        const std::filesystem::path& folder) {
  Loader loader(folder);
  TextLines lines(read);
  const auto blame_the_line = [&](const std::exception& error) {
    return BadDump(
        fmt::format("{}, line {}: {}. Nothing was loaded", source, lines.number(), error.what()));
  };
  try {
    for (LineParser parser; const auto text = lines.next();) loader.take(parser.parse(*text));
    loader.finish();
    return loader.objects();
  } catch (const Malformed& error) {
    throw blame_the_line(error);
  } catch (const AlreadyExists& error) {
    throw blame_the_line(error);
  } catch (const LimitExceeded& error) {
    throw blame_the_line(error);
  }
}

}  // namespace strake::dump

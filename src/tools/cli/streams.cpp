#include "cli/streams.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <optional>
#include <system_error>

#include <fmt/core.h>

#include "cli/exit_codes.hpp"

namespace strake::cli {
namespace {

constexpr std::size_t input_block = std::size_t{256} << 10;

[[noreturn]] void fail(std::string_view action, std::string_view what) {
  const std::string reason = std::generic_category().message(errno);
  throw StreamError(fmt::format("cannot {} {}: {}", action, what, reason));
}

// UTF-8's form of U+0080 to U+009F, which terminals obey as they do ASCII's controls.
bool starts_with_wide_control(std::string_view text) {
  return text.size() >= 2 && text[0] == '\xC2' && (static_cast<unsigned char>(text[1]) >> 5) == 4;
}

// The character that the text starts with, if it breaks the line or reorders what follows it.
std::optional<unsigned> layout_control(std::string_view text) {
  if (text.starts_with("\xD8\x9C")) return 0x061C;
  if (text.size() < 3 || text[0] != '\xE2') return std::nullopt;
  const unsigned high = static_cast<unsigned char>(text[1]) ^ 0x80U;
  const unsigned low = static_cast<unsigned char>(text[2]) ^ 0x80U;
  if (high > 1 || low > 63) return std::nullopt;
  const unsigned code = 0x2000U | high << 6 | low;
  const bool controls = code == 0x200E || code == 0x200F || (code >= 0x2028 && code <= 0x202E) ||
                        (code >= 0x2066 && code <= 0x2069);
  return controls ? std::optional(code) : std::nullopt;
}

}  // namespace

void hold_closed_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) >= 0) continue;
    if (open("/dev/null", stream == STDOUT_FILENO ? O_RDONLY : O_WRONLY) < 0)
      fail("open", "/dev/null");
  }
}

Input::Input(const std::string& path)
    : name_(path == "-" ? "standard input" : path),
      file_(path == "-" ? stdin : std::fopen(path.c_str(), "rb"), std::fclose),
      block_(input_block, '\0') {
  if (!file_) fail("open", name_);
}

std::string_view Input::read() {
  if (std::feof(file_.get()) != 0) return {};
  const std::size_t size = std::fread(block_.data(), 1, block_.size(), file_.get());
  if (std::ferror(file_.get()) != 0) fail("read", name_);
  return {block_.data(), size};
}

void write_output(std::string_view bytes) {
  const bool written =
      bytes.empty() || std::fwrite(bytes.data(), 1, bytes.size(), stdout) == bytes.size();
  if (!written || std::fflush(stdout) != 0) fail("write to", "standard output");
}

std::string printable(std::string_view text) {
  std::string shown;
  for (; !text.empty(); text.remove_prefix(1)) {
    if (const auto code = layout_control(text)) {
      shown += fmt::format("\\u{:04x}", *code);
      text.remove_prefix(*code < 0x800 ? 1 : 2);
      continue;
    }
    const bool wide = starts_with_wide_control(text);
    if (wide) text.remove_prefix(1);
    const auto byte = static_cast<unsigned char>(text.front());
    if (wide || byte < ' ' || byte == 0x7F) {
      shown += fmt::format("\\x{:02x}", byte);
    } else {
      shown += text.front();
    }
  }
  return shown;
}

std::string size_text(std::uint64_t bytes) {
  constexpr std::array units = {"KiB", "MiB", "GiB", "TiB"};
  double size = static_cast<double>(bytes) / 1024;
  std::size_t unit = 0;
  for (; size >= 1024 && unit + 1 < units.size(); ++unit) size /= 1024;
  return fmt::format("{:.1f} {}", size, units[unit]);
}

std::string without_secrets(std::string text) {
  constexpr std::string_view opening = "://";
  for (auto at = text.find(opening); at != std::string::npos; at = text.find(opening, at)) {
    at += opening.size();
    const auto end = std::min(text.find_first_of("@ ", at), text.size());
    if (text.compare(at, end - at, "ACCOUNT:SECRET") != 0) text.replace(at, end - at, "...");
  }
  return text;
}

}  // namespace strake::cli

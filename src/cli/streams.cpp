#include "cli/streams.hpp"

#include <array>
#include <cstdio>
#include <memory>
#include <system_error>

#include <fmt/core.h>

#include "cli/exit_codes.hpp"

namespace strake::cli {
namespace {

[[noreturn]] void fail(std::string_view action, std::string_view what) {
  const std::string reason = std::generic_category().message(errno);
  throw StreamError(fmt::format("cannot {} {}: {}", action, what, reason));
}

std::string read_all(std::FILE* file, std::string_view name, std::size_t limit) {
  std::string bytes;
  std::array<char, BUFSIZ> block{};
  while (const std::size_t size = std::fread(block.data(), 1, block.size(), file)) {
    bytes.append(block.data(), size);
    if (bytes.size() > limit) {
      throw LimitExceeded(fmt::format(
          "{} is larger than the limit of {} bytes for one object; split it", name, limit));
    }
  }
  if (std::ferror(file) != 0) fail("read", name);
  return bytes;
}

// UTF-8's form of U+0080 to U+009F, which terminals obey as they do ASCII's controls.
bool starts_with_wide_control(std::string_view text) {
  return text.size() >= 2 && text[0] == '\xC2' && (static_cast<unsigned char>(text[1]) >> 5) == 4;
}

}  // namespace

std::string read_input(const std::string& path, std::size_t limit) {
  if (path == "-") return read_all(stdin, "standard input", limit);
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(path.c_str(), "rb"),
                                                             std::fclose);
  if (!file) fail("open", path);
  return read_all(file.get(), path, limit);
}

void write_output(std::string_view bytes) {
  const bool written =
      bytes.empty() || std::fwrite(bytes.data(), 1, bytes.size(), stdout) == bytes.size();
  if (!written || std::fflush(stdout) != 0) fail("write to", "standard output");
}

std::string printable(std::string_view text) {
  std::string shown;
  for (; !text.empty(); text.remove_prefix(1)) {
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

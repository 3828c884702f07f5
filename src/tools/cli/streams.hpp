#pragma once
#include <cstdint>
#include <cstdio>
#include <memory>
#include <string>
#include <string_view>

namespace strake::cli {

// Call it first. Otherwise a file could take the number of a closed stream, and get the log's
// lines. A closed input or output still fails when it is used.
void hold_closed_streams();

// A file, or standard input for "-". Calls throw StreamError.
class Input {
 public:
  explicit Input(const std::string& path);
  // The next bytes, which last until the next call. Empty at the end.
  [[nodiscard]] std::string_view read();
  [[nodiscard]] const std::string& name() const { return name_; }

 private:
  std::string name_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
  std::string block_;
};

// Writes to standard output and flushes it. Throws StreamError.
void write_output(std::string_view bytes);

// Makes text from users safe for one line of a terminal, by escaping control characters.
[[nodiscard]] std::string printable(std::string_view text);
// Such as "1.5 GiB".
[[nodiscard]] std::string size_text(std::uint64_t bytes);
// Hides the account and secret of every URL in `text`.
[[nodiscard]] std::string without_secrets(std::string text);

}  // namespace strake::cli

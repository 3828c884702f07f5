#pragma once
#include <cstddef>
#include <string>
#include <string_view>

namespace strake::cli {

// All of a file, or of standard input for "-". Throws StreamError, or LimitExceeded.
[[nodiscard]] std::string read_input(const std::string& path, std::size_t limit);
// Writes to standard output and flushes it. Throws StreamError.
void write_output(std::string_view bytes);

// Makes text from users safe for one line of a terminal, by escaping control characters.
[[nodiscard]] std::string printable(std::string_view text);
// Hides the account and secret of every URL in `text`.
[[nodiscard]] std::string without_secrets(std::string text);

}  // namespace strake::cli

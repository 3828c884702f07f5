#pragma once
#include <string>
#include <string_view>

namespace strake::cli {

// Lays the server's status out for a terminal: values as lines, and lists as tables.
[[nodiscard]] std::string status_text(std::string_view json);

}  // namespace strake::cli

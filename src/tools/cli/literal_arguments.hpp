#pragma once
#include <CLI/CLI.hpp>

namespace strake::cli {

// Parses the arguments as they were typed. CLI11 alone takes an empty value for an absent one, and
// "++" for the end of a command. Only a name may be empty.
void parse_literally(CLI::App& app, int argc, char** argv);

// For an option whose value begins with a number, which CLI11 would read as octal after a zero.
[[nodiscard]] CLI::Validator in_decimal();

}  // namespace strake::cli

#pragma once
#include <string>

#include <CLI/App.hpp>

namespace strake::cli {

// Gives each option of `command` that the command line left out the value of the same name in a
// TOML file. Throws Misuse, naming the line, for a setting that the command lacks or a bad value.
void apply_config_file(const std::string& path, CLI::App& command);

}  // namespace strake::cli

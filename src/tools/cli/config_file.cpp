#include "cli/config_file.hpp"

#include <map>
#include <ranges>

#include <fmt/format.h>
#include <toml++/toml.h>
#include <strake/errors.hpp>

#include "cli/streams.hpp"

namespace strake::cli {
namespace {

[[noreturn]] void refuse(const std::string& path, const toml::source_region& place,
                         std::string_view why) {
  throw Misuse(fmt::format("{}, line {}: {}", path, place.begin.line, why));
}

toml::table parse(const std::string& path) {
  Input input(path);
  const std::string text(input.read());
  if (!input.read().empty())
    throw Misuse(fmt::format("{} is too long to be a configuration", path));
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    refuse(path, error.source(),
           fmt::format("{}. Write settings as name = \"value\", and save the file as UTF-8",
                       error.description()));
  }
}

std::map<std::string, CLI::Option*> settings_of(CLI::App& command) {
  std::map<std::string, CLI::Option*> settings;
  for (CLI::Option* option : command.get_options()) {
    if (option->get_configurable() && option->nonpositional()) {
      settings[option->get_lnames().front()] = option;
    }
  }
  return settings;
}

void apply(CLI::Option& option, const toml::node& value) {
  if (option.get_expected_min() == 0) {
    if (!value.is_boolean()) throw Misuse("its value must be true or false, with no quotes");
  } else if (!value.is_string() && !value.is_number()) {
    throw Misuse("its value must be in quotes");
  }
  if (option.count() > 0) return;
  if (const auto* flag = value.as_boolean()) {
    option.add_result(**flag ? "true" : "false");
  } else if (const auto* fraction = value.as_floating_point()) {
    option.add_result(fmt::format("{}", **fraction));
  } else {
    option.add_result(value.is_string() ? **value.as_string()
                                        : std::to_string(**value.as_integer()));
  }
  option.run_callback();
}

}  // namespace

void apply_config_file(const std::string& path, CLI::App& command) {
  const auto settings = settings_of(command);
  for (const auto& [key, value] : parse(path)) {
    const auto setting = settings.find(std::string(key.str()));
    if (setting == settings.end()) {
      refuse(path, key.source(),
             fmt::format("there is no setting \"{}\"; there are {}", key.str(),
                         fmt::join(std::views::keys(settings), ", ")));
    }
    try {
      apply(*setting->second, value);
    } catch (const std::runtime_error& error) {
      refuse(path, key.source(), fmt::format("cannot use {}: {}", key.str(), error.what()));
    }
  }
}

}  // namespace strake::cli

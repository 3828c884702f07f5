#include "cli/literal_arguments.hpp"

#include <algorithm>
#include <span>

namespace strake::cli {
namespace {

// No argument can hold a null character.
constexpr std::string_view hidden_pluses("\0++", 3);

void keep_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_expected_min() == 0) continue;  // A flag.
    // An empty URL or invitation gets its own advice, and may come from the environment.
    const bool may_be_empty = option->check_name("NAME") || option->check_name("--url") ||
                              option->check_name("--invitation");
    const auto restore = [may_be_empty](std::string& value) -> std::string {
      if (value == hidden_pluses) value = "++";
      return value.empty() && !may_be_empty ? "its value is empty" : "";
    };
    option->transform(CLI::Validator(restore, ""));
  }
  for (CLI::App* inner : command.get_subcommands({})) keep_values(*inner);
}

}  // namespace

void parse_literally(CLI::App& app, int argc, char** argv) {
  keep_values(app);
  std::vector<std::string> words;
  bool options_ended = false;
  for (const std::string_view word : std::span(argv, argc).subspan(std::min(argc, 1))) {
    options_ended |= word == "--";
    if (!options_ended && word.starts_with("--") && word.find('=') == word.size() - 1) {
      words.emplace_back(word.substr(0, word.size() - 1));
      words.emplace_back();
    } else {
      words.emplace_back(word == "++" ? hidden_pluses : word);
    }
  }
  std::ranges::reverse(words);
  app.parse(std::move(words));
}

CLI::Validator in_decimal() {
  const auto drop_zeros = [](std::string& value) -> std::string {
    const std::size_t begin = std::min(value.find_first_not_of(' '), value.size());
    const std::size_t end = std::min(value.find_first_not_of("0123456789", begin), value.size());
    if (begin == end || value.find_first_of(".,xX", end) == end) return "it must be a whole number";
    value.erase(0, std::min(value.find_first_not_of('0', begin), end - 1));
    return "";
  };
  return {drop_zeros, ""};
}

}  // namespace strake::cli

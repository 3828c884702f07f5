#include "model/grant_events.hpp"

#include <algorithm>

#include <fmt/format.h>

namespace strake {
namespace {

// No name has a space or a comma.
std::string_view take_word(std::string_view& text) {
  const std::string_view word = text.substr(0, text.find_first_of(", "));
  text.remove_prefix(std::min(text.find_first_not_of(", ", word.size()), text.size()));
  return word;
}

bool may_change_membership(std::string_view after_name, const std::string& account) {
  if (after_name == "is dropped") return true;  // It does not say who the members were.
  const std::string_view verb = take_word(after_name);
  if (verb != "gains" && verb != "loses") return false;
  while (!after_name.empty()) {
    if (take_word(after_name) == account) return true;
  }
  return false;
}

}  // namespace

std::string event_of(const GrantChange& change, std::string_view resource) {
  if (const Grant* grant = grant_in(change)) {
    return fmt::format("{} {} {} on {}", grant->who, narrows(change) ? "loses" : "is granted",
                       name_of(grant->right), resource);
  }
  if (const auto* joined = std::get_if<GroupJoined>(&change)) {
    if (joined->accounts.empty()) return fmt::format("the group {} is added", joined->group);
    return fmt::format("the group {} gains {}", joined->group, fmt::join(joined->accounts, ", "));
  }
  if (const auto* left = std::get_if<GroupLeft>(&change)) {
    return fmt::format("the group {} loses {}", left->group, fmt::join(left->accounts, ", "));
  }
  return fmt::format("the group {} is dropped", std::get<GroupDropped>(change).group);
}

bool may_change_reading(std::string_view event, std::span<const std::string> grantees) {
  const std::string_view who = take_word(event);
  if (who == "the" && event.starts_with("group ")) {
    take_word(event);
    take_word(event);
    return may_change_membership(event, grantees.front());
  }
  // Losing `add` also takes `write`.
  const bool of_reading = event.starts_with("loses ") || (event.starts_with("is granted ") &&
                                                          !event.starts_with("is granted add "));
  return of_reading && std::ranges::count(grantees, who) > 0;
}

}  // namespace strake

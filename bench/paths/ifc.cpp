#include "bench/paths/ifc.hpp"

#include <algorithm>
#include <charconv>
#include <stdexcept>
#include <unordered_map>
#include <utility>

#include <fmt/format.h>

namespace strake::bench::ifc {
namespace {

// Its references are still the file's numbers, and the first of them is its own.
using Statement = Entity;

// Takes text off the front, up to and including the next `end` after the first character.
std::string_view take_through(std::string_view& rest, std::string_view end) {
  const std::size_t found = rest.find(end, 1);
  if (found == std::string_view::npos) throw std::runtime_error("the IFC file is cut short");
  const std::string_view taken = rest.substr(0, found + end.size());
  rest.remove_prefix(taken.size());
  return taken;
}

// Leaves out comments, and spaces outside strings. A doubled quote reads as two strings in a row.
std::vector<Statement> statements_in(std::string_view rest) {
  std::vector<Statement> statements;
  for (Statement next; !rest.empty();) {
    if (rest.starts_with("/*")) {
      take_through(rest, "*/");
    } else if (rest.starts_with('\'')) {
      next.text += take_through(rest, "'");
    } else {
      const char letter = rest.front();
      rest.remove_prefix(1);
      if (letter == '#') std::from_chars(rest.begin(), rest.end(), next.references.emplace_back());
      if (letter == ';') {
        statements.push_back(std::exchange(next, {}));
      } else if (static_cast<unsigned char>(letter) > ' ') {
        next.text += letter;
      }
    }
  }
  return statements;
}

}  // namespace

std::optional<std::string> Entity::global_id() const {
  constexpr std::size_t length = 22;
  // It is 128 bits in base 64, so it begins with 0 to 3, unlike most names of that length.
  const std::string_view attributes = std::string_view(text).substr(type().size());
  if (!attributes.starts_with("('") || attributes.find('\'', 2) != length + 2) return std::nullopt;
  const std::string_view id = attributes.substr(2, length);
  if (id.front() > '3' || id.find(' ') != std::string_view::npos) return std::nullopt;
  return std::string(id);
}

Entities parse(std::string_view file) {
  if (!file.starts_with("ISO-10303-21;")) {
    throw std::runtime_error(
        "that is not an IFC file in text form: if it is compressed, unpack it");
  }
  Entities model;
  std::unordered_map<std::size_t, std::size_t> places;
  for (Statement& statement : statements_in(file)) {
    if (!statement.text.starts_with('#')) continue;
    places[statement.references.front()] = model.size();
    statement.references.erase(statement.references.begin());
    statement.text.erase(0, statement.text.find('=') + 1);
    model.push_back(std::move(statement));
  }
  for (Entity& entity : model) {
    for (std::size_t& reference : entity.references) {
      const auto place = places.find(reference);
      if (place == places.end())
        throw std::runtime_error(fmt::format("the IFC file lacks entity #{}", reference));
      reference = place->second;
    }
  }
  return model;
}

std::vector<std::size_t> elements(const Entities& model) {
  const auto is_shape = [&](std::size_t place) {
    return model[place].type() == "IFCPRODUCTDEFINITIONSHAPE";
  };
  std::vector<std::size_t> places;
  for (std::size_t place = 0; place < model.size(); ++place) {
    if (model[place].global_id() && std::ranges::any_of(model[place].references, is_shape)) {
      places.push_back(place);
    }
  }
  return places;
}

}  // namespace strake::bench::ifc

#include "api/catalogue.hpp"

#include <fmt/core.h>
#include <strake/errors.hpp>
#include <strake/text.hpp>

#include "api/arguments.hpp"

namespace strake {

KeyRange KeyRange::prefix(std::string_view prefix) {
  std::string before(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (before.empty()) return {.from = std::string(prefix)};
  before.back() = static_cast<char>(static_cast<unsigned char>(before.back()) + 1);
  return {std::string(prefix), std::move(before)};
}

KeyRange KeyRange::within(const KeyRange& other) const {
  const bool ends_first = before && (!other.before || before < other.before);
  return {std::max(from, other.from), ends_first ? before : other.before};
}

namespace api {
namespace {

using tree::Key;
using tree::Value;

tree::Tree tree_for(Attempt::Open& open, PageId root, Key key) {
  check_key(key);
  return {open.work, root};
}

[[noreturn]] void taken(Key key, const char* noun) {
  throw AlreadyExists(
      fmt::format("the {} {} already exists: use it, or choose another", noun, quoted(key)));
}

}  // namespace

std::string key_of(std::uint64_t number) {
  return std::string(text_of(std::as_bytes(std::span(&number, 1))));
}

std::uint64_t number_in(Key key) {
  if (key.size() != sizeof(std::uint64_t))
    throw Corrupt("the catalogue has an id of the wrong size");
  return load<std::uint64_t>(bytes_of(key).data());
}

void require_file(Attempt::Open& open, FileId file) {
  if (open.known_file == file) return;
  const auto number = static_cast<std::uint32_t>(file);
  if (!find_key(open, roots::file_ids, key_of(number))) {
    throw NotFound(fmt::format("file {} does not exist: take its id from file()", number), {});
  }
  open.known_file = file;
}

std::optional<Value> find_key(Attempt::Open& open, PageId root, Key key) {
  return open.editor.find(tree_for(open, root, key), key);
}

void assign_key(Attempt::Open& open, PageId root, Key key, Value value) {
  open.editor.assign(tree_for(open, root, key), key, value);
}

void require_free(Attempt::Open& open, PageId root, Key key, const char* noun) {
  if (find_key(open, root, key)) taken(key, noun);
}

void insert_key(Attempt::Open& open, PageId root, Key key, Value value, const char* noun) {
  if (!open.editor.insert(tree_for(open, root, key), key, value)) taken(key, noun);
}

void insert_keys(Attempt::Open& open, PageId root, std::vector<tree::Item> items,
                 const char* noun) {
  if (const auto key = open.editor.insert_all({open.work, root}, std::move(items)))
    taken(*key, noun);
}

Value remove_key(Attempt::Open& open, PageId root, Key key, const char* noun) {
  if (const auto value = open.editor.erase(tree_for(open, root, key), key)) return *value;
  throw NotFound(fmt::format("the {} {} does not exist: look it up first", noun, quoted(key)), {});
}

}  // namespace api
}  // namespace strake

#include "api/key_conflicts.hpp"

#include <fmt/format.h>
#include <strake/text.hpp>

#include "api/arguments.hpp"
#include "api/catalogue.hpp"

namespace strake::api {
namespace {

std::string describe_subject(const tree::Draft& keys, const tree::Draft::Subject& subject) {
  const auto keys_called = [&](const char* noun) {
    if (subject.exact) return fmt::format("the {} {}", noun, quoted(subject.key));
    if (subject.key.empty()) return fmt::format("the first {}s", noun);
    return fmt::format("the {}s around {}", noun, quoted(subject.key));
  };
  switch (subject.root) {
    case roots::names: return keys_called("name");
    case roots::files: return keys_called("file name");
    case roots::indexes: return keys_called("index name");
    case roots::file_ids: return "a file that is being created or dropped";
    case roots::index_ids: return "an index that is being created";
    case roots::uploads: return "an upload";
    default: break;
  }
  const auto drawn = keys.key_found(roots::index_ids, subject.root);
  const tree::Value id = drawn ? load<tree::Value>(bytes_of(*drawn).data()) : subject.root;
  const auto name = keys.key_found(roots::indexes, id);
  return fmt::format("{} of index {}", keys_called("key"),
                     name ? quoted(*name) : std::to_string(id));
}

}  // namespace

protocol::Failure in_users_terms(const tree::Draft& keys, protocol::Failure conflict) {
  const auto subject = keys.subject_of(conflict.object);
  if (!subject) return conflict;
  const std::string object = fmt::format("object {}", fmt::underlying(conflict.object));
  const std::size_t place = conflict.message.rfind(object);
  if (place == std::string::npos) return conflict;
  // The advice after the semicolon may be to claim the object, and a key cannot be claimed.
  std::string message = conflict.message.substr(0, conflict.message.find(';', place));
  message.replace(place, object.size(), describe_subject(keys, *subject));
  return {protocol::Cause::conflict, message + "; run this transaction again"};
}

}  // namespace strake::api

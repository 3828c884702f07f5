#include "api/arguments.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>
#include <strake/limits.hpp>

namespace strake::api {
namespace {

void check_size(const char* what, std::uint64_t size, std::uint64_t limit, const char* advice) {
  if (size <= limit) return;
  throw LimitExceeded(
      fmt::format("{} of {} bytes is over the limit of {}: {}", what, size, limit, advice));
}

}  // namespace

void check_key(std::string_view key) {
  check_size("a name or key", key.size(), max_key, "shorten it");
}

void check_write(Bytes bytes) {
  check_size("a write", bytes.size(), max_bytes, "send it through Database::upload()");
}

void check_object_size(std::uint64_t size) {
  check_size("an object", size, max_object, "split it into several");
}

void no_such_object(ObjectId id) {
  throw NotFound(fmt::format("object {} does not exist: use find() if it may have been erased",
                             static_cast<std::uint64_t>(id)),
                 id);
}

void moved_from(const char* what) {
  throw Misuse(fmt::format("this {} has been moved from: use the one it was moved to", what));
}

std::string quoted(std::string_view text) {
  constexpr std::size_t longest = 100;
  return fmt::format("{:?}{}", text.substr(0, longest), text.size() > longest ? "..." : "");
}

}  // namespace strake::api

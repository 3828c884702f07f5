#pragma once
#include <string>
#include <string_view>

#include <strake/ids.hpp>

// Refusing what callers pass in, in words that they can act on.
namespace strake::api {

// Each throws LimitExceeded.
void check_key(std::string_view key);
void check_write(Bytes bytes);
void check_object_size(std::uint64_t size);

[[noreturn]] void no_such_object(ObjectId id);   // Throws NotFound.
[[noreturn]] void moved_from(const char* what);  // Throws Misuse.

// A user's text, shortened and escaped for a message.
[[nodiscard]] std::string quoted(std::string_view text);

}  // namespace strake::api

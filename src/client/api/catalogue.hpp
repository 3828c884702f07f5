#pragma once
#include <strake/index.hpp>

#include "api/attempt.hpp"

// The trees that every database has, and users' keys in any tree.
namespace strake::api {

namespace roots {
inline constexpr PageId names = object_names_root;
inline constexpr PageId files = file_names_root;
inline constexpr PageId file_ids = file_ids_root;
inline constexpr PageId indexes = index_names_root;
inline constexpr PageId uploads = uploads_root;
inline constexpr PageId index_ids = index_ids_root;
static_assert(index_ids + 1 < system_pages);
}  // namespace roots

// A number as a key.
[[nodiscard]] std::string key_of(std::uint64_t number);
[[nodiscard]] std::uint64_t number_in(tree::Key key);

// Throws NotFound.
void require_file(Attempt::Open& open, FileId file);

// These throw LimitExceeded for a long key. Errors call the key a `noun`.
[[nodiscard]] std::optional<tree::Value> find_key(Attempt::Open& open, PageId root, tree::Key key);
void assign_key(Attempt::Open& open, PageId root, tree::Key key, tree::Value value);
// Throws AlreadyExists.
void require_free(Attempt::Open& open, PageId root, tree::Key key, const char* noun);
void insert_key(Attempt::Open& open, PageId root, tree::Key key, tree::Value value,
                const char* noun);
// Likewise. The caller must roll back if it throws.
void insert_keys(Attempt::Open& open, PageId root, std::vector<tree::Item> items, const char* noun);
// Returns its value. Throws NotFound.
tree::Value remove_key(Attempt::Open& open, PageId root, tree::Key key, const char* noun);

}  // namespace strake::api

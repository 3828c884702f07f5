#pragma once
#include <filesystem>

// What the store asks of the file system beneath it. Calls throw DiskError.
namespace strake {

// The store reserves space and later overwrites it, and that write must not need more. So this
// refuses a file system that never overwrites, and gives blocks of their own to files that share
// theirs with a copy. Throws StorageFull if there is no room for that.
void require_overwriting_in_place(const std::filesystem::path& database);

// What root makes must stay usable by the user who runs the server. Does nothing for other users.
void give_to_folder_owner(const std::filesystem::path& path);

}  // namespace strake

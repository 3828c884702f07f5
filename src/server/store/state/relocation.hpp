#pragma once
#include <functional>

#include "store/disk/disk.hpp"

// Erasing frees nothing in `state`, and needs checkpoints. So while that folder cannot get room,
// its journal, spare and new receipts are relocated to the log's, where the log can hand them its
// own files. Their names then begin with `lodged-`.
namespace strake::storage {

// The name of a file of `state` while it is relocated.
[[nodiscard]] std::string relocated_name(const std::string& name);
// Its name in `state`, given either.
[[nodiscard]] std::string home_name(const std::string& name);
[[nodiscard]] inline bool is_relocated(const std::string& name) { return name != home_name(name); }
// The name that it has now. It is in `state`, unless only the log's folder has it.
[[nodiscard]] std::string present_name(Disk& disk, const std::string& name);
// The names in `state`, and those of the relocated files.
[[nodiscard]] std::vector<std::string> state_files(Disk& disk);
void force_folder_of(Disk& disk, const std::string& name);

// Durably gives a file of this name at least `bytes`, of any contents, or says that it cannot.
using RoomMaker = std::function<bool(const std::string& name, std::uint64_t bytes)>;
// The one that takes them from what is free on the file's disk.
[[nodiscard]] RoomMaker from_free_space(Disk& disk);

}  // namespace strake::storage

#include "store/state/relocation.hpp"

#include "store/log/segments.hpp"
#include "store/state/root.hpp"

namespace strake::storage {
namespace {

// They differ in more than the folder, since the two may be links to one.
constexpr std::string_view home_prefix = "state/";
constexpr std::string_view relocated_prefix = "log/lodged-";

std::string folder_of(const std::string& name) { return name.substr(0, name.find('/')); }

}  // namespace

std::string relocated_name(const std::string& name) {
  return std::string(relocated_prefix) + name.substr(home_prefix.size());
}

std::string home_name(const std::string& name) {
  if (!name.starts_with(relocated_prefix)) return name;
  return std::string(home_prefix) + name.substr(relocated_prefix.size());
}

std::string present_name(Disk& disk, const std::string& name) {
  return disk.open(name) || !disk.open(relocated_name(name)) ? name : relocated_name(name);
}

std::vector<std::string> state_files(Disk& disk) {
  std::vector<std::string> names = disk.list(state_folder);
  std::ranges::copy_if(disk.list(Segments::folder), std::back_inserter(names), is_relocated);
  return names;
}

void force_folder_of(Disk& disk, const std::string& name) { disk.force_folder(folder_of(name)); }

RoomMaker from_free_space(Disk& disk) {
  return [&disk](const std::string& name, std::uint64_t bytes) {
    auto file = disk.open(name);
    // A reservation that fails may keep what it got, so none is tried that clearly cannot succeed.
    if (bytes > (file ? file->size() : 0) + disk.free_bytes(folder_of(name))) return false;
    if (!file) file = create_reserved(disk, name, bytes);
    if (!file || !file->reserve(bytes)) return false;
    file->force();
    force_folder_of(disk, name);
    return true;
  };
}

}  // namespace strake::storage

#include "store/recovery/unused.hpp"

#include "store/log/segments.hpp"
#include "store/pages/page_file.hpp"
#include "store/recovery/ownership.hpp"
#include "store/state/journal.hpp"

namespace strake::storage {
namespace {

bool is_all_zeros(File& file) {
  constexpr std::uint64_t step = 1 << 20;
  Blocks memory;
  for (std::uint64_t offset = 0; offset < file.size(); offset += step) {
    const auto is_zero = [](std::byte byte) { return byte == std::byte{}; };
    if (!std::ranges::all_of(memory.read(file, offset, step), is_zero)) return false;
  }
  return true;
}

bool is_unused(Disk& disk, const std::string& name) {
  // The root is made after the log. Without that, it may be all that is mounted of a database.
  if (name == root_name) return !holds_nothing(disk, Segments::folder);
  if (name.starts_with(segment_prefix)) return is_all_zeros(*open_existing(disk, name));
  // It has the first account. Any checkpoint would have added to that block.
  if (name == journal_name(0)) return open_existing(disk, name)->size() <= block_size;
  return (name == PageFile::name || is_own_mark(disk, name)) &&
         open_existing(disk, name)->size() == 0;
}

}  // namespace

void remove_if_unused(Disk& disk) {
  std::vector<std::string> names;
  for (const char* folder : store_folders) {
    for (const std::string& name : disk.list(folder)) {
      if (name.ends_with("/lost+found")) continue;
      if (!is_unused(disk, name)) return;
      names.push_back(name);
    }
  }
  for (const std::string& name : names) {
    disk.remove(name);
    disk.force_folder(name.substr(0, name.find('/')));  // So that the root never outlasts the log.
  }
}

}  // namespace strake::storage

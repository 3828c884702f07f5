#include "store/replica/store_copy.hpp"

#include "store/disk/ballast.hpp"
#include "store/recovery/ownership.hpp"
#include "store/state/journal.hpp"
#include "store/state/pairing.hpp"
#include "store/trail/index.hpp"

namespace strake {

using namespace storage;

namespace {

// The root has this name while the other files are not all there.
constexpr const char* unfinished_root = "state/root-of-copy";

bool belongs_to_store(const std::string& name) {
  const std::string folder = name.substr(0, name.find('/'));
  const auto plain = [](char c) { return c == '-' || std::isalnum(static_cast<unsigned char>(c)); };
  return std::ranges::count(store_folders, folder) == 1 && name.size() > folder.size() + 1 &&
         std::ranges::all_of(name.substr(folder.size() + 1), plain) &&
         !name.substr(folder.size() + 1).starts_with(Ballast::prefix);
}

}  // namespace

bool StorePiece::is_last() const { return file == root_name; }

CopySink::CopySink(Disk& disk) : disk_(disk) {}
CopySink::~CopySink() = default;

bool CopySink::has_room_for(std::uint64_t page_bytes) {
  if (holds_nothing(disk_, PageFile::folder)) return true;  // There is nothing to lose by trying.
  std::uint64_t room = disk_.free_bytes(PageFile::folder);
  for (const std::string& name : disk_.list(PageFile::folder)) {
    if (name != PageFile::name && !name.starts_with(trail::trail_prefix) &&
        !name.starts_with(trail::index_prefix))
      continue;
    if (const auto present = disk_.open(name)) room += present->size();
  }
  return page_bytes <= room;
}

void CopySink::clear() {
  volumes_.clear();
  last_volume_left_out_.clear();
  for (const char* folder : store_folders) disk_.make_folder(folder);
  if (disk_.open(root_name)) {
    if (!disk_.rename(root_name, unfinished_root)) disk_.remove(root_name);
  } else if (!disk_.open(unfinished_root)) {
    std::ignore = disk_.create(unfinished_root);
  }
  disk_.force_folder(state_folder);
  for (const char* folder : store_folders) {
    std::vector<std::string> names = disk_.list(folder);
    std::erase_if(names, std::not_fn(belongs_to_store));
    std::erase_if(names, [](const std::string& name) { return name.ends_with("/root-of-copy"); });
    for (const std::string& name : names) disk_.remove(name);
    if (!names.empty()) disk_.force_folder(folder);
  }
}

bool CopySink::write(const StorePiece& piece) {
  if (piece.file != name_) close_file();
  if (piece.is_last()) return finish(piece.bytes.bytes());
  const std::uint64_t size = piece.bytes.size();
  if (!belongs_to_store(piece.file) || piece.offset % block_size != 0 || size % block_size != 0 ||
      size > excess(piece.file_size, piece.offset)) {
    return false;
  }
  if (piece.file.starts_with(trail::trail_prefix) && !make_room_in_trail(piece)) return true;
  name_ = piece.file;
  if (!file_) file_ = disk_.open(name_);
  if (!file_) file_ = disk_.create(name_);
  if (!file_ || !file_->reserve(piece.file_size)) return false;
  if (size == 0) return true;
  Blocks memory;
  const auto aligned = memory.get(size);
  copy_bytes(piece.bytes.bytes(), aligned.data());
  file_->write(piece.offset, aligned);
  return true;
}

// A member with a shorter trail is better than none. So the trail takes at most half of the room
// that the pages leave, and its oldest volumes give way.
bool CopySink::make_room_in_trail(const StorePiece& piece) {
  while (piece.file > last_volume_left_out_) {
    const std::uint64_t growth = excess(piece.file_size, volumes_[piece.file]);
    std::uint64_t held = 0;
    for (const auto& [name, size] : volumes_) held += size;
    if (growth == 0 || held + 2 * growth <= disk_.free_bytes(trail::trail_folder)) {
      volumes_[piece.file] += growth;
      return true;
    }
    close_file();
    last_volume_left_out_ = volumes_.extract(volumes_.begin()).key();
    if (disk_.open(last_volume_left_out_)) disk_.remove(last_volume_left_out_);
  }
  return false;
}

void CopySink::close_file() {
  if (file_) std::exchange(file_, nullptr)->force();
}

bool CopySink::finish(Bytes encoded_root) {
  Root root;
  try {
    root = decode<Root>(encoded_root);
  } catch (const Malformed&) {
    return false;
  }
  root.parts_marked = true;
  if (!mark_parts(disk_)) return false;  // That forces each folder.
  renew_pair(disk_);

  auto file = disk_.open(unfinished_root);
  if (!file) file = disk_.create(unfinished_root);
  if (!file || !file->reserve(root_bytes)) return false;
  write_root(*file, root);
  file->force();
  if (!disk_.rename(unfinished_root, root_name)) return false;
  disk_.force_folder(state_folder);
  return true;
}

void require_finished_copy(Disk& disk) {
  const std::vector<std::string> names = disk.list(state_folder);
  if (std::ranges::count(names, unfinished_root) > std::ranges::count(names, root_name)) {
    throw UnfinishedCopy(disk.path("") + " holds an unfinished copy of the database");
  }
}

}  // namespace strake

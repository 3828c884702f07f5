#include "store/store_copy.hpp"

#include "store/live_copy.hpp"
#include "store/log/end_file.hpp"

namespace strake {

using namespace storage;

namespace {

constexpr std::array store_folders{state_folder, Segments::folder, PageFile::folder};
constexpr const char* unfinished_root = "state/root-new";

bool belongs_to_store(const std::string& name) {
  const std::string folder = name.substr(0, name.find('/'));
  const auto plain = [](char c) { return c == '-' || std::isalnum(static_cast<unsigned char>(c)); };
  return std::ranges::count(store_folders, folder) == 1 && name.size() > folder.size() + 1 &&
         std::ranges::all_of(name.substr(folder.size() + 1), plain);
}

}  // namespace

bool StorePiece::is_last() const { return file == root_name; }

CopySink::CopySink(Disk& disk) : disk_(disk) {}
CopySink::~CopySink() = default;

void CopySink::clear() {
  if (disk_.open(root_name)) {
    disk_.remove(root_name);
    disk_.force_folder(state_folder);
  }
  for (const char* folder : store_folders) {
    std::vector<std::string> names = disk_.list(folder);
    std::erase_if(names, std::not_fn(belongs_to_store));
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

void CopySink::close_file() {
  if (file_) std::exchange(file_, nullptr)->force();
}

bool CopySink::finish(Bytes ending) {
  CopyEnding last;
  try {
    last = decode<CopyEnding>(ending);
  } catch (const Malformed&) {
    return false;
  }
  if (!LogEndFile::create(disk_, last.root.identity)) return false;
  LogEndFile end_file(disk_, last.root.identity);
  end_file.confirm();
  end_file.record(last.durable);
  for (const char* folder : store_folders) disk_.force_folder(folder);

  const auto root = create_reserved(disk_, unfinished_root, root_bytes);
  if (!root) return false;
  write_root(*root, last.root);
  root->force();
  disk_.rename(unfinished_root, root_name);
  disk_.force_folder(state_folder);
  return true;
}

}  // namespace strake

#include "store/log/end_file.hpp"

#include "store/state/root.hpp"

namespace strake::storage {
namespace {

constexpr std::size_t end_file_bytes = 3 * block_size;

template <class T>
std::optional<T> read_end_block(Bytes file, std::size_t block, std::uint64_t salt) {
  const auto payload = unseal(file.subspan(block * block_size, block_size), salt + block);
  if (!payload || payload->size() != sizeof(T)) return std::nullopt;
  return decode<T>(*payload);
}

}  // namespace

template <class T>
void LogEndFile::write(std::size_t block, const T& value) {
  Blocks memory;
  file_->write_forced(block * block_size, seal(memory, value, salt_ + block));
}

bool LogEndFile::create(Disk& disk, const Identity& identity) {
  LogEndFile made(disk, identity);
  made.file_ = create_reserved(disk, name, end_file_bytes);
  if (!made.file_) return false;
  made.write(0, LogPoint{});
  made.file_->force();
  disk.force_folder(state_folder);
  return true;
}

void LogEndFile::load() {
  const auto file = open_existing(disk_, name);
  if (const std::uint64_t size = file->size(); size < end_file_bytes) {
    report_damage(disk_, name, size, "it ends too soon");
  }
  Blocks memory;
  const Bytes bytes = memory.read(*file, 0, end_file_bytes);
  const auto first = read_end_block<LogPoint>(bytes, 0, salt_);
  const auto second = read_end_block<LogPoint>(bytes, 1, salt_);
  if (!first && !second) report_damage(disk_, name, 0, "both of its copies are unreadable");
  points_ = {first.value_or(LogPoint{}), second.value_or(LogPoint{})};
  loose_end_ = read_end_block<std::uint64_t>(bytes, loose_block, salt_).value_or(0);
}

void LogEndFile::confirm() {
  file_ = open_existing(disk_, name);
  file_->force();
}

LogPoint LogEndFile::recorded() const { return points_.at(1 - older()); }

bool LogEndFile::record(LogPoint durable) {
  const std::size_t block = older();
  if (points_.at(block).address >= durable.address) return false;
  write(block, durable);
  points_.at(block) = durable;
  return true;
}

void LogEndFile::set_loose_end(std::uint64_t address) {
  write(loose_block, address);
  loose_end_ = address;
}

}  // namespace strake::storage

#include "store/log/segments.hpp"

#include <charconv>

#include <fmt/format.h>

#include "base/probe.hpp"

namespace strake::storage {
namespace {

constexpr std::uint64_t fill_bytes = 512 << 10;

std::string unfinished(std::size_t number) {
  return number == 0 ? "log/segment-new" : fmt::format("log/segment-new-{}", number);
}

void fill_with_zeros(File& file, std::uint64_t size) {
  Blocks memory;
  const auto zeros = memory.get(std::min(size, fill_bytes));
  std::ranges::fill(zeros, std::byte{});
  for (std::uint64_t offset = 0; offset < size; offset += zeros.size()) {
    file.write(offset, zeros.first(std::min(zeros.size(), size - offset)));
  }
}

}  // namespace

Segments::Segments(Disk& disk, const Identity& identity, std::uint64_t address)
    : disk_(disk), size_(identity.segment_bytes), first_(address / size_), end_(address / size_) {
  const auto names = disk.list(folder);
  while (std::ranges::binary_search(names, name(end()))) ++end_;
  last_is_empty_ = end_ > first_ && open_existing(disk, name(writable_end()))->size() == 0;
}

void Segments::remove_strays() {
  for (const std::string& file : disk_.list(folder)) {
    if (!file.starts_with(segment_prefix) || (file >= name(begin()) && file < name(end_ * size_)))
      continue;
    Index index = 0;
    std::from_chars(file.data() + segment_prefix.size(), file.data() + file.size(), index, 16);
    if (index < first_ && file == name(index * size_) &&
        open_existing(disk_, file)->size() == size_) {
      add_spares({index});
    } else {
      disk_.remove(file);
    }
  }
  disk_.force_folder(folder);
}

std::string Segments::name(std::uint64_t address) const {
  return fmt::format("{}{:016x}", segment_prefix, address / size_);
}

std::unique_ptr<File> Segments::find(Index segment) const {
  return disk_.open(name(segment * size_));
}

std::unique_ptr<File> Segments::open(std::uint64_t address) const {
  auto file = open_existing(disk_, name(address));
  if (const std::uint64_t size = file->size(); size != size_) {
    storage::report_damage(disk_, name(address), std::min(size, size_),
                           fmt::format("it has {} bytes instead of {}", size, size_));
  }
  return file;
}

void Segments::report_damage(std::uint64_t address, std::string_view what) const {
  storage::report_damage(disk_, name(address), address % size_, what);
}

void Segments::report_unreleased_format(std::uint64_t address) const {
  throw Corrupt(fmt::format("{} has a format that was never released. Use the server that wrote it",
                            disk_.path(name(address))));
}

bool Segments::extend(bool fill, std::size_t most) {
  if (last_is_empty_) most = 1;  // As in reuse_spares().
  std::vector<std::unique_ptr<File>> files;
  while (files.size() < most) {
    auto file = create_reserved(disk_, unfinished(files.size()), size_);
    if (!file) break;
    if (fill) fill_with_zeros(*file, size_);
    files.push_back(std::move(file));
  }
  for (const auto& file : files) file->force();
  std::size_t added = 0;
  while (added < files.size() && disk_.rename(unfinished(added), name(end() + added * size_)))
    ++added;
  for (std::size_t left = added; left < files.size(); ++left) disk_.remove(unfinished(left));
  if (added == 0) return false;
  disk_.force_folder(folder);
  note_whole_until(end() + added * size_);
  return true;
}

void Segments::note_whole_until(std::uint64_t address) {
  last_is_empty_ = false;
  end_ = address / size_;
}

std::vector<Segments::Index> Segments::retire(std::uint64_t address) {
  std::vector<Index> retired;
  while (begin() + size_ <= address) retired.push_back(first_++);
  return retired;
}

void Segments::add_spares(const std::vector<Index>& segments) {
  spares_.insert(spares_.end(), segments.begin(), segments.end());
  spare_bytes_ = spares_.size() * size_;
}

Segments::Index Segments::take_last_spares() {
  Index first = first_;
  while (first > 0 && std::erase(spares_, first - 1) > 0) --first;
  spare_bytes_ = spares_.size() * size_;
  return first;
}

std::string Segments::take_spare() {
  const Index spare = spares_.back();
  spares_.pop_back();
  spare_bytes_ -= size_;
  return name(spare * size_);
}

bool Segments::reuse_spares(std::uint64_t wanted_end) {
  // A crash must not leave an empty file with a whole one after it.
  if (last_is_empty_) wanted_end = std::min(wanted_end, end() + size_);
  std::uint64_t new_end = end();
  for (; new_end < wanted_end && !spares_.empty(); new_end += size_) {
    probe<"log segment reused">();
    if (!disk_.rename(name(spares_.back() * size_), name(new_end))) break;
    std::ignore = take_spare();
  }
  if (new_end == end()) return false;
  disk_.force_folder(folder);
  note_whole_until(new_end);
  return true;
}

void Segments::remove_past_end() {
  disk_.remove(name(end()));
  disk_.force_folder(folder);
}

bool Segments::rename_past_end(const std::string& to) {
  if (!disk_.rename(name(end()), to)) {
    note_whole_until(end() + size_);
    return false;
  }
  disk_.force_folder(folder);
  return true;
}

bool Segments::rename_spare(const std::string& to) {
  if (spares_.empty() || !disk_.rename(name(spares_.back() * size_), to)) return false;
  std::ignore = take_spare();
  disk_.force_folder(folder);
  return true;
}

bool Segments::empty_last() {
  if (last_is_empty_) return false;
  const auto file = open(writable_end());
  last_is_empty_ = true;
  file->truncate(0);
  file->force();
  return true;
}

bool Segments::add_empty() {
  if (last_is_empty_) return false;
  const auto file = disk_.create(name(end()));
  if (!file) return false;
  file->force();
  disk_.force_folder(folder);
  ++end_;
  last_is_empty_ = true;
  return true;
}

bool Segments::remove_spare(std::uint64_t allowed) {
  if (spare_bytes_ <= allowed) return false;
  disk_.remove(take_spare());
  disk_.force_folder(folder);
  return true;
}

}  // namespace strake::storage

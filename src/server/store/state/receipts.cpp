#include "store/state/receipts.hpp"

#include <ranges>

#include <fmt/format.h>

#include "store/state/root.hpp"

#include "base/probe.hpp"

namespace strake::storage {
namespace {

constexpr std::size_t receipts_per_block = (block_size - frame_header - 4) / sizeof(Receipt);
constexpr std::size_t blocks_per_write = 256;
// Receipts are copied out of memory in steps, so that adding one never waits for long.
constexpr std::size_t receipts_per_step = 4096;
constexpr std::chrono::seconds retention = std::chrono::hours(25);

std::string name_of(const ReceiptFile& file) {
  return fmt::format("{}{:016x}", receipts_prefix, file.first);
}

std::uint64_t blocks_in(const ReceiptFile& file) {
  return (file.last - file.first) / receipts_per_block + 1;
}

auto transaction_of(const Receipt& receipt) { return std::pair(receipt.session, receipt.sequence); }

// Each block is a frame of its own, so that a search reads and checks only a few.
void write_blocks(File& file, std::span<const Receipt> receipts, std::uint64_t seed) {
  Blocks memory;
  Blocks one;
  for (std::uint64_t offset = 0; !receipts.empty();) {
    const auto bytes = memory.get(blocks_per_write * block_size);
    std::size_t size = 0;
    for (; size < bytes.size() && !receipts.empty(); size += block_size) {
      const auto some = receipts.first(std::min(receipts.size(), receipts_per_block));
      const std::vector<Receipt> block(some.begin(), some.end());
      copy_bytes(seal(one, block, seed + offset + size), &bytes[size]);
      receipts = receipts.subspan(some.size());
    }
    file.write(offset, bytes.first(size));
    offset += size;
  }
  file.force();
}

}  // namespace

std::size_t Receipts::fitting(std::uint64_t bytes) {
  return bytes / block_size * receipts_per_block;
}

std::string Receipts::find_name(const ReceiptFile& file) const {
  return present_name(disk_, name_of(file));
}

void Receipts::add(const Receipt& receipt) {
  const MutexLock lock(mutex_);
  if (receipt.commit == filed_through_ + recent_.size() + 1) recent_.push_back(receipt);
}

CommitNumber Receipts::newest() const {
  const MutexLock lock(mutex_);
  return filed_through_ + recent_.size();
}

std::vector<Receipt> Receipts::after(CommitNumber commit, std::size_t limit) const {
  const MutexLock lock(mutex_);
  const auto begin = std::ranges::upper_bound(recent_, commit, {}, &Receipt::commit);
  const auto count = std::min({limit, receipts_per_step, std::size_t(recent_.end() - begin)});
  return {begin, begin + static_cast<std::ptrdiff_t>(count)};
}

std::optional<CommitNumber> Receipts::find(SessionKey session, std::uint64_t sequence,
                                           CommitNumber first, CommitNumber last) {
  const Receipt wanted{session, sequence};
  // Newest first, as most questions are about the last moments. Memory comes before the files,
  // since receipts move that way.
  for (CommitNumber to = std::min(last, newest()); to >= first && to > filed_through();) {
    const CommitNumber from = excess(to, receipts_per_step);
    for (const Receipt& receipt : after(from, to - from)) {
      if (transaction_of(receipt) == transaction_of(wanted)) return receipt.commit;
    }
    to = from;
  }
  const auto candidates = files();
  for (const ReceiptFile& file : std::views::reverse(candidates)) {
    if (file.first > last || file.last < first) continue;
    if (const auto commit = search(file, wanted)) return commit;
  }
  return std::nullopt;
}

std::optional<CommitNumber> Receipts::search(const ReceiptFile& file, const Receipt& wanted) {
  const auto opened = disk_.open(find_name(file));
  for (std::uint64_t low = 0, high = opened ? blocks_in(file) : 0; low < high;) {
    const std::uint64_t middle = (low + high) / 2;
    const auto block = read_or_mend(*opened, file, middle);
    const auto found = std::ranges::lower_bound(block, transaction_of(wanted), {}, transaction_of);
    if (found == block.end()) {
      low = middle + 1;
    } else if (transaction_of(*found) == transaction_of(wanted)) {
      return found->commit;
    } else {
      high = found == block.begin() ? middle : low;
    }
  }
  return std::nullopt;
}

std::vector<Receipt> Receipts::read_block(File& opened, const ReceiptFile& file,
                                          std::uint64_t index) const {
  Blocks memory;
  const std::uint64_t offset = index * block_size;
  const auto payload =
      unseal(memory.read(opened, offset, block_size), (salt_ ^ file.first) + offset);
  if (!payload) report_damage(disk_, find_name(file), offset, "a block fails its checksum");
  return decode<std::vector<Receipt>>(*payload);
}

std::vector<Receipt> Receipts::read_or_mend(File& opened, const ReceiptFile& file,
                                            std::uint64_t index) const {
  std::exception_ptr damage;
  try {
    return read_block(opened, file, index);
  } catch (const Error&) {
    damage = std::current_exception();
  }
  auto copy = rescue_ ? rescue_({file.first, file.last, index}) : std::nullopt;
  if (!copy || copy->size() > receipts_per_block) std::rethrow_exception(damage);
  try {
    Blocks memory;
    const std::uint64_t offset = index * block_size;
    opened.write_forced(offset, seal(memory, *copy, (salt_ ^ file.first) + offset));
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next search asks again.
  }
  return *std::move(copy);
}

bool Receipts::mend(const ReceiptFile& file) const try {
  constexpr std::uint64_t blocks_per_read = 256;
  const auto opened = disk_.open(find_name(file));  // It may have been retired.
  Blocks memory;
  const auto are_sound = [&](std::uint64_t first, std::uint64_t count) {
    try {
      const Bytes bytes = memory.read(*opened, first * block_size, count * block_size);
      for (std::uint64_t at = 0; at < bytes.size(); at += block_size) {
        const std::uint64_t salt = (salt_ ^ file.first) + (first * block_size) + at;
        if (!unseal(bytes.subspan(at, block_size), salt)) return false;
      }
      return true;
    } catch (const Error&) {
      return false;
    }
  };
  for (std::uint64_t first = 0; opened && first < blocks_in(file); first += blocks_per_read) {
    const std::uint64_t count = std::min(blocks_per_read, blocks_in(file) - first);
    if (are_sound(first, count)) continue;
    for (std::uint64_t i = 0; i < count; ++i) std::ignore = read_or_mend(*opened, file, first + i);
  }
  return true;
} catch (const Error&) {
  return false;
}

std::vector<Receipt> Receipts::make_block(const ReceiptBlock& wanted) const {
  std::vector<Receipt> all;
  CommitNumber last = wanted.last;  // Of those that are yet to be found.
  const auto take = [&](const std::vector<Receipt>& some) {
    std::ranges::copy_if(some, std::back_inserter(all), [&](const Receipt& receipt) {
      return receipt.commit >= wanted.first && receipt.commit <= last;
    });
  };
  if (wanted.first > last || last > newest()) return {};
  while (last >= wanted.first && last > filed_through()) {
    take(after(excess(last, receipts_per_step), receipts_per_step));
    last = wanted.last - all.size();
  }
  try {
    for (const ReceiptFile& file : files()) {
      if (file.first > last || file.last < wanted.first) continue;
      const auto opened = open_existing(disk_, find_name(file));
      for (std::uint64_t i = 0; i < blocks_in(file); ++i) take(read_block(*opened, file, i));
    }
  } catch (const Error&) {
    return {};
  }
  if (all.size() != wanted.last - wanted.first + 1 ||
      wanted.index >= blocks_in({wanted.first, wanted.last})) {
    return {};
  }
  std::ranges::sort(all, {}, transaction_of);
  const auto block = std::span(all).subspan(wanted.index * receipts_per_block) |
                     std::views::take(receipts_per_block);
  return {block.begin(), block.end()};
}

void Receipts::verify_blocks() {
  for (const ReceiptFile& file : files()) {
    const auto opened = open_existing(disk_, find_name(file));
    for (std::uint64_t i = 0; i < blocks_in(file); ++i) std::ignore = read_block(*opened, file, i);
  }
}

bool Receipts::file(std::size_t count, CommitNumber through, bool relocate, const RoomMaker& make) {
  const CommitNumber before = filed_through();
  if (before + count > through) return false;
  const ReceiptFile added{before + 1, before + count};
  const std::string name = relocate ? relocated_name(name_of(added)) : name_of(added);
  if (!make(name, blocks_in(added) * block_size)) return false;

  std::vector<Receipt> receipts;
  receipts.reserve(count);
  while (receipts.size() < count) {
    const auto some = after(before + receipts.size(), count - receipts.size());
    receipts.insert(receipts.end(), some.begin(), some.end());
  }
  std::ranges::sort(receipts, {}, transaction_of);
  write_blocks(*open_existing(disk_, name), receipts, salt_ ^ added.first);
  if (relocate) disk_.force_folder(state_folder);  // A stray that came back there would hide it.

  probe<"commit numbers filed">();
  const MutexLock lock(mutex_);
  age_files();
  files_.push_back(added);
  forget_filed(added.last);
  return true;
}

void Receipts::forget_filed(CommitNumber through) {
  filed_through_ = through;
  recent_.erase(recent_.begin(), std::ranges::upper_bound(recent_, through, {}, &Receipt::commit));
}

void Receipts::age_files() {
  const auto passed = std::chrono::floor<std::chrono::seconds>(disk_.steady_now() - aged_at_);
  aged_at_ += passed;
  for (ReceiptFile& file : files_) file.age += passed.count();
}

void Receipts::retire_files() {
  const MutexLock lock(mutex_);
  age_files();
  std::erase_if(files_, [](const ReceiptFile& file) { return file.age > retention.count(); });
}

std::vector<ReceiptFile> Receipts::files() const {
  const MutexLock lock(mutex_);
  return files_;
}

CommitNumber Receipts::filed_through() const {
  const MutexLock lock(mutex_);
  return filed_through_;
}

void Receipts::remove_strays() {
  const auto in_use = files();
  for (const std::string& name : state_files(disk_)) {
    const std::string home = home_name(name);
    if (home.starts_with(receipts_prefix) &&
        !std::ranges::binary_search(in_use, home, {}, name_of)) {
      disk_.remove(name);
    }
  }
}

void Receipts::restore(std::vector<ReceiptFile> files, CommitNumber filed_through) {
  const MutexLock lock(mutex_);
  files_ = std::move(files);
  for (ReceiptFile& file : files_) {
    // No checkpoint lists a file that old, so this is format 1's date.
    if (file.age > retention.count()) file.age = 0;
  }
  forget_filed(filed_through);
}

void Receipts::verify_files() {
  for (const ReceiptFile& file : files()) {
    const std::uint64_t size = open_existing(disk_, find_name(file))->size();
    if (size < blocks_in(file) * block_size) {
      report_damage(disk_, find_name(file), size, "it ends too soon");
    }
  }
}

}  // namespace strake::storage

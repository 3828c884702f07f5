#include "store/log/kept_log.hpp"

#include "base/probe.hpp"

namespace strake::storage {

LogPlace LogPlace::of(std::uint64_t address, Bytes redo) {
  return {address, static_cast<std::uint32_t>(redo.size()),
          static_cast<std::uint32_t>(storage::checksum(redo, address))};
}

template <class Visit>
void KeptLog::for_each_piece(const LogPlace& place, Visit visit) const {
  const std::uint64_t end = place.address + place.size;
  for (std::uint64_t address = place.address; address < end;) {
    const std::uint64_t offset = address % segments_.size();
    const std::uint64_t size = std::min(end - address, segments_.size() - offset);
    visit(address / segments_.size(), offset, size);
    address += size;
  }
}

void KeptLog::keep(const LogPlace& place) {
  const std::lock_guard lock(mutex_);
  for_each_piece(place,
                 [&](Segments::Index segment, auto... /*part*/) { ++uses_[segment].places; });
}

void KeptLog::release(const LogPlace& place) {
  const std::lock_guard lock(mutex_);
  for_each_piece(place, [&](Segments::Index segment, auto... /*part*/) {
    Use& use = uses_.at(segment);
    if (--use.places > 0) return;
    if (use.retired) {
      freed_.push_back(segment);
      --retired_;
    }
    uses_.erase(segment);
  });
}

void KeptLog::keep_mended(std::uint64_t address, Bytes group) {
  mended_[address] = Buffer::copy(group);
}

std::vector<Buffer> KeptLog::read(std::span<const LogPlace> places) const {
  constexpr std::size_t most_at_once = 32;  // Each may need a file of its own.
  std::vector<Buffer> found;
  while (found.size() < places.size()) {
    const auto rest = places.subspan(found.size());
    read_some(rest.first(std::min(rest.size(), most_at_once)), found);
  }
  return found;
}

void KeptLog::read_some(std::span<const LogPlace> places, std::vector<Buffer>& found) const {
  probe<"old redo read from the log">();
  const auto blocks_of = [](const LogPlace& place) {
    const std::uint64_t begin = round_down(place.address);
    return LogPlace{begin,
                    static_cast<std::uint32_t>(round_up(place.address + place.size) - begin)};
  };
  std::uint64_t total = 0;
  for (const LogPlace& place : places) total += blocks_of(place).size;
  Blocks memory;
  const auto blocks = memory.get(total);

  std::map<Segments::Index, std::unique_ptr<File>> files;
  std::vector<Disk::Read> reads;
  auto unused = blocks;
  for (const LogPlace& place : places) {
    for_each_piece(blocks_of(place), [&](Segments::Index segment, auto offset, auto size) {
      auto& file = files[segment];
      if (!file) file = segments_.find(segment);
      if (file) reads.push_back({file.get(), {offset, unused.first(size)}});
      if (!file) std::ranges::fill(unused.first(size), std::byte{});
      unused = unused.subspan(size);
    });
  }
  disk_.read(reads);

  for (Bytes rest = blocks; const LogPlace& place : places) {
    const Bytes redo = rest.subspan(place.address % block_size, place.size);
    const bool whole = LogPlace::of(place.address, redo).checksum == place.checksum;
    found.push_back(whole ? Buffer::copy(redo) : from_mended(place).value_or(Buffer()));
    rest = rest.subspan(blocks_of(place).size);
  }
}

std::optional<Buffer> KeptLog::from_mended(const LogPlace& place) const {
  const auto later = mended_.upper_bound(place.address);
  if (later == mended_.begin()) return std::nullopt;
  const auto& [address, group] = *std::prev(later);
  const std::uint64_t offset = place.address - address;
  return offset < group.size() ? std::optional(group.part(offset, place.size)) : std::nullopt;
}

void KeptLog::report_damage(const LogPlace& place) const {
  segments_.report_damage(place.address, "redo that a page needs fails its checksum");
}

std::vector<Segments::Index> KeptLog::sift(const std::vector<Segments::Index>& retired) {
  const std::lock_guard lock(mutex_);
  for (const Segments::Index segment : retired) {
    if (const auto use = uses_.find(segment); use != uses_.end()) {
      use->second.retired = true;
      ++retired_;
    } else {
      freed_.push_back(segment);
    }
  }
  return std::exchange(freed_, {});
}

}  // namespace strake::storage

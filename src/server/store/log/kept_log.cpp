#include "store/log/kept_log.hpp"

#include "base/probe.hpp"

namespace strake::storage {
namespace {

std::uint32_t checksum_at(std::uint64_t address, Bytes redo) {
  return static_cast<std::uint32_t>(checksum(redo, address));
}

}  // namespace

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

LogPlace KeptLog::keep(std::uint64_t address, Bytes redo) {
  const LogPlace place{address, static_cast<std::uint32_t>(redo.size()),
                       checksum_at(address, redo)};
  const MutexLock lock(mutex_);
  for_each_piece(place, [&](Segments::Index segment, auto... /*part*/) {
    mutex_.assume_held();
    ++uses_[segment].places;
  });
  return place;
}

void KeptLog::release(const LogPlace& place) {
  const MutexLock lock(mutex_);
  for_each_piece(place, [&](Segments::Index segment, auto... /*part*/) {
    mutex_.assume_held();

    Use& use = uses_.at(segment);
    if (--use.places > 0) return;
    if (use.retired) {
      freed_.push_back(segment);
      --retired_;
    }
    uses_.erase(segment);
  });
}

std::optional<Buffer> KeptLog::read(const LogPlace& place) const {
  probe<"old redo read from the log">();
  Blocks memory;
  Buffer redo = Buffer::build(place.size, [&](std::byte* to) {
    for_each_piece(place, [&](Segments::Index segment, std::uint64_t offset, std::uint64_t size) {
      const std::uint64_t lead = offset % block_size;
      if (const auto file = segments_.find(segment)) {
        copy_bytes(memory.read(*file, offset - lead, lead + size).subspan(lead, size), to);
      } else {
        std::fill_n(to, size, std::byte{});
      }
      to += size;
    });
  });
  if (checksum_at(place.address, redo.bytes()) != place.checksum) return std::nullopt;
  return redo;
}

void KeptLog::report_damage(const LogPlace& place) const {
  segments_.report_damage(place.address, "redo that a snapshot needs fails its checksum");
}

std::vector<Segments::Index> KeptLog::sift(const std::vector<Segments::Index>& retired) {
  const MutexLock lock(mutex_);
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

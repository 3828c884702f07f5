#include "store/log/kept_log.hpp"

#include "base/probe.hpp"
#include "store/disk/joined_reads.hpp"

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

std::vector<Buffer> KeptLog::read(std::span<const LogPlace> places) const {
  probe<"old redo read from the log">();
  struct Pieces {
    std::vector<Stretch> stretches;
    std::vector<std::byte*> targets;
  };
  std::map<Segments::Index, Pieces> by_segment;
  std::vector<std::vector<std::byte>> found;
  found.reserve(places.size());
  for (const LogPlace& place : places) {
    std::byte* to = found.emplace_back(place.size).data();
    for_each_piece(place, [&](Segments::Index segment, std::uint64_t offset, std::uint64_t size) {
      by_segment[segment].stretches.push_back({offset, size});
      by_segment[segment].targets.push_back(std::exchange(to, to + size));
    });
  }
  for (const auto& [segment, pieces] : by_segment) {
    const auto file = segments_.find(segment);
    if (!file) continue;
    const JoinedReads reads(pieces.stretches);
    file->read(reads.joined());
    for (std::size_t i = 0; i < pieces.stretches.size(); ++i) {
      const auto [offset, size] = pieces.stretches[i];
      copy_bytes(reads.each()[i].into.subspan(offset % block_size, size), pieces.targets[i]);
    }
  }
  std::vector<Buffer> redo;
  redo.reserve(places.size());
  for (auto bytes = found.begin(); const LogPlace& place : places) {
    const std::vector<std::byte> one = std::move(*bytes++);
    redo.push_back(checksum_at(place.address, one) == place.checksum ? Buffer::copy(one)
                                                                     : Buffer());
  }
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

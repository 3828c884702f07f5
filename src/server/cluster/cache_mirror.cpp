#include "cluster/cache_mirror.hpp"

#include <strake/errors.hpp>

namespace strake::cluster {
namespace {

constexpr Duration rest_between_rounds = 5s;
constexpr Duration time_for_a_listing = 1s;
constexpr int rest_per_read = 3;
constexpr std::size_t reads_side_by_side = 8;
constexpr std::size_t reads_per_job = 128;

// Damage is the repairer's to see to, and the next round makes up for an expired state.
template <class Work>
void unless_unreadable(Work work) {
  try {
    work();
  } catch (const Corrupt&) {          // NOLINT(bugprone-empty-catch)
  } catch (const DiskError&) {        // NOLINT(bugprone-empty-catch)
  } catch (const SnapshotExpired&) {  // NOLINT(bugprone-empty-catch)
  }
}

CacheListing list_cached(Store& store, PageId first) {
  CacheListing listing{first, std::vector<std::uint64_t>(CacheListing::pages / 64)};
  for (PageId i = 0; i < CacheListing::pages; ++i) {
    if (store.replica().pages().is_cached(first + i))
      listing.bits[i / 64] |= std::uint64_t{1} << (i % 64);
  }
  return listing;
}

// Takes from the back, and gives what is left. Those that are cached count as used.
std::vector<PageId> bring_in(Store& store, std::vector<PageId> pages) {
  unless_unreadable([&] {
    const Snapshot state = store.newest();
    for (std::size_t read = 0; !pages.empty() && read < reads_per_job;) {
      std::vector<PageId> missing;
      while (!pages.empty() && missing.size() < reads_side_by_side) {
        const PageId page = pages.back();
        pages.pop_back();
        if (!store.try_read(page, state, /*bulk=*/false)) missing.push_back(page);
      }
      read += store.read(missing, state, /*bulk=*/false).size();
    }
  });
  return pages;
}

}  // namespace

void CacheMirror::heartbeat(Time now) {
  const auto primary = parts_.peers.leader(parts_.term, now);
  if (now < rested_ || !primary || !parts_.in_sync(parts_.name())) return;
  if (!to_read_.empty()) return read_some(now);
  if (next_ >= end_) return begin_round(now);
  parts_.host.send(*primary, CacheWanted{next_});
  rested_ = now + time_for_a_listing;
}

void CacheMirror::begin_round(Time now) {
  rested_ = never;
  parts_.jobs.run(
      owner_, [&store = store_] { return store.recovered_extents().size(); },
      [this, now](std::size_t extents, Time /*ended*/) {
        next_ = 0;
        end_ = static_cast<PageId>(extents * extent_pages);
        rested_ = now + rest_between_rounds;
      });
}

void CacheMirror::on_request(const Name& from, const CacheWanted& wanted) {
  parts_.jobs.run(
      owner_, [&store = store_, wanted] { return list_cached(store, wanted.first); },
      [this, from](const CacheListing& listing, Time /*now*/) { parts_.host.send(from, listing); });
}

void CacheMirror::on_listing(const CacheListing& listing, Time now) {
  if (listing.first != next_ || next_ >= end_ || rested_ == never) return;
  for (PageId i = 0; i < CacheListing::pages && i / 64 < listing.bits.size(); ++i) {
    if (((listing.bits[i / 64] >> (i % 64)) & 1) != 0) to_read_.push_back(next_ + i);
  }
  next_ += CacheListing::pages;
  read_some(now);
}

void CacheMirror::read_some(Time now) {
  rested_ = never;
  parts_.jobs.run(
      owner_,
      [&store = store_, pages = std::exchange(to_read_, {})] { return bring_in(store, pages); },
      [this, now](std::vector<PageId> left, Time ended) {
        to_read_ = std::move(left);
        rested_ = ended + rest_per_read * (ended - now);
      });
}

}  // namespace strake::cluster

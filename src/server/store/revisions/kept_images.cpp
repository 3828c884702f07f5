#include "store/revisions/kept_images.hpp"

#include "base/check.hpp"
#include "base/probe.hpp"

namespace strake::storage {
namespace {

auto entries_of(auto& entries, PageId id) {
  return std::ranges::equal_range(entries, id % extent_pages, {},
                                  [](const auto& entry) -> PageId { return entry.place; });
}

bool has_location(const auto& versions, Location location) {
  return std::ranges::count(versions, location, &Chain::Stored::location) > 0;
}

}  // namespace

KeptImages::Versions KeptImages::of(PageId id) const {
  Versions versions;
  if (count_ == 0) return versions;
  const Latched held(latch_);
  if (const auto* entries = find_in(extents_, extent_of(id))) {
    for (const Entry& entry : entries_of(*entries, id)) {
      versions.push_back({entry.commit, entry.location});
    }
  }
  return versions;
}

void KeptImages::set(PageId id, const Versions& versions, bool changed) {
  SmallVector<Entry, 4> fresh;
  for (const auto [commit, location] : versions) {
    fresh.push_back({id % extent_pages, commit, location});
    disk_bytes_ += location.size();
  }
  const Latched held(latch_);
  if (changed) changed_.add(id);
  std::vector<Entry>& entries = extents_[extent_of(id)];
  const auto stale = entries_of(entries, id);
  for (const Entry& entry : stale) disk_bytes_ -= entry.location.size();
  count_ += fresh.size() - stale.size();
  entries.insert(entries.erase(stale.begin(), stale.end()), fresh.begin(), fresh.end());
  if (entries.capacity() > 2 * entries.size()) entries.shrink_to_fit();
  if (entries.empty()) extents_.erase(extent_of(id));
}

// Both have only versions that the page really had, so the later of their answers is right.
std::optional<KeptImages::Stored> KeptImages::instead_of(PageId id, const Chain& chain,
                                                         CommitNumber commit) const {
  if (commit >= chain.base().commit || commit > revisions_.newest()) return std::nullopt;
  std::optional<Stored> found;
  for (const Stored& version : of(id)) {
    if (version.commit <= commit) found = version;
  }
  const auto in_chain = chain.as_of(commit);
  if (found) return in_chain >= found->commit ? std::nullopt : found;
  const bool unwritten = !in_chain && revisions_.oldest_from(commit) == commit;
  return unwritten ? std::optional(Stored{}) : std::nullopt;
}

void KeptImages::on_stored(PageId id, const Chain& chain, Stored former, Stored image,
                           Leavings& left) {
  if (image.commit < former.commit) {
    Versions versions = of(id);
    const auto moved = std::ranges::find(versions, image.commit, &Stored::commit);
    if (moved == versions.end()) return;
    probe<"revision's image moved">();
    const Location old = std::exchange(moved->location, image.location);
    set(id, versions, true);
    if (std::ranges::count(left.locations, old) == 0) left.locations.push_back(old);
    return;
  }
  const auto seeing = revisions_.seeing(id, former.commit, chain.base().commit);
  if (seeing.empty()) return;
  check(chain.as_of(seeing.back()) == former.commit, "no base skips a revision's version");
  if (former.commit == 0) return;
  probe<"image kept for a revision">();
  Versions versions = of(id);
  versions.push_back(former);
  set(id, versions, true);
}

KeptImages::Versions KeptImages::still_seen(PageId id, const Versions& versions,
                                            CommitNumber base) const {
  Versions seen;
  for (auto next = versions.begin(); next != versions.end();) {
    const Stored version = *next++;
    const CommitNumber until = next != versions.end() ? std::min(next->commit, base) : base;
    if (!revisions_.seeing(id, version.commit, until).empty()) seen.push_back(version);
  }
  return seen;
}

void KeptImages::prune(PageId id, const Chain& chain, Leavings& left) {
  const Versions versions = of(id);
  const Versions seen = still_seen(id, versions, chain.base().commit);
  if (seen.size() == versions.size()) return;
  set(id, seen, true);
  for (const auto [commit, location] : versions) {
    if (!has_location(seen, location) && !has_location(chain.stored(), location)) {
      left.locations.push_back(location);
    }
  }
}

void KeptImages::hold_back(PageId id, Leavings& left) const {
  if (left.locations.empty() || count_ == 0) return;
  const Versions versions = of(id);
  const auto held = std::ranges::remove_if(
      left.locations, [&](Location location) { return has_location(versions, location); });
  left.locations.erase(held.begin(), held.end());
}

PageSet KeptImages::take_changed() {
  const Latched held(latch_);
  return std::exchange(changed_, {});
}

PageSet KeptImages::pages() const {
  std::vector<ExtentIndex> extents;
  {
    const Latched held(latch_);
    for (const auto& [extent, entries] : extents_) extents.push_back(extent);
  }
  PageSet pages;
  for (const ExtentIndex extent : extents) {
    const Latched held(latch_);
    const auto* entries = find_in(extents_, extent);
    if (entries == nullptr) continue;
    for (const Entry& entry : *entries) pages.add(extent * extent_pages + entry.place);
  }
  return pages;
}

KeptRow KeptImages::row(PageId id) const {
  KeptRow row{id};
  for (const auto [commit, location] : of(id)) row.versions.push_back({commit, location.bits()});
  return row;
}

void KeptImages::restore(const KeptRow& row) {
  Versions versions;
  for (const auto [commit, bits] : row.versions) versions.push_back({commit, Location(bits)});
  set(row.page, versions, false);
}

// A checkpoint copies these rows after the page table's, and the revisions after both. So they may
// have what is still a base, or what only a dropped revision saw.
KeptImages::Versions KeptImages::settle(PageId id, CommitNumber base) {
  const Versions versions = of(id);
  Versions seen = still_seen(id, versions, base);
  if (seen.size() != versions.size()) set(id, seen, true);
  return seen;
}

}  // namespace strake::storage

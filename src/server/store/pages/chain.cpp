#include "store/pages/chain.hpp"

#include "base/check.hpp"
#include "model/limits.hpp"
#include "model/redo_record.hpp"

namespace strake::storage {
namespace {

// Rewriting an object counts as growth until the page is measured. Measuring after this much
// keeps the bound far from the limit.
constexpr std::uint64_t growth_between_measures = limits::spilled_page / 16;
// The records that changed_between() goes through, while other pages' readers wait.
constexpr std::size_t most_records_compared = 512;

// With spare capacity and a share of the page's entry in the index.
std::uint64_t memory_of(const Version& version) {
  const std::size_t redo = version.change.redo.size();
  return 2 * sizeof(Version) + (redo == 0 ? 0 : allocated_size(redo));
}

}  // namespace

Chain::Chain(CommitNumber commit, Location location)
    : size_(location.size()), unstored_(location.size() == 0 ? 1 : 0) {
  versions_.push_back({.commit = commit, .location = location});
}

Version* Chain::as_of(CommitNumber commit) {
  if (newest().commit <= commit) return &versions_.back();
  const auto after = std::ranges::upper_bound(versions_, commit, {}, &Version::commit);
  return after == versions_.begin() ? nullptr : &*std::prev(after);
}

Version* Chain::exactly(CommitNumber commit) {
  Version* version = as_of(commit);
  return version != nullptr && version->commit == commit ? version : nullptr;
}

Version* Chain::newest_image() {
  for (std::size_t index = versions_.size(); index-- > base_;) {
    if (versions_[index].cached) return &versions_[index];
  }
  return nullptr;
}

Recipe Chain::recipe(PageId id, const Version& version, Use use) const {
  const Version* start = &versions_[index_of(version)];
  while (!start->cached && !start->stored()) --start;

  Recipe recipe{.id = id, .commit = version.commit, .stored = version.stored()};
  if (start->cached) {
    recipe.start = start->cached->page();
    if (use != Use::no) start->cached->touch();
  } else if (start->location.size() == 0) {
    recipe.start = Page();
  } else {
    recipe.source = {id, start->commit, start->location};
  }
  recipe.changes.reserve(&version - start);
  while (start != &version) recipe.changes.push_back((++start)->change);
  return recipe;
}

std::optional<ObjectSet> Chain::changed_between(CommitNumber after, CommitNumber through) const {
  if (after < base().commit) return std::nullopt;
  const auto versions = unfolded();
  warm_all(versions, 1024);
  const auto first = std::ranges::upper_bound(versions, after, {}, &Version::commit);
  const auto end = std::ranges::upper_bound(first, versions.end(), through, {}, &Version::commit);
  if (std::cmp_greater(end - first, most_records_compared)) return std::nullopt;
  SerialCollector changed;
  SmallVector<Bytes, 32> unparsed;
  for (const Version& version : std::span(first, end)) {
    changed.add(version.changed);
    if (version.changed.empty())
      strake::warm(unparsed.emplace_back(version.change.redo.bytes()), 2 * limits::kib);
  }
  for (std::size_t budget = most_records_compared; Bytes records : unparsed) {
    while (!records.empty()) {
      const RedoRecord record = RedoRecord::take(records);
      if (record.operation == RedoRecord::Operation::clear) return ObjectSet::all();
      if (budget-- == 0) return std::nullopt;
      changed.add(record.object.serial);
    }
  }
  return changed.finish();
}

std::vector<CommitNumber> Chain::to_store_before(CommitNumber commit, const Snapshots& snapshots,
                                                 const RevisionTable& revisions) {
  std::vector<CommitNumber> commits;
  for (std::size_t stored = base_; stored + longest_replay + 1 < versions_.size();) {
    const auto snapshot = snapshots.oldest_from(versions_[stored + longest_replay + 1].commit);
    if (!snapshot || *snapshot >= commit) break;
    stored = index_of(*as_of(*snapshot));
    commits.push_back(versions_[stored].commit);
  }
  const auto add_seen_by = [&](CommitNumber state) {
    const Version* seen = state < commit ? as_of(state) : nullptr;
    if (seen == nullptr || seen->stored()) return;
    const auto place = std::ranges::lower_bound(commits, seen->commit);
    if (place == commits.end() || *place != seen->commit) commits.insert(place, seen->commit);
  };
  for (const CommitNumber backup : snapshots.backups()) add_seen_by(backup);
  for (auto revision = dirty() ? revisions.oldest_from(unfolded().front().commit) : std::nullopt;
       revision && *revision < commit; revision = revisions.oldest_from(*revision + 1)) {
    add_seen_by(*revision);
  }
  return commits;
}

bool Chain::append(CommitNumber commit, Change change, const PageRedo& redo) {
  check(commit > newest().commit, "a page's versions ascend");
  if (!live.page && base().cached) base().cached->touch();  // The cleaner will want it.
  versions_.push_back(
      {.commit = commit, .change = std::move(change), .changed = SerialBits::of(redo)});
  const std::uint64_t before = std::exchange(growth_, growth_ + redo.growth + 1);
  return (index_of(newest()) - base_) % milestone_interval == 0 ||
         before / growth_between_measures != growth_ / growth_between_measures;
}

void Chain::note_size(CommitNumber commit, std::size_t size) {
  if (commit != newest().commit) return;
  size_ = size;
  growth_ = 0;
}

bool Chain::is_milestone(const Version& version) const {
  if (index_of(version) < base_ + milestone_interval) return false;
  const auto is_kept = [](const Version& earlier) {
    return earlier.cached && earlier.cached->tier() == ImageCache::Tier::current;
  };
  return std::ranges::none_of(std::span(&version - (milestone_interval - 1), &version), is_kept);
}

bool Chain::cache(Version& version, ImageCache& cache, PageId id, const Page& page) {
  using enum ImageCache::Tier;
  const bool is_old = index_of(version) < base_;
  Version* const former = is_old ? nullptr : newest_image();
  const bool leads = !is_old && (former == nullptr || former < &version);
  if (leads && former != nullptr && !is_milestone(*former)) former->cached->move_to(derived);
  const auto tier = leads ? current : is_old && version.stored() ? old : derived;
  version.cached = std::make_unique<ImageCache::Entry>(cache, tier, id, version.commit, page);
  return leads;
}

Location Chain::store(Version& version, Location location) {
  version.change = {};
  const Location former = std::exchange(version.location, location);
  for (; base_ < index_of(version); ++base_) {
    auto& cached = versions_[base_].cached;
    if (cached && cached->tier() == ImageCache::Tier::current) {
      cached->move_to(ImageCache::Tier::old);
    }
  }
  unstored_ = base().location.size() == 0 ? 1 : 0;
  return former;
}

void Chain::detach(CommitNumber commit, KeptLog* log) {
  if (base_ == 0) return;
  for (Version& version : std::span(versions_).first(base_)) {
    if (version.commit <= commit || version.stored()) continue;
    auto& [redo, place] = version.change;
    if (log != nullptr) place = log->keep(place.address, redo.bytes());
    redo = log != nullptr ? Buffer() : Buffer::copy(redo.bytes());
  }
  recount();
}

std::vector<Version> Chain::prune(PageId id, Snapshots& snapshots) {
  std::vector<Version> dropped;
  std::size_t kept = base_;  // Those that stay gather from here up, so that their order holds.
  CommitNumber until = base().commit;
  auto snapshot = base_ > 0 ? snapshots.newest_before(until) : std::nullopt;
  for (std::size_t index = base_; index-- > 0;) {
    Version& version = versions_[index];
    if (snapshot && *snapshot >= until) snapshot = snapshots.newest_before(until);
    until = version.commit;
    const bool seen = snapshot && *snapshot >= version.commit;
    if (seen && std::exchange(version.keeper, *snapshot) != *snapshot) {
      snapshots.keep(*snapshot, id, version.commit);
    }
    if (!seen && versions_[kept].stored()) {
      version.cached.reset();
      dropped.push_back(std::move(version));
    } else if (--kept != index) {
      versions_[kept] = std::move(version);
    }
  }
  versions_.erase(versions_.begin(), versions_.begin() + static_cast<std::ptrdiff_t>(kept));
  if (versions_.capacity() > 2 * versions_.size() + 2) versions_.shrink_to_fit();
  base_ -= kept;
  check(base().stored() && versions_.front().stored(), "the base and the first version are stored");
  recount();
  return dropped;
}

std::vector<Version> Chain::take_kept_by(std::span<const CommitNumber> keepers) {
  std::vector<Version> taken;
  for (std::size_t index = base_; index-- > 0;) {
    Version& version = versions_[index];
    if (!version.stored() || !versions_[index + 1].stored() ||
        !std::ranges::binary_search(keepers, version.keeper)) {
      continue;
    }
    version.cached.reset();
    taken.push_back(std::move(version));
    versions_.erase(versions_.begin() + static_cast<std::ptrdiff_t>(index));
    --base_;
  }
  recount();
  return taken;
}

void Chain::put_back(Version version) {
  const auto later = std::ranges::upper_bound(versions_, version.commit, {}, &Version::commit);
  versions_.insert(later, std::move(version));
  ++base_;
  recount();
}

void Chain::take_over(Version& version) {
  version.kept = false;
  recount();
}

void Chain::recount() {
  footprint_ = {};
  for (const Version& version : std::span(versions_).first(base_)) {
    footprint_.old_memory += memory_of(version);
    footprint_.old_disk += version.own_location().size();
  }
}

}  // namespace strake::storage

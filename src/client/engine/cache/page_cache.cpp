#include "engine/cache/page_cache.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "base/probe.hpp"
#include "engine/cache/leaf_reads.hpp"
#include "model/branch.hpp"
#include "model/limits.hpp"

namespace strake::client {
namespace {

// With the table's spare room, and the allocator's.
constexpr std::size_t bookkeeping = 2 * sizeof(PageCache::Copy);

// Those in the image, whether or not they are outdated.
ObjectSet objects_read(const PageCache::Copy& copy) {
  ObjectSet read;
  if (is_tree_node(copy.image)) read.add(tree::header_serial);  // Each lookup asks if it has one.
  for (std::size_t index = 0; index < copy.image.count(); ++index) {
    if (const Serial serial = copy.image.serial(index); copy.used.may_contain(serial))
      read.add(serial);
  }
  return read;
}

}  // namespace

PageCache::Copy& PageCache::find_or_add(PageId page) {
  if (Copy* copy = find(page)) return *copy;
  copies_.reserve(copies_.size() + 1);  // So that no failure parts the table from the clock.
  clock_.push_back(page);
  bytes_ += bookkeeping;
  return copies_[page];
}

PageCache::Copy* PageCache::merge(const protocol::PageReply& reply, const Part& confirmed) {
  if (std::ranges::binary_search(uncachable_, reply.page)) {
    probe<"part crossed its eviction">();
    return nullptr;
  }
  Copy& copy = find_or_add(reply.page);
  bytes_ -= copy.image.size();
  if (copy.tracked()) {
    copy.complete_from(confirmed.image, confirmed.known);
  } else {
    static_cast<Part&>(copy) = confirmed;  // N9: the rest of it is not revived.
  }
  copy.add(reply.content, reply.covers);
  bytes_ += copy.image.size();
  if (!reply.covers.empty()) copy.page_size = reply.size;
  copy.version = reply.version;
  copy.narrow = reply.narrow;
  copy.stored = false;
  copy.standing = unseen_release_ != 0 ? Standing::unretained : reply.standing;  // N8
  advance_generation();
  return &copy;
}

void PageCache::keep_if_room(PageId page, const Page& image, CommitNumber version) {
  const Copy* old = find(page);
  if (old != nullptr && !old->stored &&
      (old->version > version || old->image.same_as(image) || old->standing == Standing::retained ||
       (old->tracked() && old->was_whole()))) {
    return;
  }
  const std::size_t freed = old != nullptr ? bookkeeping + old->image.size() : 0;
  const std::size_t after = bytes_ - freed + bookkeeping + image.size();
  if (after > std::max(bytes_, room_limit())) return;
  probe<"scanned page kept">();
  Copy& copy = find_or_add(page);
  if (copy.tracked()) untrack(page, copy, version);
  static_cast<Part&>(copy) = Part::whole(image);
  copy.version = copy.current_through = version;
  copy.stored = false;
  bytes_ = after;
  advance_generation();
}

void PageCache::note_resized(Copy& copy, std::size_t old_size) {
  const std::size_t growth = copy.image.size() - old_size;  // It wraps if the page shrinks.
  bytes_ += growth;
  copy.page_size = static_cast<std::uint32_t>(
      std::max<std::ptrdiff_t>(static_cast<std::ptrdiff_t>(copy.page_size + growth), 0));
}

void PageCache::rewrite(Copy& copy, Page image, const PageRedo& redo, CommitNumber commit) {
  note_resized(copy, std::exchange(copy.image, std::move(image)).size());
  if (!copy.known.is_all()) copy.known.add(replaced_by(redo));
  if (!redo.clears) copy.used.add(redo.objects);
  // The sum depends on others' adds too.
  if (redo.adds) copy.known = copy.known.without(added_to_by(redo));
  copy.version = commit;
  advance_generation();
}

void PageCache::recall(PageId page) {
  Copy* copy = find(page);
  if (copy != nullptr && copy->standing == Standing::retained)
    copy->standing = Standing::unretained;
  advance_generation();
}

void PageCache::outdate(Copy& copy, const ObjectSet& objects) {
  copy.known = copy.known.without(objects);
  advance_generation();
}

void PageCache::take_changes(Changes& changes) {
  if (changes.empty()) return;
  advance_generation();
  std::ranges::sort(changes);
  for (auto next = changes.begin(); next != changes.end();) {
    const PageId page = next->first;
    Copy& copy = copies_.at(page);
    SmallVector<Bytes, 16> redo;
    for (; next != changes.end() && next->first == page; ++next) {
      if (take_change(copy, *next->second)) redo.push_back(next->second->redo.bytes());
    }
    if (redo.empty()) continue;
    const std::size_t old_size = copy.image.size();
    apply_redo_to(copy.image, {redo.data(), redo.size()});
    note_resized(copy, old_size);
  }
}

bool PageCache::take_change(Copy& copy, const protocol::Change& change) {
  if (!copy.tracked()) return false;
  if (change.objects.is_all()) {
    untrack(change.page, copy, change.commit - 1);
    return false;
  }
  if (!copy.known.overlap(change.objects)) return false;
  // N16: the redo must not undo a later commit of this session, which the copy has taken in.
  if (change.redo.size() == 0 || change.commit <= copy.version) {
    outdate(copy, change.objects);
    return false;
  }
  const auto redo = PageRedo::parse(change.page, change.redo.bytes());
  if (redo.changed() != change.objects) throw Malformed("a notice has another change's redo");
  probe<"notice's redo applied">();
  if (!copy.known.contains(change.objects)) copy.known.add(replaced_by(redo));
  copy.version = change.commit;
  return true;
}

void PageCache::untrack(PageId page, Copy& copy, CommitNumber current_through) {
  copy.standing = Standing::untracked;
  copy.current_through = current_through;
  // It has taken in its session's own commit, but missed an earlier one, and so is of no state.
  if (copy.version > current_through) {
    copy.known.clear();
    copy.version = current_through;
  }
  evicted_.push_back(page);
  advance_generation();
}

void PageCache::release(PageId page, Copy& copy, CommitNumber horizon) {
  untrack(page, copy, horizon);
  unconfirmed_.push_back(page);
}

void PageCache::release_all(protocol::MessageNumber number) {
  for (auto& [page, copy] : copies_) {
    if (copy.standing != Standing::retained) continue;
    probe<"all retained locks given up">();
    copy.standing = Standing::unretained;
    copy.usage.quiet_uses = 0;
  }
  unseen_release_ = number;
  advance_generation();
}

bool PageCache::narrow(PageId page, Copy& copy, CommitNumber horizon) {
  ObjectSet kept = objects_read(copy);
  if (4 * kept.ranges().size() > 3 * limits::narrow_ranges)
    return false;  // It must be able to grow.
  // If all of it has been read, it can lose only its knowledge of what is absent.
  if (!copy.narrow && copy.usage.strays == 0 && copy.image.count_in(kept) == copy.image.count())
    return false;
  probe<"copy narrowed">();
  if (copy.tracked()) untrack(page, copy, horizon);
  copy.used = {};
  copy.used.add(kept);
  keep_only(copy, kept.within(copy.known));
  copy.narrow = true;
  if (!copy.known.empty()) unconfirmed_.push_back(page);
  return true;
}

void PageCache::shrink(Copy& copy) {
  const ObjectSet kept = objects_read(copy);
  std::size_t bytes = 0;
  copy.image.for_each_in(kept, [&](const Object& object) {
    bytes += Page::footprint(object.bytes.size()) + sizeof(ObjectSet::Range);
  });
  if (4 * bytes >= 3 * copy.image.size()) return;
  probe<"copy shrunk to what was read">();
  keep_only(copy, kept.within(copy.known));
}

void PageCache::keep_only(Copy& copy, ObjectSet kept) {
  if (copy.image.count_in(kept) < copy.image.count()) {
    Page image = copy.image.select(kept);
    bytes_ -= copy.image.size() - image.size();
    copy.image = std::move(image);
  }
  copy.known = std::move(kept);
  advance_generation();
}

void PageCache::evict(PageId page, Copy& copy) {
  probe<"page evicted">();
  if (copy.tracked()) evicted_.push_back(page);
  newcomers_.on_departure(page, copy.version, copy.usage);
  bytes_ -= bookkeeping + copy.image.size();
  copies_.erase(page);
  advance_generation();
}

void PageCache::trim() {
  for (; bytes_ > capacity_; clock_.pop_front()) {
    const PageId page = clock_.front();
    Copy& copy = copies_.at(page);
    if (std::exchange(copy.referenced, false)) {
      copy.spared = false;
    } else if (copy.was_whole() && !copy.used.empty() && !std::exchange(copy.spared, true)) {
      shrink(copy);
    } else {
      evict(page, copy);
      continue;
    }
    clock_.push_back(page);
  }
}

std::vector<PageId> PageCache::take_evicted(protocol::MessageNumber number) {
  if (evicted_.empty()) return {};
  std::ranges::sort(evicted_);  // The server tracks neighbours together.
  unseen_evictions_.push_back({number, evicted_});
  return std::exchange(evicted_, {});
}

void PageCache::note_seen(protocol::MessageNumber seen) {
  std::erase_if(unseen_evictions_, [&](const Eviction& sent) { return sent.sent_in <= seen; });
  if (seen >= unseen_release_) unseen_release_ = 0;
  uncachable_ = evicted_;
  for (const Eviction& sent : unseen_evictions_) {
    uncachable_.insert(uncachable_.end(), sent.pages.begin(), sent.pages.end());
  }
  std::ranges::sort(uncachable_);
}

void PageCache::untrack_all(CommitNumber horizon) {
  for (auto& [page, copy] : copies_) {
    if (!copy.tracked()) continue;
    copy.usage.to_retain = copy.standing == Standing::retained;
    copy.standing = Standing::untracked;
    copy.current_through = horizon;
    unconfirmed_.push_back(page);
  }
  // Neighbours are confirmed together, since the server tracks them together.
  std::ranges::sort(unconfirmed_);
  unconfirmed_.erase(std::ranges::unique(unconfirmed_).begin(), unconfirmed_.end());
  evicted_.clear();
  unseen_evictions_.clear();
  unseen_release_ = 0;
  advance_generation();
}

void PageCache::distrust_all() {
  for (auto& [page, copy] : copies_) copy.stored = true;
}

std::optional<PageId> PageCache::take_unconfirmed() {
  while (!unconfirmed_.empty()) {
    const PageId page = unconfirmed_.back();
    unconfirmed_.pop_back();
    if (const Copy* copy = find(page); copy != nullptr && !copy->tracked()) return page;
  }
  return std::nullopt;
}

std::vector<StoredCopy> PageCache::copies_to_store(CommitNumber state) const {
  std::vector<StoredCopy> stored;
  for (const auto& [page, copy] : copies_) {
    const CommitNumber through = std::min(copy.current_through, state);
    if (copy.known.empty() || copy.version > through) continue;
    stored.push_back({page, copy.version, through, copy.page_size, copy.known, copy.image});
  }
  std::ranges::sort(stored, {}, &StoredCopy::page);
  return stored;
}

void PageCache::take_stored(std::vector<StoredCopy> copies) {
  for (StoredCopy& stored : copies) {
    if (find(stored.page) != nullptr) continue;
    Copy& copy = find_or_add(stored.page);
    static_cast<Part&>(copy) = {std::move(stored.image), std::move(stored.known), stored.page_size};
    copy.stored = true;
    copy.version = stored.version;
    copy.current_through = stored.current_through;
    bytes_ += copy.image.size();
    unconfirmed_.push_back(stored.page);
  }
  std::ranges::sort(unconfirmed_, std::greater());  // Programs mostly read upwards.
  stored_ = unconfirmed_;
  trim();
  advance_generation();
}

std::optional<PageId> PageCache::next_stored() {
  while (!stored_.empty()) {
    const PageId page = stored_.back();
    stored_.pop_back();
    if (const Copy* copy = find(page); copy != nullptr && copy->stored) return page;
  }
  return std::nullopt;
}

void PageCache::confirm_stored(PageId page, CommitNumber state) {
  Copy* copy = find(page);
  if (copy == nullptr || !std::exchange(copy->stored, false)) return;
  copy->current_through = std::max(copy->current_through, state);
  advance_generation();
}

void PageCache::clear() {
  copies_.clear();
  clock_.clear();
  unconfirmed_.clear();
  bytes_ = 0;
  advance_generation();
}

}  // namespace strake::client

#include "store/pages/live_page.hpp"

#include <array>

#include "base/check.hpp"
#include "model/redo_record.hpp"
#include "store/pages/serial_bits.hpp"

namespace strake::storage {
namespace {

// Each is even, which aligns the edits, and about fills one of the allocator's size classes.
constexpr std::array<std::size_t, 7> capacities{0, 6, 14, 28, 50, 78, 2 * LivePage::long_list};
// A new image leaves this many edits in the list, for views that are a little behind.
constexpr std::size_t recent_edits = 16;
constexpr std::size_t most_stamps = 64;
constexpr std::size_t patched_overhead = 96;  // For each copy.
constexpr std::size_t word = 8;

static_assert(limits::stored_object < 1U << 17, "ObjectEdit::size holds any object's");

// Even a patch that misses gets a copy, since an edit outlasts the image and the edits before it.
Buffer patched_copy(const Object& old, const RedoRecord& patch) {
  const auto size = patch.patched_size(old);
  return Buffer::build(size.value_or(old.bytes.size()), [&](std::byte* copy) {
    copy_bytes(old.bytes, copy);
    if (size) patch.patch(copy);
  });
}

}  // namespace

LivePage::LivePage(PageId id, CommitNumber commit, Page image, std::size_t capacity,
                   std::size_t stamps)
    : image_(std::move(image)),
      image_commit_(commit),
      newest_(commit),
      end_(end_at(0)),
      id_(id),
      capacity_(static_cast<std::uint8_t>(capacity)),
      stamp_count_(static_cast<std::uint8_t>(stamps)),
      stamped_after_(commit) {}

void LivePage::Free::operator()(LivePage* page) const {
  page->~LivePage();
  ::operator delete(page);
}

std::size_t LivePage::size_for(std::size_t capacity, std::size_t stamps) {
  return sizeof(LivePage) + capacity * (sizeof(Serial) + sizeof(ObjectEdit)) +
         stamps * sizeof(Stamp);
}

LivePage::Owned LivePage::allocate(PageId id, CommitNumber commit, Page image, std::size_t room,
                                   std::span<const Stamp> stamps) {
  check(room <= capacities.back() && image.whole(), "a live page is whole, and its list is short");
  const std::size_t capacity = *std::ranges::lower_bound(capacities, room);
  void* memory = ::operator new(size_for(capacity, stamps.size()));
  Owned page(new (memory) LivePage(id, commit, std::move(image), capacity, stamps.size()));
  std::ranges::copy(stamps, page->stamps().begin());
  return page;
}

LivePage::Owned LivePage::make(PageId id, CommitNumber commit, Page image, CommitNumber folded,
                               std::size_t room) {
  Owned page = allocate(id, commit, std::move(image), room, {});
  page->folded_ = folded;
  return page;
}

std::size_t LivePage::memory_bytes() const {
  const std::size_t size = size_for(capacity_, stamp_count_);
  return size + size / 8 + (patched_ ? patched_->bytes : 0);
}

LivePage::End LivePage::end_at(std::size_t length) const {
  if (length == 0) return {0, 0, image_.size() / word, image_.count()};
  const ObjectEdit& last = edits()[length - 1];
  return {length, last.page_reshaped, last.page_words, last.page_count};
}

std::size_t LivePage::length_as_of(CommitNumber as_of, std::size_t length) const {
  while (length > 0 && edits()[length - 1].commit > as_of) --length;
  return length;
}

std::optional<ObjectSet> LivePage::changed_between(CommitNumber after, CommitNumber through) const {
  if (after < stamped_after_) return std::nullopt;
  const std::size_t length = end_.load(std::memory_order_acquire).length;
  warm_all(std::span(edits(), length).last(std::min(length, recent_edits)));
  const std::size_t end = length_as_of(through, length);
  SerialCollector changed;
  for (std::size_t index = end; index > 0 && edits()[index - 1].commit > after; --index) {
    changed.add(serials()[index - 1]);
  }
  if (after < image_commit_) {
    for (const auto [commit, serial] : stamps()) {
      if (commit <= after) break;
      changed.add(serial);
    }
  }
  return changed.finish();
}

std::optional<std::size_t> LivePage::count_edits(Bytes records) {
  std::size_t count = 0;
  while (!records.empty()) {
    const bool clears = RedoRecord::take(records).operation == RedoRecord::Operation::clear;
    if (clears || ++count > long_list) return std::nullopt;
  }
  return count;
}

void LivePage::Patched::add(Copy copy) {
  bytes += Buffer::capacity_for(copy.bytes.size()) + patched_overhead;
  copies.push_back(std::move(copy));
}

Bytes LivePage::keep_patched(CommitNumber commit, Buffer bytes) {
  if (!patched_) patched_ = std::make_unique<Patched>();
  patched_->add({commit, std::move(bytes)});
  return patched_->copies.back().bytes.bytes();
}

void LivePage::apply(CommitNumber commit, Bytes records) {
  using enum RedoRecord::Operation;
  const PageView before = newest();  // A commit changes each object once.
  std::size_t length = end().length;
  bool reshaped = end().page_reshaped != 0;
  std::size_t count = before.count();
  std::size_t footprints = count == 0 ? 0 : before.size() - word;
  while (!records.empty()) {
    const RedoRecord record = RedoRecord::take(records);
    check(record.operation != clear && length < capacity_, "a live page has room for its edits");
    const std::optional<Object> old = before.find(record.object.serial);
    std::optional<Object> now;
    if (record.operation == put) now = record.object;
    if (record.operation == patch && old) {
      now = {old->serial, old->kind, keep_patched(commit, patched_copy(*old, record))};
    }
    if (old) footprints -= Page::footprint(old->bytes.size());
    if (now) footprints += Page::footprint(now->bytes.size());
    count = count - (old ? 1 : 0) + (now ? 1 : 0);
    reshaped = reshaped || old.has_value() != now.has_value();

    const Object left = now.value_or(Object());
    serials()[length] = record.object.serial;
    edits()[length++] = {.bytes = left.bytes.data(),
                         .commit = commit,
                         .size = left.bytes.size(),
                         .kind = static_cast<std::uint64_t>(left.kind),
                         .erased = now ? 0U : 1U,
                         .page_reshaped = reshaped ? 1U : 0U,
                         .page_words = count == 0 ? 0 : footprints / word + 1,
                         .page_count = count};
  }
  newest_.store(commit, std::memory_order_relaxed);
  end_.store(end_at(length), std::memory_order_release);
}

std::optional<CommitNumber> LivePage::wanted_image() const {
  const CommitNumber newest = newest_.load(std::memory_order_relaxed);
  if (patched_ && patched_->bytes > std::max(image_.size(), limits::page)) return newest;
  const std::size_t length = end().length;
  if (length < long_list) return std::nullopt;
  const std::size_t first = length_as_of(edits()[length - recent_edits].commit - 1, length);
  return length - first <= long_list - recent_edits ? edits()[first - 1].commit : newest;
}

void LivePage::hand_over(std::size_t first, LivePage& successor) const {
  const std::size_t length = end().length - first;
  std::copy_n(serials() + first, length, successor.serials());
  std::copy_n(edits() + first, length, successor.edits());
  successor.newest_.store(newest_.load(std::memory_order_relaxed), std::memory_order_relaxed);
  successor.end_.store(successor.end_at(length), std::memory_order_relaxed);
  if (touched_.load(std::memory_order_relaxed)) successor.touch();
  if (!patched_) return;
  for (const Patched::Copy& copy : patched_->copies) {
    if (copy.commit > successor.image_commit_)
      std::ignore = successor.keep_patched(copy.commit, copy.bytes);
  }
}

LivePage::Owned LivePage::with_room_for(std::size_t edits) const {
  Owned successor = allocate(id_, image_commit_, image_, end().length + edits, stamps());
  successor->stamped_after_ = stamped_after_;
  successor->folded_ = folded_;
  hand_over(0, *successor);
  return successor;
}

LivePage::Owned LivePage::with_image(CommitNumber commit, Page image, CommitNumber folded) const {
  const std::size_t length = end().length;
  const std::size_t first = length_as_of(commit, length);
  SmallVector<Stamp, most_stamps> kept;
  CommitNumber stamped_after = std::max(stamped_after_, folded);
  // Says whether to go on to older ones.
  const auto keep = [&](Stamp stamp) {
    if (stamp.commit <= stamped_after) return false;
    if (std::ranges::find(kept, stamp.serial, &Stamp::serial) != kept.end()) return true;
    if (kept.size() == most_stamps) {
      stamped_after = stamp.commit;
      return false;
    }
    kept.push_back(stamp);
    return true;
  };
  bool room = true;
  for (std::size_t index = first; room && index-- > 0;)
    room = keep({edits()[index].commit, serials()[index]});
  for (auto stamp = stamps().begin(); room && stamp != stamps().end(); ++stamp) room = keep(*stamp);

  Owned successor =
      allocate(id_, commit, std::move(image), length - first, {kept.data(), kept.size()});
  successor->stamped_after_ = stamped_after;
  successor->folded_ = folded;
  hand_over(first, *successor);
  return successor;
}

}  // namespace strake::storage

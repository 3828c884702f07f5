#include "model/splice.hpp"

#include "base/check.hpp"

namespace strake {
namespace {

bool lies_in(Bytes part, Bytes whole) {
  const std::less<> is_before;
  return !is_before(part.data(), whole.data()) &&
         is_before(part.data(), whole.data() + whole.size());
}

}  // namespace

std::size_t Splice::Piece::bytes() const {
  return page != nullptr ? page->offset_of(end) - page->offset_of(first)
                         : Page::padded(object.bytes.size());
}

void Splice::add(const Page& page, std::size_t first, std::size_t end) {
  if (first == end) return;
  if (pieces_.empty() || pieces_.back().page != &page || pieces_.back().end != first) {
    pieces_.push_back({&page, static_cast<std::uint32_t>(first)});
  }
  pieces_.back().end = static_cast<std::uint32_t>(end);
  pieces_.back().object.serial = page.serial(end - 1);
}

void Splice::add_both(const Page& one, const ObjectSet& own, const Page& other,
                      const ObjectSet& theirs) {
  struct Source {
    const Page& page;
    std::span<const ObjectSet::Range> ranges;
    std::size_t count = page.count();
    std::size_t next = 0;

    // Most ranges of a part begin and end at neighbouring objects.
    std::size_t skip_to(std::uint64_t serial) {
      if (next < count && page.serial(next) < serial) ++next;
      if (next < count && page.serial(next) < serial) {
        next =
            serial > page.serial(count - 1) ? count : page.lower_bound(static_cast<Serial>(serial));
      }
      return next;
    }
  };
  Source a{one, own.ranges()};
  Source b{other, theirs.ranges()};
  while (!a.ranges.empty() || !b.ranges.empty()) {
    const bool a_is_next =
        b.ranges.empty() || (!a.ranges.empty() && a.ranges.front().first < b.ranges.front().first);
    Source& source = a_is_next ? a : b;
    const std::size_t first = source.skip_to(source.ranges.front().first);
    add(source.page, first, source.skip_to(std::uint64_t{source.ranges.front().last} + 1));
    source.ranges = source.ranges.subspan(1);
  }
}

std::optional<Object> Splice::take_until(Serial serial, Splice& rest) {
  while (rest.taken_ < rest.pieces_.size() && rest.pieces_[rest.taken_].object.serial < serial) {
    pieces_.push_back(rest.pieces_[rest.taken_++]);
  }
  if (rest.taken_ == rest.pieces_.size()) return std::nullopt;
  Piece& piece = rest.pieces_[rest.taken_];
  if (piece.page == nullptr) {
    if (piece.object.serial != serial) return std::nullopt;
    ++rest.taken_;
    return piece.object;
  }
  const Page& page = *piece.page;
  if (page.serial(piece.first) < serial) {
    const auto index = static_cast<std::uint32_t>(page.lower_bound(serial));
    add(page, std::exchange(piece.first, index), index);
  }
  if (page.serial(piece.first) != serial) return std::nullopt;
  const Object found = page[piece.first++];
  if (piece.first == piece.end) ++rest.taken_;
  return found;
}

void Splice::take_all(Splice& rest) {
  pieces_.insert(pieces_.end(), rest.pieces_.begin() + static_cast<std::ptrdiff_t>(rest.taken_),
                 rest.pieces_.end());
  rest.clear();
}

void Splice::clear() {
  pieces_.clear();
  taken_ = 0;
}

std::size_t Splice::count() const {
  std::size_t count = 0;
  for (const Piece& piece : pieces_) count += piece.count();
  return count;
}

bool Splice::has_stubs() const {
  return std::ranges::any_of(pieces_, [](const Piece& piece) {
    if (piece.page == nullptr) return piece.object.kind == Kind::stub;
    for (std::size_t index = piece.first; piece.page->has_stubs() && index < piece.end; ++index) {
      if (piece.page->slot(index).kind() == Kind::stub) return true;
    }
    return false;
  });
}

bool Splice::has_layout_of(const Page& page) const {
  std::size_t index = 0;
  std::size_t offset = Page::slot_offset(page.count_);
  for (const Piece& piece : pieces_) {
    if (piece.page == &page && (piece.first != index || page.offset_of(index) != offset)) {
      return false;
    }
    if (piece.page == nullptr && lies_in(piece.object.bytes, page.image_.bytes())) return false;
    index += piece.count();
    offset += piece.bytes();
  }
  return index == page.count_ && offset == page.size();
}

void Splice::write(std::byte* image, const Page* in_place) const {
  using Slot = Page::Slot;
  store<std::uint64_t>(image, count());
  std::size_t index = 0;
  std::size_t offset = Page::slot_offset(load<std::uint64_t>(image));
  for (const Piece& piece : pieces_) {
    const std::size_t bytes = piece.bytes();
    if (piece.page == nullptr) {
      Page::write_object(image, index, offset, piece.object);
    } else if (piece.page != in_place) {
      const std::size_t source = piece.page->offset_of(piece.first);
      copy_bytes(piece.page->image_.bytes().subspan(source, bytes), image + offset);
      const auto shift =
          static_cast<std::uint32_t>(offset - source);  // It wraps if they move down.
      const std::byte* from = piece.page->image_.data() + Page::slot_offset(piece.first);
      std::byte* to = image + Page::slot_offset(index);
      for (std::size_t at = 0, end = piece.count() * sizeof(Slot); at < end; at += sizeof(Slot)) {
        const auto slot = load<Slot>(from + at);
        store(to + at, Slot{slot.serial, slot.kind_and_end + shift});
      }
    }
    index += piece.count();
    offset += bytes;
  }
}

Page Splice::finish() const {
  if (pieces_.empty()) return {};
  const std::size_t objects = count();
  if (const Page* only = pieces_.front().page;
      pieces_.size() == 1 && only != nullptr && objects == only->count_) {
    return *only;
  }
  std::size_t size = Page::slot_offset(objects);
  for (const Piece& piece : pieces_) size += piece.bytes();
  check(size >> Page::Slot::kind_shift == 0, "a page's offsets fit their slots");
  Page page(Buffer::build(size, [&](std::byte* image) { write(image, nullptr); }), objects);
  page.has_stubs_ = has_stubs();
  return page;
}

void Splice::finish_into(Page& page) const {
  std::byte* const image = has_layout_of(page) ? page.image_.if_unshared() : nullptr;
  if (image == nullptr) {
    page = finish();
    return;
  }
  const bool stubs = has_stubs();
  write(image, &page);
  page = Page(std::move(page.image_), page.count_);
  page.has_stubs_ = stubs;
}

}  // namespace strake

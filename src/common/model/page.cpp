#include "model/page.hpp"

#include <algorithm>

#include <strake/errors.hpp>

#include "base/check.hpp"
#include "base/codec.hpp"
#include "model/remnant.hpp"
#include "model/splice.hpp"

namespace strake {
namespace {

// In a page of 250 hashes, 19 in 20 are within this many slots of the guess.
constexpr std::size_t reach = 16;

}  // namespace

Page Page::build(std::span<const Object> objects) {
  std::span<std::byte> no_room;
  return build(objects, no_room);
}

Page Page::build(std::span<const Object> objects, std::span<std::byte>& room) {
  if (objects.empty()) return {};
  std::size_t size = slot_offset(0);
  for (const Object& object : objects) size += footprint(object.bytes.size());
  check(size >> Slot::kind_shift == 0, "a page's offsets fit their slots");

  const auto fill = [&](std::byte* image) {
    store<std::uint64_t>(image, objects.size());
    std::size_t begin = slot_offset(objects.size());
    for (std::size_t index = 0; const Object& object : objects) {
      write_object(image, index++, begin, object);
      begin += padded(object.bytes.size());
    }
  };
  const auto borrow = [&] {
    fill(room.data());
    return Buffer::borrow(std::exchange(room, room.subspan(size)).first(size));
  };
  Page page(size <= room.size() ? borrow() : Buffer::build(size, fill), objects.size());
  page.has_stubs_ = std::ranges::find(objects, Kind::stub, &Object::kind) != objects.end();
  return page;
}

Page Page::parse(Buffer image) {
  if (image.size() == 0) return {};
  if (Remnant::is_encoded_in(image.bytes())) {
    std::ignore = Remnant::parse(image);
    Page page(std::move(image), 0);
    page.whole_ = false;
    return page;
  }
  const auto count = Decoder(image.bytes()).get<std::uint64_t>();
  if (count == 0 || count >= image.size() / sizeof(Slot)) {
    throw Malformed("a page's slots overrun it");
  }
  Page page(std::move(image), count);
  std::size_t begin = slot_offset(count);
  for (std::size_t index = 0; index < count; ++index) {
    const Slot slot = page.slot(index);
    const bool ascends = index == 0 || page.serial(index - 1) < slot.serial;
    if (!ascends || slot.end() < begin || slot.kind() > Kind::internal) {
      throw Malformed("a page has a bad slot");
    }
    begin = padded(slot.end());
    page.has_stubs_ |= slot.kind() == Kind::stub;
  }
  if (begin != page.size()) throw Malformed("a page's objects do not end where it does");
  return page;
}

void Page::report_loss() const { Remnant::parse(image_).loss.raise(); }

bool Page::is_lost(Serial serial) const {
  return !whole_ && Remnant::parse(image_).loss.serials.contains(serial);
}

std::optional<Object> Page::find_in_remnant(Serial wanted) const {
  const auto [objects, loss] = Remnant::parse(image_);
  const auto object = objects.find(wanted);  // It points into this page's own bytes.
  if (!object && loss.serials.contains(wanted)) loss.raise();
  return object;
}

Page::Places Page::around(std::size_t index) const {
  const auto near_to = [](Bytes bytes, std::size_t offset, std::size_t radius) {
    const Bytes rest = bytes.subspan(offset - std::min(offset, radius));
    return rest.first(std::min(rest.size(), 2 * radius));
  };
  const Bytes objects = image_.bytes().subspan(slot_offset(count_));
  return {near_to(image_.bytes(), slot_offset(index), (reach + 4) * sizeof(Slot)),
          near_to(objects, objects.size() * index / count_, 256)};
}

Page::Window Page::window(Serial wanted) const {
  const std::size_t middle = guess(wanted);
  for (const Bytes place : around(middle)) warm(place);
  const std::size_t low = middle - std::min(middle, reach);
  const std::size_t high = std::min<std::size_t>(middle + reach, count_);
  const bool within =
      (low == 0 || serial(low) < wanted) && (high == count_ || serial(high - 1) >= wanted);
  return within ? Window{low, high - low} : Window{0, count_};
}

std::vector<Object> Page::objects() const {
  std::vector<Object> all;
  all.reserve(count());
  for (std::size_t index = 0; index < count_; ++index) all.push_back((*this)[index]);
  return all;
}

std::size_t Page::count_in(const ObjectSet& serials) const {
  const std::size_t end = count();
  std::size_t index = 0;
  std::size_t found = 0;
  for (const auto [first, last] : serials.ranges()) {
    for (; index < end && serial(index) <= last; ++index) found += serial(index) >= first ? 1 : 0;
  }
  return found;
}

Page Page::select(const ObjectSet& serials) const {
  Splice some;
  some.add_both(*this, serials, Page(), {});
  return some.finish();
}

void Page::join(const ObjectSet& own, const Page& other, const ObjectSet& theirs) {
  Splice both;
  both.add_both(*this, own, other, theirs);
  both.finish_into(*this);
}

Page Page::replace(const ObjectSet& serials, const Page& newer) const {
  if (auto left = Remnant::of(*this)) {
    left->objects = left->objects.replace(serials, newer);
    for (const ObjectSet::Range range : serials.ranges()) left->loss.serials.remove(range);
    return left->as_page();
  }
  Splice both;
  both.add_both(*this, ObjectSet::all().without(serials), newer, serials);
  return both.finish();
}

}  // namespace strake

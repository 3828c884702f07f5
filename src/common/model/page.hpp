#pragma once
#include <array>
#include <optional>
#include <vector>

#include "base/buffer.hpp"
#include "model/address.hpp"
#include "model/object_set.hpp"

namespace strake {

enum class Kind : std::uint8_t {
  plain,     // A user's bytes.
  stub,      // Stands for a user's object whose bytes are in chunks on other pages.
  internal,  // A chunk or a tree node, which users never see.
};

struct Object {
  Serial serial = 0;
  Kind kind = Kind::plain;
  Bytes bytes;
};

// An image of a page's objects, the same in memory, on the wire and on disk. Its bytes never change
// while another Page shares them.
//
//   u64 count
//   count x { u32 serial, ascending; u32 kind << 30 | offset of the object's end }
//   the objects, each padded with zeros to a multiple of 8 bytes
//
// A page with no objects is no bytes at all.
//
// A page that is not whole() holds a Remnant. Its find() throws Corrupt for a serial that is lost,
// as do count() and all else that speaks of the page's objects together.
class Page {
 public:
  Page() = default;
  // `objects` ascend by serial.
  [[nodiscard]] static Page build(std::span<const Object> objects);
  // Likewise, but if the page fits in `room`, it borrows the front of that, which is then cut off.
  // `room` is 8-byte aligned.
  [[nodiscard]] static Page build(std::span<const Object> objects, std::span<std::byte>& room);
  // `image` is 8-byte aligned. Throws Malformed.
  [[nodiscard]] static Page parse(Buffer image);
  [[nodiscard]] const Buffer& encoded() const { return image_; }

  // What an object of `size` bytes adds to an image.
  [[nodiscard]] static constexpr std::size_t footprint(std::size_t size) {
    return sizeof(Slot) + padded(size);
  }
  [[nodiscard]] std::size_t size() const { return image_.size(); }
  [[nodiscard]] bool whole() const { return whole_; }
  [[nodiscard]] std::size_t count() const {
    if (!whole_) report_loss();
    return count_;
  }
  // Whether the two share their bytes.
  [[nodiscard]] bool same_as(const Page& other) const {
    return image_.data() == other.image_.data();
  }
  [[nodiscard]] bool has_stubs() const { return has_stubs_; }
  [[nodiscard]] Serial serial(std::size_t index) const { return slot(index).serial; }

  [[nodiscard]] Object operator[](std::size_t index) const {
    const Slot here = slot(index);
    const std::size_t begin = offset_of(index);
    return {here.serial, here.kind(), {image_.data() + begin, here.end() - begin}};
  }

  // The index of the first object whose serial is at least `wanted`, or count().
  [[nodiscard]] std::size_t lower_bound(Serial wanted) const {
    if (const Serial index = dense_index(wanted); index < count_) {
      warm(likely_object(index));
      if (serial(index) == wanted) return index;
    }
    auto [low, span] = guess(wanted) == 0 ? Window{0, count_} : window(wanted);
    while (span > 0) {
      const std::size_t half = span / 2;
      low += serial(low + half) < wanted ? span - half : 0;
      span = half;
    }
    return low;
  }

  [[nodiscard]] std::optional<Object> find(Serial wanted) const {
    const std::size_t index = lower_bound(wanted);
    if (index != count_ && serial(index) == wanted) return (*this)[index];
    return whole_ ? std::nullopt : find_in_remnant(wanted);
  }
  [[nodiscard]] bool is_lost(Serial serial) const;

  // The slots that find() will probably read, and where the object probably is. This reads neither.
  using Places = std::array<Bytes, 2>;
  [[nodiscard]] Places likely_places(Serial wanted) const {
    if (const Serial index = dense_index(wanted); index < count_) {
      // After an erasure it takes a search.
      const Bytes pair =
          image_.bytes().subspan(slot_offset(index) - sizeof(Slot), 2 * sizeof(Slot));
      return {count_ <= few_slots ? slots() : pair, likely_object(index)};
    }
    return guess(wanted) != 0 ? around(guess(wanted)) : Places{slots()};
  }
  // Starts bringing the slots into the processor's cache.
  void warm_slots() const { warm(slots()); }

  [[nodiscard]] std::vector<Object> objects() const;
  // Only the objects in `serials`.
  [[nodiscard]] Page select(const ObjectSet& serials) const;
  // This page with all that it has in `serials` replaced by what `newer` has there.
  [[nodiscard]] Page replace(const ObjectSet& serials, const Page& newer) const;
  // Becomes what it has in `own` and `other` has in `theirs`. The two sets share no serial.
  void join(const ObjectSet& own, const Page& other, const ObjectSet& theirs);
  [[nodiscard]] std::size_t count_in(const ObjectSet& serials) const;
  // Calls `each(Object)` for the objects in `serials`, in order.
  template <class Each>
  void for_each_in(const ObjectSet& serials, Each each) const {
    const std::size_t end = count();
    for (const auto [first, last] : serials.ranges()) {
      for (std::size_t index = lower_bound(first); index < end && serial(index) <= last; ++index) {
        each((*this)[index]);
      }
    }
  }

 private:
  friend class Splice;

  struct Slot {
    static constexpr int kind_shift = 30;
    Serial serial;
    std::uint32_t kind_and_end;
    [[nodiscard]] Kind kind() const { return static_cast<Kind>(kind_and_end >> kind_shift); }
    [[nodiscard]] std::size_t end() const { return kind_and_end & ((1U << kind_shift) - 1); }
  };

  static constexpr std::size_t few_slots = 48;

  struct Window {
    std::size_t low;
    std::size_t span;
  };

  [[noreturn]] void report_loss() const;
  [[nodiscard]] std::optional<Object> find_in_remnant(Serial wanted) const;

  // Where a serial would be if the page had all that it came with when fresh.
  [[nodiscard]] Serial dense_index(Serial wanted) const {
    return wanted - (first_block_ * fresh_serials);
  }
  // Where a serial would be if the page's were hashes, as a tree's are. Zero for small serials.
  [[nodiscard]] std::size_t guess(Serial wanted) const {
    return std::uint64_t{wanted} * count_ >> 32;
  }
  // A page as it was filled has its serials in order from the first, and objects of like sizes.
  // So the memory misses for the slot and the object can overlap.
  [[nodiscard]] Bytes likely_object(std::size_t index) const {
    const std::size_t likely =
        slot_offset(count_) + (size() - slot_offset(count_)) / count_ * index;
    return image_.bytes().subspan(likely, std::min<std::size_t>(size() - likely, 256));
  }
  [[nodiscard]] Places around(std::size_t index) const;
  [[nodiscard]] Bytes slots() const {
    return image_.bytes().first(std::min(slot_offset(count_), size()));
  }
  // The slots to search: a few around the guess if those will do, which spares memory misses.
  [[nodiscard]] Window window(Serial wanted) const;

  Page(Buffer image, std::size_t count)
      : image_(std::move(image)),
        count_(static_cast<std::uint32_t>(count)),
        first_block_(serial(0) / fresh_serials) {}
  static constexpr std::size_t padded(std::size_t size) { return (size + 7) & ~std::size_t{7}; }
  static constexpr std::size_t slot_offset(std::size_t index) { return 8 + index * sizeof(Slot); }
  [[nodiscard]] Slot slot(std::size_t index) const {
    return load<Slot>(image_.data() + slot_offset(index));
  }
  // Where an object begins, or for count() where the image ends.
  [[nodiscard]] std::size_t offset_of(std::size_t index) const {
    return index == 0 ? slot_offset(count_) : padded(slot(index - 1).end());
  }
  // With its slot and its padding.
  static void write_object(std::byte* image, std::size_t index, std::size_t begin,
                           const Object& object) {
    const auto end = static_cast<std::uint32_t>(begin + object.bytes.size());
    const auto kind = static_cast<std::uint32_t>(object.kind) << Slot::kind_shift;
    store(image + slot_offset(index), Slot{object.serial, kind | end});
    if (end % 8 != 0) store<std::uint64_t>(image + padded(end) - 8, 0);
    copy_bytes(object.bytes, image + begin);
  }

  Buffer image_;
  std::uint32_t count_ = 0;
  std::uint32_t first_block_ : 24 = 0;  // The first serial, in units of fresh_serials.
  bool has_stubs_ = false;
  bool whole_ = true;
};

}  // namespace strake

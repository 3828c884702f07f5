#pragma once
#include "base/codec.hpp"
#include "model/trail.hpp"

// An entry as the trail's files have it. docs/internals/formats.md has the form.
namespace strake::trail {

inline constexpr std::size_t entry_size_bytes = sizeof(std::uint32_t);

// An Item, as its differences from the item before it.
struct PackedItem {
  static constexpr bool compact = true;
  static constexpr int kind_bits = 2;
  static constexpr std::size_t most_bytes = 15;

  std::uint64_t head = 0;  // The rise of the page's number, which may wrap, and then the kind.
  std::uint32_t first = 0;
  std::uint32_t more = 0;

  [[nodiscard]] static PackedItem of(const Item& item, const Item& previous) {
    const PageId rise = item.page - previous.page;
    return {std::uint64_t{rise} << kind_bits | static_cast<std::uint64_t>(item.kind),
            item.first - (rise == 0 ? previous.last : 0), item.last - item.first};
  }
  [[nodiscard]] Item after(const Item& previous) const {
    const auto rise = static_cast<PageId>(head >> kind_bits);
    const Serial begin = first + (rise == 0 ? previous.last : 0);
    return {static_cast<Item::Kind>(head % (1U << kind_bits)), previous.page + rise, begin,
            begin + more};
  }
};

// It points into the bytes that it was read from. Its calls throw Malformed.
struct PackedEntry {
  // The bytes follow the entry's size.
  [[nodiscard]] static PackedEntry parse(Bytes bytes);

  template <class Each>
  void for_each_item(Each each) const {
    Item item;
    for (Decoder decoder(items); !decoder.done();) {
      item = decoder.get<PackedItem>().after(item);
      each(std::as_const(item));
    }
  }
  [[nodiscard]] Note unpacked_note() const { return decode<Note>(note); }

  Mark mark;
  WallTime time;
  Bytes note;
  Bytes items;
};

// Makes one entry at a time, in memory that it uses again.
class EntryPacker {
 public:
  void begin(Mark mark, WallTime time, Bytes note);
  void add(const Item& item) {
    const auto packed = PackedItem::of(item, previous_);
    size_ += *encode_within(room(PackedItem::most_bytes), packed);
    previous_ = item;
  }
  // The entry, with its size in front. It lasts until the next begin().
  [[nodiscard]] Bytes finish();

 private:
  [[nodiscard]] std::span<std::byte> room(std::size_t size) {
    if (size_ + size > bytes_.size()) bytes_.resize(2 * (size_ + size));
    return std::span(bytes_).subspan(size_, size);
  }

  std::vector<std::byte> bytes_;
  std::size_t size_ = 0;
  Item previous_;
};

}  // namespace strake::trail

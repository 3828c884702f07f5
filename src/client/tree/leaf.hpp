#pragma once
#include <optional>

#include <strake/index.hpp>

#include "engine/writing/work.hpp"
#include "model/bucket.hpp"

// A leaf is a page with a header and a bucket for each key, so that each key has its own lock.
namespace strake::tree {

struct Item {
  Key key;
  Value value = 0;

  // What it adds to a page, unless it shares a bucket.
  [[nodiscard]] std::size_t footprint() const;
};

[[nodiscard]] std::size_t footprint_of(std::span<const Item> items);
void sort_by_key(std::span<Item> items);

// A leaf's header: u32 donor, u16 length of the low bound, the low bound, the high bound.
struct Leaf {
  PageId page = 0;
  PageId donor = 0;  // If not zero, the page that it split from, which may still have its items.
  Bounds bounds;

  // Points into `header`. Nothing if the page is not a leaf. Throws Corrupt.
  [[nodiscard]] static std::optional<Leaf> parse(PageId page, const std::optional<Object>& header);
  [[nodiscard]] ObjectId header() const { return object_id(page, header_serial); }
  void save(client::Work& work) const;
  bool operator==(const Leaf&) const = default;
};

// The items of a page whose keys have one hash, each as u64 value, u16 length, key.
class Bucket {
 public:
  [[nodiscard]] static Serial serial_for(PageId root, Key key) { return bucket_serial(root, key); }

  // Reads it, and so locks it, whether or not it exists.
  Bucket(client::Work& work, PageId page, Serial serial);
  // As it has been read.
  Bucket(ObjectId id, const std::optional<Object>& stored)
      : id_(id), bytes_(stored ? stored->bytes : Bytes()) {}

  [[nodiscard]] ObjectId id() const { return id_; }
  [[nodiscard]] std::optional<Value> find(Key key) const { return find_in_bucket(bytes_, key); }
  // Sets or removes an item in the transaction, but not in this copy.
  void save(client::Work& work, Key key, std::optional<Value> value) const;
  // The write that does that.
  [[nodiscard]] client::WriteSet::Write with(client::Work& work, Key key,
                                             std::optional<Value> value) const;

 private:
  ObjectId id_;
  Bytes bytes_;
};

// A leaf's items, and the pages that they point into.
class Contents {
 public:
  Contents() = default;
  // `page` is the leaf's. Reads its donor's too.
  Contents(client::Work& work, const Leaf& leaf, Page page);
  // Those of an excerpt's items that are within `bounds`.
  Contents(Buffer items, const Bounds& bounds);

  [[nodiscard]] bool empty() const { return items_.empty(); }
  [[nodiscard]] std::size_t footprint() const { return footprint_of(items_); }
  [[nodiscard]] std::span<const Item> sorted() { return take(Order::ascending, items_.size()); }
  // The next few from that end, sorted. Most scans want few, and sorting is most of their cost.
  [[nodiscard]] std::span<const Item> take(Order order, std::size_t least = 32);

 private:
  Page own_;
  Page donor_;
  Buffer excerpt_;
  std::vector<Item> items_;
  std::size_t taken_ = 0;
};

// Adds the page's items within `bounds`, in no order.
void collect(const Page& page, const Bounds& bounds, std::vector<Item>& items);
void collect(Page&&, const Bounds&, std::vector<Item>&) = delete;  // They point into it.

}  // namespace strake::tree

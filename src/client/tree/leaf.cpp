#include "tree/leaf.hpp"

#include <boost/container/small_vector.hpp>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <strake/errors.hpp>
#include <strake/text.hpp>

#include "model/limits.hpp"

namespace strake::tree {
namespace {

using Scratch = boost::container::small_vector<std::byte, 256>;

// As take() reads them.
template <class Number>
void append(Scratch& to, Number number, Key key) {
  const std::size_t begin = to.size();
  to.resize(begin + sizeof number + sizeof(KeyLength) + key.size(), boost::container::default_init);
  store(&to[begin], number);
  store(&to[begin + sizeof number], static_cast<KeyLength>(key.size()));
  copy_bytes(bytes_of(key), to.data() + to.size() - key.size());
}

void collect_items(Bytes rest, const Bounds& bounds, std::vector<Item>& items) {
  while (!rest.empty()) {
    const auto [value, key] = take<Value>(rest);
    if (bounds.covers(key)) items.push_back({key, value});
  }
}

}  // namespace

std::size_t Item::footprint() const {
  return Page::footprint(sizeof value + sizeof(KeyLength) + key.size());
}

std::size_t footprint_of(std::span<const Item> items) {
  std::size_t bytes = 0;
  for (const Item& item : items) bytes += item.footprint();
  return bytes;
}

// Comparing keys takes a call and two memory accesses, so this sorts by eight bytes of each, from
// where they first differ, and compares only the keys that tie there.
void sort_by_key(std::span<Item> items) {
  if (std::ranges::is_sorted(items, {}, &Item::key)) return;
  Key prefix = items.front().key;
  for (const Item& item : items) {
    prefix = prefix.substr(0, std::ranges::mismatch(prefix, item.key).in1 - prefix.begin());
  }
  struct Headed {
    std::uint64_t head = 0;
    std::size_t index = 0;
  };
  std::vector<Headed> order;
  order.reserve(items.size());
  for (const Item& item : items) order.push_back({head_of(item.key, prefix.size()), order.size()});
  boost::sort::pdqsort_branchless(order.begin(), order.end(),
                                  [](Headed a, Headed b) { return a.head < b.head; });
  const std::vector<Item> unsorted(items.begin(), items.end());
  std::size_t tied_from = 0;
  for (std::size_t i = 0; i < order.size(); ++i) {
    items[i] = unsorted[order[i].index];
    if (i + 1 < order.size() && order[i + 1].head == order[i].head) continue;
    if (i > tied_from) std::ranges::sort(items.first(i + 1).subspan(tied_from), {}, &Item::key);
    tied_from = i + 1;
  }
}

std::optional<Leaf> Leaf::parse(PageId page, const std::optional<Object>& header) {
  // A system tree's first leaf has no header until it splits.
  if (!header) return page < system_pages ? std::optional(Leaf{.page = page}) : std::nullopt;
  const auto [donor, bounds] = LeafHeader::parse(header->bytes);
  return Leaf{page, donor, bounds};
}

void Leaf::save(client::Work& work) const {
  Scratch bytes;
  append(bytes, donor, bounds.low);
  std::ranges::copy(bytes_of(bounds.high), std::back_inserter(bytes));
  work.put(header(), Kind::internal, {bytes.data(), bytes.size()});
}

Bucket::Bucket(client::Work& work, PageId page, Serial serial)
    : Bucket(object_id(page, serial), work.find(object_id(page, serial))) {}

void Bucket::save(client::Work& work, Key key, std::optional<Value> value) const {
  auto write = with(work, key, value);
  work.write_all(page_of(id_), {&write, 1});
}

client::WriteSet::Write Bucket::with(client::Work& work, Key key,
                                     std::optional<Value> value) const {
  Scratch bytes;
  for (Bytes rest = bytes_; !rest.empty();) {
    if (const auto [other, stored] = take<Value>(rest); stored != key) append(bytes, other, stored);
  }
  if (value) append(bytes, *value, key);
  if (bytes.size() > limits::stored_object) {
    throw LimitExceeded("too many keys have the same hash as this one: choose another");
  }
  const Bytes items(bytes.data(), bytes.size());
  return work.version(serial_of(id_), Kind::internal,
                      items.empty() ? std::nullopt : std::optional(items));
}

void collect(const Page& page, const Bounds& bounds, std::vector<Item>& items) {
  for (std::size_t index = page.lower_bound(first_bucket_serial); index < page.count(); ++index) {
    collect_items(page[index].bytes, bounds, items);
  }
}

Contents::Contents(client::Work& work, const Leaf& leaf, Page page) : own_(std::move(page)) {
  if (leaf.donor != 0) donor_ = work.read_page(leaf.donor);
  items_.reserve(own_.count());
  collect(own_, leaf.bounds, items_);
  collect(donor_, leaf.bounds, items_);
}

Contents::Contents(Buffer items, const Bounds& bounds) : excerpt_(std::move(items)) {
  collect_items(excerpt_.bytes(), bounds, items_);
}

std::span<const Item> Contents::take(Order order, std::size_t least) {
  const bool ascending = order == Order::ascending;
  const std::span rest = std::span(items_).subspan(ascending ? taken_ : 0, items_.size() - taken_);
  const std::size_t count = std::min(rest.size(), std::max(least, 8 * taken_));
  const std::span some = ascending ? rest.first(count) : rest.last(count);
  if (count < rest.size()) {
    std::ranges::nth_element(rest, ascending ? some.end() : some.begin(), {}, &Item::key);
  }
  sort_by_key(some);
  taken_ += count;
  return some;
}

}  // namespace strake::tree

#include "model/branch.hpp"

#include <array>

#include <boost/endian/conversion.hpp>
#include <strake/errors.hpp>
#include <strake/text.hpp>

namespace strake::tree {
namespace {

constexpr std::uint8_t format = 1;
constexpr std::size_t head_size = sizeof(std::uint64_t);
constexpr std::size_t fixed_per_child = head_size + sizeof(PageId) + sizeof(std::uint32_t);

std::size_t shared_prefix(std::span<const Branch::Child> children) {
  if (children.size() < 2) return 0;
  const Key first = children[1].low;
  return std::ranges::mismatch(first, children.back().low).in1 - first.begin();
}

Branch initial_root(PageId root) {
  // Never destroyed: a transaction may run during static destruction.
  static const auto& roots = []() -> const auto& {
    auto& all = *new std::array<Buffer, system_pages>;
    for (PageId page = 0; page < system_pages; ++page) {
      all[page] = Branch::build(1, true, std::array{Branch::Child{.page = page + 1}});
    }
    return all;
  }();
  return Branch(roots[root].bytes());
}

}  // namespace

std::uint64_t head_of(Key key, std::size_t prefix) {
  if (prefix + head_size <= key.size()) {
    return boost::endian::big_to_native(load<std::uint64_t>(bytes_of(key).data() + prefix));
  }
  std::array<unsigned char, head_size> head{};
  if (prefix < key.size()) std::ranges::copy(key.substr(prefix), head.begin());
  return boost::endian::load_big_u64(head.data());
}

void damaged(std::string_view what_was_seen) {
  throw Corrupt("a node of an index is damaged, or is in a newer format than this library reads: " +
                std::string(what_was_seen));
}

Branch::Branch(Bytes bytes) {
  if (bytes.size() < sizeof header_) damaged("a branch has no header");
  header_ = load<Header>(bytes.data());
  const std::size_t fixed = sizeof header_ + (count() * fixed_per_child);
  if (header_.format != format || level() == 0 || count() == 0 || bytes.size() < fixed)
    damaged("a branch's header is not valid");
  heads_ = bytes.data() + sizeof header_;
  keys_ = text_of(bytes.subspan(fixed));
}

std::size_t Branch::footprint(const Child& child) { return fixed_per_child + child.low.size(); }

Buffer Branch::build(unsigned level, bool root, std::span<const Child> children) {
  const Header header{.format = format,
                      .level = static_cast<std::uint8_t>(level),
                      .root = static_cast<std::uint8_t>(root),
                      .count = static_cast<std::uint16_t>(children.size()),
                      .prefix = static_cast<std::uint16_t>(shared_prefix(children))};
  std::size_t size = sizeof header;
  for (const Child& child : children) size += footprint(child);

  return Buffer::build(size, [&](std::byte* to) {
    const auto put = [&to](const auto& value) {
      store(to, value);
      to += sizeof value;
    };
    put(header);
    for (const Child& child : children) put(head_of(child.low, header.prefix));
    for (const Child& child : children) put(child.page);
    for (std::uint32_t end = 0; const Child& child : children) put(end += child.low.size());
    for (const Child& child : children) to = std::ranges::copy(bytes_of(child.low), to).out;
  });
}

std::uint64_t Branch::head(std::size_t index) const {
  return load<std::uint64_t>(heads_ + (index * head_size));
}

PageId Branch::page(std::size_t index) const {
  return load<PageId>(heads_ + (count() * head_size) + (index * sizeof(PageId)));
}

std::uint32_t Branch::end(std::size_t index) const {
  const std::byte* ends = heads_ + (count() * (head_size + sizeof(PageId)));
  return load<std::uint32_t>(ends + (index * sizeof(std::uint32_t)));
}

Key Branch::low(std::size_t index) const {
  const std::uint32_t begin = index == 0 ? 0 : end(index - 1);
  if (begin > end(index) || end(index) > keys_.size()) damaged("a key lies outside its branch");
  return keys_.substr(begin, end(index) - begin);
}

std::vector<Branch::Child> Branch::children() const {
  std::vector<Child> all;
  all.reserve(count());
  for (std::size_t index = 0; index < count(); ++index) all.push_back({low(index), page(index)});
  return all;
}

std::size_t Branch::index_for(Key key) const {
  if (count() == 1) return 0;
  // Lets the memory misses of the search's first three steps overlap.
  for (std::size_t eighth = 1; eighth < 8; ++eighth)
    warm({heads_ + (count() * eighth / 8 * head_size), 1});
  warm(bytes_of(keys_.substr(0, 1)));
  if (header_.prefix != 0) {
    const int order = key.substr(0, header_.prefix).compare(low(1).substr(0, header_.prefix));
    if (order != 0) return order < 0 ? 0 : count() - 1;
  }
  const std::uint64_t wanted = head_of(key, header_.prefix);
  std::size_t found = 0;
  for (std::size_t span = count(); span > 1;) {
    const std::size_t half = span / 2;
    const std::uint64_t probe = head(found + half);
    bool reached = probe < wanted;
    if (probe == wanted) [[unlikely]] {
      reached = low(found + half) <= key;
    }
    found += reached ? half : 0;
    span -= half;
  }
  return found;
}

std::optional<Branch> branch_in(PageId page, const std::optional<Object>& object) {
  if (object && object->kind == Kind::internal) return Branch(object->bytes);
  if (page < system_pages && page % 2 == 0) return initial_root(page);
  return std::nullopt;
}

PageId donor_in(const std::optional<Object>& header) {
  return header && header->bytes.size() >= sizeof(PageId) ? load<PageId>(header->bytes.data()) : 0;
}

}  // namespace strake::tree

#include "model/redo.hpp"

#include <array>
#include <map>
#include <memory_resource>

#include "base/codec.hpp"
#include "model/limits.hpp"
#include "model/remnant.hpp"

namespace strake {
namespace {

using Operation = Redo::Operation;

constexpr int operation_shift = 28;
constexpr std::size_t section_header = 8;
constexpr std::size_t longest_header = 12;

struct Record {
  Operation operation;
  std::uint32_t offset;
  Object object;
};

constexpr bool is_edit(Operation operation) {
  return operation >= Operation::patch && operation <= Operation::add;
}

[[gnu::always_inline]] inline Record next_record(Decoder& records) {
  const std::byte* header = records.take(2 * sizeof(std::uint32_t)).data();
  const auto description = load<std::uint32_t>(header + sizeof(Serial));
  const std::uint32_t code = description >> operation_shift;
  const bool puts = code <= static_cast<std::uint32_t>(Kind::internal);
  const auto operation = puts ? Operation::put : static_cast<Operation>(code);
  const auto offset = is_edit(operation) ? records.get<std::uint32_t>() : 0;
  return {operation,
          offset,
          {load<Serial>(header), puts ? static_cast<Kind>(code) : Kind{},
           records.take(description & ((1U << operation_shift) - 1))}};
}

bool is_valid(const Record& record) {
  const std::size_t size = record.object.bytes.size();
  switch (record.operation) {
    case Operation::put:
    case Operation::patch:
    case Operation::erase: return size <= limits::stored_object;
    case Operation::extend: return record.offset + size <= limits::stored_object;
    case Operation::add: return size == sizeof(std::uint64_t);
  }
  return false;
}

// Checks a page's next record, and counts it in. `opening` is how the last object's records began.
[[gnu::always_inline]] inline void summarize(const Record& record, PageRedo& page,
                                             Operation& opening) {
  if (!is_valid(record)) throw Malformed("a redo record has a bad header");
  const auto& [operation, offset, object] = record;
  if (page.objects.empty() || object.serial > page.objects.ranges().back().last) {
    opening = operation;
    page.objects.add(object.serial);
    page.patches |= is_edit(operation);
    page.adds |= operation == Operation::add;
    page.erases |= operation == Operation::erase;
    page.stubs |= object.kind == Kind::stub;
  } else if (object.serial < page.objects.ranges().back().last || !is_edit(operation) ||
             opening == Operation::erase ||
             (opening == Operation::add && operation != Operation::add)) {
    throw Malformed("redo records are out of order");
  }
  if (operation == Operation::put || operation == Operation::extend) {
    page.growth += Page::footprint(object.bytes.size());
  }
}

void begin_page(std::vector<PageRedo>& pages, PageId page) {
  if (!pages.empty() && page <= pages.back().page) throw Malformed("redo pages are out of order");
  pages.emplace_back().page = page;
}

// The serials whose first record is `wanted(Record)`.
template <class Wanted>
ObjectSet serials_opened_by(Bytes records, Wanted wanted) {
  ObjectSet serials;
  std::optional<Serial> last;
  for (Decoder rest(records); !rest.done();) {
    const Record record = next_record(rest);
    const Serial serial = record.object.serial;
    if (std::exchange(last, serial) != serial && wanted(record)) serials.add(serial);
  }
  return serials;
}

// A page's objects while redo is applied. Bytes are copied only when they are edited, and a page of
// the usual size needs no allocation but that of its new image.
class Draft {
 public:
  explicit Draft(const Page& base) {
    const std::size_t room = base.count() + 64;
    objects_.reserve(room);
    merged_.reserve(room);
    for (std::size_t index = 0; index < base.count(); ++index) objects_.push_back(base[index]);
  }
  [[nodiscard]] Page finish() const { return Page::build(objects_); }

  void apply(Bytes change) {
    merged_.clear();
    auto old = objects_.begin();
    for (Decoder records(change); !records.done();) {
      const Record record = next_record(records);
      const Serial serial = record.object.serial;
      while (old != objects_.end() && old->serial <= serial) merged_.push_back(*old++);
      const bool exists = !merged_.empty() && merged_.back().serial == serial;
      if (is_edit(record.operation)) {
        if (exists) edit(merged_.back(), record);
        continue;
      }
      if (exists) merged_.pop_back();
      if (record.operation == Operation::put) merged_.push_back(record.object);
    }
    merged_.insert(merged_.end(), old, objects_.end());
    objects_.swap(merged_);
  }

 private:
  void edit(Object& object, const Record& record) {
    const auto& [operation, offset, operand] = record;
    const std::size_t end = offset + operand.bytes.size();
    if ((operation == Operation::extend ? offset : end) > object.bytes.size()) return;
    if (operation == Operation::add && object.kind != Kind::plain) return;
    std::byte* const at = own(object, std::max(end, object.bytes.size())) + offset;
    if (operation == Operation::add) {
      store(at, load<std::uint64_t>(at) + load<std::uint64_t>(operand.bytes.data()));
    } else {
      copy_bytes(operand.bytes, at);
    }
  }

  // Gives the object bytes that may be changed, and lengthens it to `size`.
  std::byte* own(Object& object, std::size_t size) {
    std::span<std::byte>& copy = edited_[object.serial];
    if (copy.size() < size) {
      const std::size_t room = std::max(size, 2 * copy.size());
      copy = {static_cast<std::byte*>(memory_.allocate(room)), room};
    }
    if (copy.data() != object.bytes.data()) copy_bytes(object.bytes, copy.data());
    object.bytes = copy.first(size);
    return copy.data();
  }

  std::array<std::byte, 16 * limits::kib> stack_;
  std::pmr::monotonic_buffer_resource memory_{stack_.data(), stack_.size(),
                                              std::pmr::new_delete_resource()};
  std::pmr::vector<Object> objects_{&memory_};
  std::pmr::vector<Object> merged_{&memory_};
  std::pmr::map<Serial, std::span<std::byte>> edited_{&memory_};
};

Page apply_to_remnant(Remnant left, std::span<const Bytes> changes, CommitNumber commit) {
  // Erasing counts as no growth, so it must not make the image grow without bound.
  constexpr std::size_t most_erased_ranges = 4096;
  ObjectSet known = left.known();
  for (const Bytes change : changes) {
    for (Decoder records(change); !records.done();) {
      const auto [operation, offset, object] = next_record(records);
      if (is_edit(operation)) {
        if (!known.contains(object.serial)) left.lost_through = commit;
      } else if (operation == Operation::put) {
        known.add(object.serial);
      } else if (left.erased.ranges().size() < most_erased_ranges) {
        known.add(object.serial);
        left.erased.add(object.serial);
      } else {
        left.lost_through = commit;
      }
    }
  }
  left.objects = apply_redo(left.objects, changes);
  return left.as_page();
}

}  // namespace

Redo Redo::parse(Buffer bytes) {
  std::vector<PageRedo> pages;
  pages.reserve(std::min<std::size_t>(bytes.size() / 1024, 16));
  for (Decoder decoder(bytes.bytes()); !decoder.done();) {
    begin_page(pages, decoder.get<PageId>());
    PageRedo& page = pages.back();
    page.records = decoder.take(decoder.get<std::uint32_t>());
    if (page.records.empty()) throw Malformed("redo names a page but does not change it");
    Operation opening{};
    for (Decoder records(page.records); !records.done();) {
      summarize(next_record(records), page, opening);
    }
  }
  Redo redo;
  redo.bytes_ = std::move(bytes);
  redo.pages_ = std::make_shared<std::vector<PageRedo>>(std::move(pages));
  return redo;
}

void RedoBuilder::put(ObjectId id, Kind kind, Bytes bytes) {
  append(id, Operation::put, 0, {serial_of(id), kind, bytes});
}

void RedoBuilder::patch(ObjectId id, std::uint32_t offset, Bytes bytes) {
  append(id, Operation::patch, offset, {serial_of(id), {}, bytes});
}

void RedoBuilder::extend(ObjectId id, std::uint32_t offset, Bytes bytes) {
  append(id, Operation::extend, offset, {serial_of(id), {}, bytes});
}

void RedoBuilder::add(ObjectId id, std::uint32_t offset, std::uint64_t amount) {
  append(id, Operation::add, offset, {serial_of(id), {}, std::as_bytes(std::span(&amount, 1))});
}

void RedoBuilder::erase(ObjectId id) { append(id, Operation::erase, 0, {serial_of(id)}); }

void RedoBuilder::reserve(std::size_t size, std::size_t pages) {
  pages_.reserve(pages);
  if (size <= capacity_) return;
  auto larger = std::make_shared_for_overwrite<std::byte[]>(size);  // NOLINT(*-avoid-c-arrays)
  copy_bytes({bytes_.get(), size_}, larger.get());
  bytes_ = std::move(larger);
  capacity_ = size;
}

void RedoBuilder::append(ObjectId id, Operation operation, std::uint32_t offset, Object object) {
  const std::size_t most = size_ + section_header + longest_header + object.bytes.size();
  if (most > capacity_) reserve(std::max(most, 2 * capacity_));
  if (pages_.empty() || pages_.back().page != page_of(id)) {
    begin_page(pages_, page_of(id));
    section_ = std::exchange(size_, size_ + section_header);
  }
  summarize({operation, offset, object}, pages_.back(), opening_);

  std::byte* const start = bytes_.get();
  const auto code = static_cast<std::uint32_t>(operation) + static_cast<std::uint32_t>(object.kind);
  const auto size = static_cast<std::uint32_t>(object.bytes.size());
  store(start + size_, std::array{object.serial, code << operation_shift | size, offset});
  size_ += is_edit(operation) ? longest_header : longest_header - sizeof offset;
  size_ = copy_bytes(object.bytes, start + size_) - start;
  store(start + section_,
        std::array{page_of(id), static_cast<std::uint32_t>(size_ - section_ - section_header)});
}

Redo RedoBuilder::finish() {
  const std::byte* section = bytes_.get();
  for (PageRedo& page : pages_) {
    page.records = {section + section_header, load<std::uint32_t>(section + sizeof(PageId))};
    section += section_header + page.records.size();
  }
  Redo redo;
  redo.bytes_ = {bytes_, {bytes_.get(), size_}};
  redo.pages_ = std::make_shared<std::vector<PageRedo>>(std::move(pages_));
  *this = {};
  return redo;
}

ObjectSet serials_in(Bytes records) {
  return serials_opened_by(records, [](const Record&) { return true; });
}

ObjectSet replaced_by(const PageRedo& redo) {
  if (!redo.patches) return redo.objects;
  return serials_opened_by(redo.records,
                           [](const Record& record) { return !is_edit(record.operation); });
}

ObjectSet added_to_by(const PageRedo& redo) {
  if (!redo.adds) return {};
  return serials_opened_by(redo.records,
                           [](const Record& record) { return record.operation == Operation::add; });
}

ObjectSet stubs_put_by(const PageRedo& redo) {
  if (!redo.stubs) return {};
  return serials_opened_by(redo.records,
                           [](const Record& record) { return record.object.kind == Kind::stub; });
}

Page apply_redo(const Page& base, std::span<const Bytes> changes, CommitNumber commit) {
  if (changes.empty()) return base;
  if (auto left = Remnant::of(base)) return apply_to_remnant(std::move(*left), changes, commit);
  warm(base.encoded().bytes());
  for (const Bytes change : changes) warm(change, limits::page);
  Draft draft(base);
  for (const Bytes change : changes) draft.apply(change);
  return draft.finish();
}

}  // namespace strake

#include "model/redo.hpp"

#include <array>
#include <map>

#include "base/codec.hpp"
#include "model/limits.hpp"

namespace strake {
namespace {

enum class Operation : std::uint8_t { put, patch, erase };

constexpr int operation_shift = 30;
constexpr int kind_shift = 28;
constexpr std::size_t section_header = 8;

struct Record {
  Operation operation;
  std::uint32_t offset;
  Object object;
};

std::uint32_t describe(Operation operation, Kind kind, std::size_t size) {
  return static_cast<std::uint32_t>(operation) << operation_shift |
         static_cast<std::uint32_t>(kind) << kind_shift | static_cast<std::uint32_t>(size);
}

Record next_record(Decoder& records) {
  const auto serial = records.get<Serial>();
  const auto description = records.get<std::uint32_t>();
  const auto operation = static_cast<Operation>(description >> operation_shift);
  const auto kind = static_cast<Kind>(description >> kind_shift & 3);
  const std::size_t size = description & ((1U << kind_shift) - 1);
  if (operation > Operation::erase || kind > Kind::internal || size > limits::stored_object) {
    throw Malformed("a redo record has a bad header");
  }
  const auto offset = operation == Operation::patch ? records.get<std::uint32_t>() : 0;
  return {operation, offset, {serial, kind, records.take(size)}};
}

PageRedo next_section(Decoder& redo) {
  PageRedo section{.page = redo.get<PageId>()};
  section.records = redo.take(redo.get<std::uint32_t>());
  if (section.records.empty()) throw Malformed("redo names a page but does not change it");
  for (Decoder records(section.records); !records.done();) {
    const auto [operation, offset, object] = next_record(records);
    if (!section.objects.empty() && object.serial <= section.objects.ranges().back().last) {
      throw Malformed("redo records are out of order");
    }
    section.objects.add(object.serial);
    if (operation == Operation::put) section.growth += Page::footprint(object.bytes.size());
  }
  return section;
}

// A page's objects while redo is applied. Bytes are copied only when they are patched.
class Draft {
 public:
  explicit Draft(const Page& base) : objects_(base.objects()) {}
  [[nodiscard]] Page finish() const { return Page::build(objects_); }

  void apply(Bytes change) {
    merged_.clear();
    merged_.reserve(objects_.size() + 8);
    auto old = objects_.begin();
    for (Decoder records(change); !records.done();) {
      const Record record = next_record(records);
      while (old != objects_.end() && old->serial < record.object.serial) merged_.push_back(*old++);
      const bool exists = old != objects_.end() && old->serial == record.object.serial;
      if (record.operation == Operation::put) merged_.push_back(record.object);
      if (record.operation == Operation::patch && exists) merged_.push_back(patched(*old, record));
      if (exists) ++old;
    }
    merged_.insert(merged_.end(), old, objects_.end());
    objects_.swap(merged_);
  }

 private:
  Object patched(Object object, const Record& patch) {
    if (patch.offset + patch.object.bytes.size() > object.bytes.size()) return object;
    std::vector<std::byte>& copy = patched_[object.serial];
    if (copy.data() != object.bytes.data()) copy.assign(object.bytes.begin(), object.bytes.end());
    copy_bytes(patch.object.bytes, copy.data() + patch.offset);
    return {object.serial, object.kind, Bytes(copy).first(object.bytes.size())};
  }

  std::vector<Object> objects_;
  std::vector<Object> merged_;
  std::map<Serial, std::vector<std::byte>> patched_;
};

}  // namespace

Redo Redo::parse(Buffer bytes) {
  std::vector<PageRedo> pages;
  pages.reserve(std::min<std::size_t>(bytes.size() / 1024, 16));
  for (Decoder decoder(bytes.bytes()); !decoder.done();) {
    PageRedo section = next_section(decoder);
    if (!pages.empty() && section.page <= pages.back().page) {
      throw Malformed("redo pages are out of order");
    }
    pages.push_back(std::move(section));
  }
  Redo redo;
  redo.bytes_ = std::move(bytes);
  redo.pages_ = std::make_shared<std::vector<PageRedo>>(std::move(pages));
  return redo;
}

void RedoBuilder::put(ObjectId id, Kind kind, Bytes bytes) {
  add(id, std::array{serial_of(id), describe(Operation::put, kind, bytes.size())}, bytes);
}

void RedoBuilder::patch(ObjectId id, std::uint32_t offset, Bytes bytes) {
  add(id, std::array{serial_of(id), describe(Operation::patch, {}, bytes.size()), offset}, bytes);
}

void RedoBuilder::erase(ObjectId id) {
  add(id, std::array{serial_of(id), describe(Operation::erase, {}, 0)}, {});
}

void RedoBuilder::add(ObjectId id, std::span<const std::uint32_t> header, Bytes bytes) {
  if (bytes_.empty() || load<PageId>(&bytes_[section_]) != page_of(id)) {
    section_ = bytes_.size();
    bytes_.resize(section_ + section_header);
    store(&bytes_[section_], page_of(id));
  }
  for (const Bytes piece : {std::as_bytes(header), bytes}) {
    bytes_.insert(bytes_.end(), piece.begin(), piece.end());
  }
  store(&bytes_[section_ + sizeof(PageId)],
        static_cast<std::uint32_t>(bytes_.size() - section_ - section_header));
}

Redo RedoBuilder::finish() {
  const auto owner = std::make_shared<std::vector<std::byte>>(std::exchange(bytes_, {}));
  return Redo::parse({owner, *owner});
}

Page apply_redo(const Page& base, std::span<const Bytes> changes) {
  if (changes.empty()) return base;
  warm(base.encoded().bytes());
  for (const Bytes change : changes) warm(change, limits::page);
  Draft draft(base);
  for (const Bytes change : changes) draft.apply(change);
  return draft.finish();
}

}  // namespace strake

#include "model/redo.hpp"

#include <array>
#include <map>

#include "base/codec.hpp"
#include "model/redo_record.hpp"
#include "model/splice.hpp"

namespace strake {
namespace {

using Operation = RedoRecord::Operation;

constexpr std::size_t section_header = 8;

std::uint32_t describe(Operation operation, Kind kind, std::size_t size) {
  return static_cast<std::uint32_t>(operation) << RedoRecord::operation_shift |
         static_cast<std::uint32_t>(kind) << RedoRecord::kind_shift |
         static_cast<std::uint32_t>(size);
}

void note_adds(const RedoRecord& record, PageRedo& section) {
  if (!record.adds()) return;
  if (record.offset != 0 || section.clears || !Adds(record.object.bytes).is_well_formed()) {
    throw Malformed("a redo record has bad adds");
  }
  section.adds = true;
}

struct ErasedSerials {
  static constexpr bool compact = true;
  ObjectSet serials;
};

bool names_what_it_empties(const PageRedo& page) { return page.empties && !page.blind; }

// They always take less than the erases, but no record may be larger than an object.
Buffer runs_for_log(const PageRedo& page) {
  Buffer runs = encode(ErasedSerials{page.objects});
  return runs.size() <= limits::stored_object ? runs : Buffer();
}

}  // namespace

std::optional<ObjectSet> PageRedo::emptied_of() const try {
  if (!empties) return std::nullopt;
  if (!blind) return objects;
  Bytes rest = records;
  const Bytes runs = RedoRecord::take(rest).object.bytes;
  return runs.empty() ? std::nullopt : std::optional(decode<ErasedSerials>(runs).serials);
} catch (const Malformed&) {
  return std::nullopt;
}

PageRedo PageRedo::parse(PageId page, Bytes records) {
  PageRedo section{.page = page, .records = records};
  if (section.records.empty()) throw Malformed("redo names a page but does not change it");
  std::uint64_t least_serial = 0;
  for (Bytes rest = records; !rest.empty();) {
    const RedoRecord record = RedoRecord::take(rest);
    const auto& [operation, offset, object] = record;
    const bool clears = operation == Operation::clear;
    const bool first = !section.clears && section.objects.empty();
    if (clears ? !first || object.serial != 0 : object.serial < least_serial) {
      throw Malformed("redo records are out of order");
    }
    if (!clears) least_serial = std::uint64_t{object.serial} + 1;
    note_adds(record, section);
    section.clears |= clears;
    section.erases |= clears || operation == Operation::erase;
    section.patches |= !section.clears && operation == Operation::patch;
    section.empties = clears || (section.empties && operation == Operation::erase);
    section.blind = section.clears && (clears || !section.empties);
    if (!clears || rest.empty()) section.objects.add(object.serial);
    if (operation == Operation::put || record.extends())
      section.growth += Page::footprint(object.bytes.size());
    section.needs_image |=
        !section.clears && (operation == Operation::patch ||
                            (object.kind == Kind::internal && object.serial != chunk_serial));
  }
  return section;
}

namespace {

// A page's objects while redo is applied. Bytes are copied only when they are patched.
class Draft {
 public:
  Draft(const Page& base, std::span<const Bytes> changes) {
    warm(base.encoded().bytes());
    for (const Bytes change : changes) warm(change, limits::page);
    objects_->add(base, 0, base.count());
    for (const Bytes change : changes) apply(change);
  }
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;

  [[nodiscard]] const Splice& objects() const { return *objects_; }

 private:
  void apply(Bytes change) {
    Splice& old = *std::exchange(objects_, objects_ == &one_ ? &other_ : &one_);
    for (Bytes records = change; !records.empty();) {
      const RedoRecord record = RedoRecord::take(records);
      if (record.operation == Operation::clear) old.clear();
      const std::optional<Object> before = objects_->take_until(record.object.serial, old);
      if (record.operation == Operation::put) objects_->add(record.object);
      if (record.operation == Operation::patch && before) objects_->add(patched(*before, record));
    }
    objects_->take_all(old);
  }

  Object patched(Object object, const RedoRecord& patch) {
    const auto size = patch.patched_size(object);
    if (!size) return object;
    std::vector<std::byte>& copy = patched_[object.serial];
    if (copy.data() != object.bytes.data()) copy.assign(object.bytes.begin(), object.bytes.end());
    copy.resize(*size);
    patch.patch(copy.data());
    return {object.serial, object.kind, copy};
  }

  Splice one_;
  Splice other_;
  Splice* objects_ = &one_;  // The other is empty between changes.
  std::map<Serial, std::vector<std::byte>> patched_;
};

// No page's growth has counted the list of its lost serials. Once that takes this many bytes, an
// erased object may still be called lost, until the page is mended.
constexpr std::size_t most_for_lost_serials = limits::mib;

void account_for(const RedoRecord& record, Bytes encoded, Remnant::Loss& loss) {
  const Serial serial = record.object.serial;
  const bool patches = record.operation == Operation::patch;
  if (record.operation == Operation::clear || (loss.one_object && !patches)) loss.serials.clear();
  if (!loss.serials.contains(serial)) return;

  const std::array erase{serial, describe(Operation::erase, {}, 0)};
  const Bytes kept = patches ? encoded : std::as_bytes(std::span(erase));
  if (loss.location != 0) loss.records.insert(loss.records.end(), kept.begin(), kept.end());
  if (!patches && loss.serials.ranges().size() * sizeof(ObjectSet::Range) < most_for_lost_serials) {
    loss.serials.remove({serial, serial});
  }
}

// Calls `each(record, its bytes)`.
template <class Each>
void for_each_record(Bytes records, Each each) {
  for (Bytes rest = records; !rest.empty();) {
    const RedoRecord record = RedoRecord::take(rest);
    const Bytes bytes = record.object.bytes;
    const auto size = static_cast<std::size_t>(bytes.data() + bytes.size() - records.data());
    each(record, records.first(size));
    records = records.subspan(size);
  }
}

Page apply_to_remnant(Remnant left, std::span<const Bytes> changes) {
  for (const Bytes change : changes) {
    for_each_record(change, [&](const RedoRecord& record, Bytes encoded) {
      account_for(record, encoded, left.loss);
    });
  }
  left.objects = apply_redo(left.objects, changes);
  return left.as_page();
}

}  // namespace

Redo Redo::parse(Buffer bytes) {
  std::vector<PageRedo> pages;
  pages.reserve(std::min<std::size_t>(bytes.size() / 1024, 16));
  Redo redo;
  for (Decoder decoder(bytes.bytes()); !decoder.done();) {
    const auto page = decoder.get<PageId>();
    PageRedo section = PageRedo::parse(page, decoder.take(decoder.get<std::uint32_t>()));
    if (!pages.empty() && section.page <= pages.back().page) {
      throw Malformed("redo pages are out of order");
    }
    if (names_what_it_empties(section)) {
      redo.needless_bytes_ +=
          section.records.size() - RedoRecord::header_size - runs_for_log(section).size();
    }
    pages.push_back(std::move(section));
  }
  redo.bytes_ = std::move(bytes);
  redo.pages_ = std::make_shared<std::vector<PageRedo>>(std::move(pages));
  return redo;
}

Redo Redo::for_log() const {
  if (needless_bytes_ == 0) return *this;
  RedoBuilder builder;
  builder.reserve(size_for_log());
  for (const PageRedo& page : pages()) {
    if (names_what_it_empties(page)) {
      builder.clear(page.page, runs_for_log(page).bytes());
    } else {
      builder.copy(page);
    }
  }
  return builder.finish();
}

void RedoBuilder::copy(const PageRedo& page) { add(object_id(page.page, 0), {}, page.records); }

void RedoBuilder::put(ObjectId id, Kind kind, Bytes bytes) {
  add(id, std::array{serial_of(id), describe(Operation::put, kind, bytes.size())}, bytes);
}

void RedoBuilder::patch(ObjectId id, std::uint32_t offset, Bytes bytes, bool extends) {
  const std::uint32_t header =
      describe(Operation::patch, extends ? RedoRecord::extending : Kind{}, bytes.size());
  add(id, std::array{serial_of(id), header, offset}, bytes);
}

void RedoBuilder::add_to(ObjectId id, Bytes adds) {
  add(id,
      std::array{serial_of(id), describe(Operation::patch, RedoRecord::adding, adds.size()), 0U},
      adds);
}

void RedoBuilder::erase(ObjectId id) {
  add(id, std::array{serial_of(id), describe(Operation::erase, {}, 0)}, {});
}

void RedoBuilder::clear(PageId page, Bytes erased) {
  add(object_id(page, 0), std::array{Serial{0}, describe(Operation::clear, {}, erased.size())},
      erased);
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

ObjectSet replaced_by(const PageRedo& redo) {
  if (!redo.patches) return redo.changed();
  ObjectSet serials;
  for (Bytes records = redo.records; !records.empty();) {
    const RedoRecord record = RedoRecord::take(records);
    if (record.operation != Operation::patch) serials.add(record.object.serial);
  }
  return serials;
}

void for_each_adds(const PageRedo& redo, const std::function<void(ObjectId, Adds)>& each) {
  if (!redo.adds) return;
  for (Bytes records = redo.records; !records.empty();) {
    const RedoRecord record = RedoRecord::take(records);
    if (record.adds()) each(object_id(redo.page, record.object.serial), Adds(record.object.bytes));
  }
}

ObjectSet added_to_by(const PageRedo& redo) {
  ObjectSet serials;
  for_each_adds(redo, [&](ObjectId id, Adds /*adds*/) { serials.add(serial_of(id)); });
  return serials;
}

Page apply_redo(const Page& base, std::span<const Bytes> changes) {
  if (changes.empty()) return base;
  if (auto left = Remnant::of(base)) return apply_to_remnant(std::move(*left), changes);
  return Draft(base, changes).objects().finish();
}

void apply_redo_to(Page& page, std::span<const Bytes> changes) {
  if (page.whole()) return Draft(page, changes).objects().finish_into(page);
  page = apply_redo(page, changes);
}

Bytes first_records(Bytes records, std::size_t size) {
  std::size_t end = 0;
  for (Bytes rest = records; !rest.empty() && end < size;) {
    const Bytes bytes = RedoRecord::take(rest).object.bytes;
    end = bytes.data() + bytes.size() - records.data();
  }
  return records.first(end);
}

Page mend(const Remnant& left, const Page& damaged) {
  std::vector<Bytes> changes;
  for_each_record(left.loss.records,
                  [&](const RedoRecord& /*record*/, Bytes encoded) { changes.push_back(encoded); });
  RedoBuilder puts;
  for (const Object& object : left.objects.objects()) {
    puts.put(object_id(0, object.serial), object.kind, object.bytes);
  }
  const Redo redo = puts.finish();
  for (const PageRedo& page : redo.pages()) changes.push_back(page.records);
  return apply_redo(damaged, changes);
}

}  // namespace strake

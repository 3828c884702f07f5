#include "engine/write_set.hpp"

#include <algorithm>
#include <ranges>

#include <fmt/format.h>
#include <strake/errors.hpp>

namespace strake::client {
namespace {

using Edit = WriteSet::Edit;
using Write = WriteSet::Write;
using Operation = Redo::Operation;

constexpr std::size_t record_overhead = 16;  // A record's header and, at worst, its page's.
constexpr std::size_t edit_overhead = 20;
constexpr std::size_t least_saving = 16;
constexpr std::size_t usual_writes_to_a_page = 24;
// Beyond these, an object's edits are settled. The first allows one for each word of a plain one.
constexpr std::size_t most_edits = 1024;
constexpr std::size_t most_edit_bytes = 2 * limits::stored_object;
const Write absent;

std::ptrdiff_t footprint(const std::optional<Object>& object) {
  return object ? static_cast<std::ptrdiff_t>(Page::footprint(object->bytes.size())) : 0;
}

std::ptrdiff_t charge_for(const Edit& edit) {
  const std::size_t size =
      edit.operation == Operation::add ? sizeof edit.amount : edit.bytes.size();
  return static_cast<std::ptrdiff_t>(edit_overhead + size);
}

std::ptrdiff_t charge_for(const Write& write) {
  const bool has_record = write.start != Write::Start::committed;
  auto charge = static_cast<std::ptrdiff_t>(has_record ? record_overhead + write.bytes.size() : 0);
  for (const Edit& edit : write.edits) charge += charge_for(edit);
  return charge;
}

template <class Writes>
auto place_of(Writes& writes, Serial serial) {
  if (writes.empty() || writes.back().serial < serial) return writes.end();
  return std::ranges::lower_bound(writes, serial, {}, &Write::serial);
}

// Sends only the stretch that differs, if that is shorter. Says whether it did.
bool encode_difference(RedoBuilder& redo, ObjectId id, Bytes now, Bytes before) {
  if (now.size() < before.size()) return false;
  const auto first = std::ranges::mismatch(now, before).in1;
  const auto offset = static_cast<std::uint32_t>(first - now.begin());
  const bool grows = now.size() > before.size();
  const auto end =
      grows
          ? now.end()
          : std::mismatch(now.rbegin(), std::reverse_iterator(first), before.rbegin()).first.base();
  const Bytes changed(first, end);
  if (changed.size() + least_saving > now.size()) return false;
  grows ? redo.extend(id, offset, changed) : redo.patch(id, offset, changed);
  return true;
}

void encode_write(RedoBuilder& redo, ObjectId id, const Write& write) {
  if (write.start == Write::Start::erased) return redo.erase(id);
  if (write.start == Write::Start::put) redo.put(id, write.kind, write.bytes.bytes());
  for (const auto& [operation, offset, bytes, amount] : write.edits) {
    if (operation == Operation::patch) redo.patch(id, offset, bytes.bytes());
    if (operation == Operation::extend) redo.extend(id, offset, bytes.bytes());
    if (operation == Operation::add) redo.add(id, offset, amount);
  }
}

// A user's object is small, and written whole it can be read even if its page has rotted.
void encode_briefly(RedoBuilder& redo, ObjectId id, const Write& write,
                    const WriteSet::Locked& locked) {
  if (write.kind == Kind::internal && write.start == Write::Start::put && write.edits.empty()) {
    const std::optional<Object> before = locked(id);
    const bool comparable = before && before->kind == write.kind;
    if (comparable && encode_difference(redo, id, write.bytes.bytes(), before->bytes)) return;
  }
  encode_write(redo, id, write);
}

Page with_writes(const Page& base, std::span<const Write> writes) {
  RedoBuilder builder;
  for (const Write& write : writes) encode_write(builder, object_id(0, write.serial), write);
  const Redo redo = builder.finish();
  return apply_redo(base, {&redo.pages().front().records, 1});
}

}  // namespace

bool WriteSet::is_private(PageId page) const {
  const PageWrites* found = has_private_ ? find_in(pages_, page) : nullptr;
  return found != nullptr && found->is_private;
}

const Write* WriteSet::find(ObjectId id) const {
  const PageWrites* page = find_in(pages_, page_of(id));
  if (page == nullptr) return nullptr;
  const auto write = place_of(page->writes, serial_of(id));
  if (write != page->writes.end() && write->serial == serial_of(id)) return &*write;
  return page->is_private ? &absent : nullptr;
}

std::optional<Object> WriteSet::lend(const Write& write) {
  if (write.bytes.has_owner() && !std::exchange(write.lent, true)) lent_.push_back(write.bytes);
  return write.object();
}

// The arena frees nothing, so a transaction that rewrites or undoes a great deal stops using it.
Buffer WriteSet::copy_of(Bytes bytes) {
  if (bytes.size() > limits::page || arena_bytes_ > first_block + (2 * redo_bytes_)) {
    return Buffer::copy(bytes);
  }
  const std::size_t size = std::max<std::size_t>(bytes.size(), 1);
  arena_bytes_ += size;
  auto* const copy = static_cast<std::byte*>(arena_.allocate(size, alignof(std::uint64_t)));
  copy_bytes(bytes, copy);
  return Buffer::borrow({copy, bytes.size()});
}

WriteSet::PageWrites& WriteSet::writes_to(PageId page) {
  if (PageWrites* found = find_in(pages_, page)) return *found;
  PageWrites added{std::pmr::vector<Write>(&arena_)};
  // Growing a list wastes less than a large transaction's spare room would.
  if (pages_.size() < 8) added.writes.reserve(usual_writes_to_a_page);
  return pages_.emplace(page, std::move(added)).first->second;
}

void WriteSet::begin_change(PageWrites& page, ObjectId id, std::ptrdiff_t charge) {
  if (charge > 0) check_room(charge);
  if (!baselines_.empty()) before_change(page_of(id), page.writes);
  Undo& undo = undo_.emplace_back();
  undo.id = id;
  undo.growth = page.growth;
  undo.redo_bytes = std::exchange(redo_bytes_, redo_bytes_ + charge);
}

bool WriteSet::set(ObjectId id, const std::optional<Object>& object,
                   const std::optional<Object>& committed) {
  PageWrites& page = writes_to(page_of(id));
  const auto place = place_of(page.writes, serial_of(id));
  const bool replaces = place != page.writes.end() && place->serial == serial_of(id);
  const bool first = !replaces || place->start == Write::Start::committed;
  const std::ptrdiff_t growth = footprint(object) - footprint(first ? committed : place->object());
  Buffer bytes = object ? copy_of(object->bytes) : Buffer();
  const auto charge = static_cast<std::ptrdiff_t>(record_overhead + bytes.size());
  Write& write = renew(page, place, id, charge);
  write.start = object ? Write::Start::put : Write::Start::erased;
  write.kind = object ? object->kind : Kind{};
  write.bytes = std::move(bytes);
  page.growth += growth;
  return first;
}

Write& WriteSet::renew(PageWrites& page, Place place, ObjectId id, std::ptrdiff_t charge) {
  const bool replaces = place != page.writes.end() && place->serial == serial_of(id);
  begin_change(page, id, charge - (replaces ? charge_for(*place) : 0));
  if (replaces) {
    undo_.back().earlier = std::exchange(*place, {});
  } else {
    place = page.writes.insert(place, Write{});
  }
  place->serial = serial_of(id);
  return *place;
}

void WriteSet::replace(ObjectId id, Write write) {
  PageWrites& page = writes_to(page_of(id));
  Write& place = renew(page, place_of(page.writes, serial_of(id)), id, charge_for(write));
  place = std::move(write);
}

void WriteSet::patch(ObjectId id, std::size_t size, std::uint32_t offset, Bytes bytes) {
  const Operation operation = offset + bytes.size() > size ? Operation::extend : Operation::patch;
  Edit edit{operation, offset, copy_of(bytes)};
  if (const Write* earlier = find(id); earlier == nullptr || earlier == &absent) {
    return replace(id,
                   {.serial = serial_of(id), .start = Write::Start::committed, .edits = {edit}});
  }
  PageWrites& page = writes_to(page_of(id));
  begin_change(page, id, charge_for(edit));
  undo_.back().patched = true;
  place_of(page.writes, serial_of(id))->edits.push_back(std::move(edit));
}

void WriteSet::add(ObjectId id, std::uint32_t offset, std::uint64_t amount) {
  const Write* earlier = find(id);
  Write write = earlier != nullptr ? *earlier : Write{serial_of(id), Write::Start::committed};
  // Adds to one number merge, but a carry makes the order of overlapping ones matter.
  const auto newest_first = std::views::reverse(write.edits);
  const auto overlapping = std::ranges::find_if(newest_first, [&](const Edit& edit) {
    return std::max(edit.offset, offset) - std::min(edit.offset, offset) < sizeof amount;
  });
  if (overlapping != newest_first.end() && overlapping->offset == offset) {
    overlapping->amount += amount;
  } else {
    write.edits.push_back({Operation::add, offset, {}, amount});
  }
  replace(id, std::move(write));
}

bool WriteSet::settle(ObjectId id, const std::optional<Object>& committed) {
  const Page before = committed ? Page::build({&*committed, 1}) : Page();
  const Page after = with_writes(before, {find(id), 1});
  return set(id, after.find(serial_of(id)), committed);
}

bool WriteSet::overgrown(ObjectId id) const {
  const Write* write = find(id);
  if (write == nullptr) return false;
  return write->edits.size() > most_edits ||
         charge_for(*write) - write->bytes.size() > most_edit_bytes;
}

void WriteSet::roll_back(std::size_t mark) {
  for (; undo_.size() > mark; undo_.pop_back()) {
    Undo& undo = undo_.back();
    auto& [writes, growth, is_private] = pages_.at(page_of(undo.id));
    before_change(page_of(undo.id), writes);
    const auto place = place_of(writes, serial_of(undo.id));
    if (undo.patched) {
      place->edits.pop_back();
    } else if (undo.earlier) {
      *place = std::move(*undo.earlier);
    } else {
      writes.erase(place);
    }
    growth = undo.growth;
    redo_bytes_ = undo.redo_bytes;
  }
}

std::ptrdiff_t WriteSet::growth(PageId page) const {
  const PageWrites* found = find_in(pages_, page);
  return found != nullptr ? found->growth : 0;
}

void WriteSet::check_room(std::size_t bytes) const {
  if (redo_bytes_ + bytes <= limits::transaction_redo) return;
  throw LimitExceeded(fmt::format("a transaction may write {} MiB; split it up",
                                  limits::transaction_redo / limits::mib));
}

std::shared_ptr<const WriteSet::Baseline> WriteSet::baseline() {
  std::erase_if(baselines_, std::mem_fn(&std::weak_ptr<Baseline>::expired));
  auto now = std::make_shared<Baseline>();
  baselines_.push_back(now);
  return now;
}

void WriteSet::before_change(PageId page, std::span<const Write> writes) {
  for (const auto& kept : baselines_) {
    if (const auto then = kept.lock()) then->try_emplace(page, writes.begin(), writes.end());
  }
}

Page WriteSet::overlay(PageId page, Page committed, const Baseline* then) const {
  std::span<const Write> writes;
  if (const auto* old = then != nullptr ? find_in(*then, page) : nullptr) {
    writes = *old;
  } else if (const PageWrites* now = find_in(pages_, page)) {
    writes = now->writes;
  }
  return writes.empty() ? std::move(committed) : with_writes(committed, writes);
}

SmallVector<PageId, 32> WriteSet::pages() const {
  SmallVector<PageId, 32> order;
  for (const auto& [page, changes] : pages_) order.push_back(page);
  std::ranges::sort(std::span(order.data(), order.size()));
  return order;
}

std::vector<Redo> WriteSet::redo(const Locked& locked) const {
  const auto order = pages();
  std::vector<Redo> parts;
  RedoBuilder builder;
  std::size_t left = redo_bytes_;
  for (const PageId page : order) {
    const PageWrites& changes = pages_.at(page);
    if (builder.size() >= limits::redo_part) {
      left -= builder.size();
      parts.push_back(builder.finish());
    }
    if (builder.size() == 0) {
      builder.reserve(std::min(left + edit_overhead, limits::redo_part + limits::page),
                      std::min(order.size(), 2 * limits::redo_part / limits::page));
    }
    for (const Write& write : changes.writes) {
      if (changes.is_private && write.start == Write::Start::erased) continue;
      encode_briefly(builder, object_id(page, write.serial), write, locked);
    }
  }
  parts.push_back(builder.finish());
  return parts;
}

}  // namespace strake::client

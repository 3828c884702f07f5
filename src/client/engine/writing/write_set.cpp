#include "engine/writing/write_set.hpp"

#include <algorithm>
#include <ranges>

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "base/check.hpp"
#include "model/limits.hpp"
#include "model/owner.hpp"

namespace strake::client {
namespace {

const WriteSet::Write absent;
// A transaction that writes more objects than this is likely to write many.
constexpr std::size_t few_writes = 4;

std::ptrdiff_t footprint(const std::optional<Object>& object) {
  return object ? static_cast<std::ptrdiff_t>(Page::footprint(object->bytes.size())) : 0;
}

std::size_t logged_size(const WriteSet::Write& write) {
  return WriteSet::record_overhead + (write.offset ? sizeof(*write.offset) : 0) +
         write.bytes.size();
}

}  // namespace

// The bytes of a chunk's versions, each of which begins with the one before. What is still in use,
// by a savepoint, a scan or the user, is never overwritten.
class WriteSet::Room : public std::enable_shared_from_this<Room> {
 public:
  explicit Room(std::size_t capacity) { bytes_.reserve(capacity); }

  // Whether the version of `size` bytes, which is in use, can grow to `wanted` in place.
  [[nodiscard]] bool can_grow(std::size_t size, std::size_t wanted) {
    while (versions_.back().users.expired()) versions_.pop_back();
    // Without savepoints, each version ends as the next is written.
    while (versions_.size() > 1 && versions_.end()[-2].users.expired()) {
      versions_.erase(versions_.end() - 2);
    }
    return versions_.back().size == size && bytes_.capacity() >= wanted;
  }

  // Adds a version, which begins with the longest that is in use.
  [[nodiscard]] Buffer add(Bytes whole) {
    const auto users = std::make_shared<std::shared_ptr<Room>>(shared_from_this());
    bytes_.resize(versions_.empty() ? 0 : versions_.back().size);
    const Bytes added = whole.subspan(bytes_.size());
    bytes_.insert(bytes_.end(), added.begin(), added.end());
    versions_.push_back({whole.size(), users});
    return {users, bytes_};
  }

 private:
  struct Version {
    std::size_t size = 0;
    std::weak_ptr<void> users;
  };

  std::vector<std::byte> bytes_;
  std::vector<Version> versions_;  // Shortest first.
};

auto WriteSet::writes_on(const PageWrites& page) const {
  return std::views::transform(
      page.entries, [this](const Entry& entry) -> const Write& { return writes_[entry.index]; });
}

bool WriteSet::covers(PageId page) const {
  const PageWrites* found = may_cover_ ? find_in(pages_, page) : nullptr;
  return found != nullptr && (found->is_private || found->cleared);
}

const WriteSet::Write* WriteSet::find(ObjectId id) const {
  if (const auto* then = reading_at_ ? replaced_.at(*reading_at_, id) : nullptr) {
    if (then->has_value()) return &**then;
    return covers(page_of(id)) ? &absent : nullptr;
  }
  const PageWrites* page = find_in(pages_, page_of(id));
  if (page == nullptr) return nullptr;
  const auto& entries = page->entries;
  // Objects are often written in order.
  if (!entries.empty() && serial_of(id) <= entries.back().serial) {
    const auto* entry = std::ranges::lower_bound(entries, serial_of(id), {}, &Entry::serial);
    if (entry->serial == serial_of(id)) return &writes_[entry->index];
  }
  return page->is_private || page->cleared ? &absent : nullptr;
}

WriteSet::Write WriteSet::whole(Serial serial, Kind kind, Bytes bytes) {
  // What is rewritten or rolled back stays in the arena, so that may hold only so much of it.
  constexpr std::size_t most_wasted = 64 * limits::kib;
  if (bytes.size() > WriteArena::largest || arena_.size() > redo_bytes_ + most_wasted) {
    return {serial, kind, Buffer::copy(bytes)};
  }
  return {.serial = serial,
          .kind = kind,
          .bytes = Buffer::borrow(arena_.copy(bytes)),
          .in_arena = true};
}

WriteSet::Write WriteSet::patched(ObjectId id, std::size_t old_size, Bytes now, std::size_t from,
                                  std::size_t to) const {
  Write write{.serial = serial_of(id), .kind = Kind::internal, .extends = to > old_size};
  const bool appends = from == old_size;
  if (const Write* earlier = find(id)) {
    const std::size_t begin = earlier->offset.value_or(0);
    const std::size_t end = begin + earlier->bytes.size();
    if (end == from && earlier->room && earlier->room->can_grow(end - begin, to - begin)) {
      write.room = earlier->room;
    }
    write.extends |= earlier->extends;
    from = std::min(from, begin);
    to = std::max(to, end);
  }
  const Bytes bytes = now.subspan(from, to - from);
  if (bytes.size() < now.size()) write.offset = static_cast<std::uint32_t>(from);
  if (!write.room) {
    write.room = std::make_shared<Room>(appends ? std::min(2 * bytes.size(), limits::stored_object)
                                                : bytes.size());
  }
  write.bytes = write.room->add(bytes);
  return write;
}

bool WriteSet::set(PageId page, Write write, const std::optional<Object>& committed) {
  const Write* earlier = find(object_id(page, write.serial));
  if (earlier == &absent) earlier = nullptr;
  const std::size_t total =
      redo_bytes_ + logged_size(write) - (earlier != nullptr ? logged_size(*earlier) : 0);
  if (page != owner_orders) check_limit(total);
  tell_baselines(object_id(page, write.serial), earlier);
  auto& [entries, growth, is_private, cleared, emptied] = pages_[page];
  undo_.push_back(
      {object_id(page, write.serial), growth, std::exchange(redo_bytes_, total), cleared, emptied});
  if (write.adds) {
    emptied = false;  // No add may follow a clear.
  } else {
    growth += footprint(write.object()) -
              footprint(earlier != nullptr && !earlier->adds ? earlier->object() : committed);
  }
  if (earlier != nullptr) {
    Write& replaced = writes_[earlier - writes_.data()];
    rewritten_.push_back(std::move(replaced));
    replaced = std::move(write);
    undo_.back().rewrote = true;
    return false;
  }
  if (writes_.size() == few_writes) writes_.reserve(16 * few_writes);
  const Entry entry{write.serial, static_cast<std::uint32_t>(writes_.size())};
  writes_.push_back(std::move(write));
  if (entries.empty() || entries.back().serial < entry.serial) {
    entries.push_back(entry);
    return true;
  }
  auto* const place = std::ranges::lower_bound(entries, entry.serial, {}, &Entry::serial);
  entries.replace(place, place, {&entry, 1});
  return true;
}

bool WriteSet::exempt(std::size_t bytes) {
  if (exempt_ + bytes > limits::upload_tails) return false;
  exempt_ += bytes;
  return true;
}

void WriteSet::lift_limit() { exempt_ = limits::upload_tails; }

void WriteSet::set_aside(std::size_t bytes) {
  check_limit(redo_bytes_ + bytes);
  set_aside_ += bytes;
}

std::size_t WriteSet::order_count() const {
  const PageWrites* orders = find_in(pages_, owner_orders);
  return orders != nullptr ? orders->entries.size() : 0;
}

void WriteSet::check_limit(std::size_t total) const {
  constexpr std::size_t order_size = record_overhead + sizeof(std::uint32_t) + Owner::stored_size;
  const std::size_t limit = limits::transaction_redo + exempt_;
  total += set_aside_;
  if (total <= limit || total <= limit + order_count() * order_size) return;
  throw LimitExceeded(fmt::format("a transaction may write {} MiB; split it up",
                                  limits::transaction_redo / limits::mib));
}

void WriteSet::note_emptied(PageId page) {
  PageWrites& changes = pages_.at(page);
  // With fewer, `record_overhead` would not cover the clear.
  changes.emptied = !changes.is_private && changes.entries.size() >= 2;
}

void WriteSet::tell_baselines(ObjectId id, const Write* replaced) {
  replaced_.note(id, [&] { return replaced != nullptr ? std::optional(*replaced) : std::nullopt; });
}

void WriteSet::roll_back(Mark mark) {
  exempt_ = mark.exempt;
  set_aside_ = mark.set_aside;
  for (; undo_.size() > mark.writes; undo_.pop_back()) {
    Undo& undo = undo_.back();
    auto& [entries, growth, is_private, cleared, emptied] = pages_.at(page_of(undo.id));
    auto* const entry = std::ranges::lower_bound(entries, serial_of(undo.id), {}, &Entry::serial);
    Write& write = writes_[entry->index];
    tell_baselines(undo.id, &write);
    if (undo.rewrote) {
      write = std::move(rewritten_.back());
      rewritten_.pop_back();
    } else {
      check(&write == &writes_.back(), "first writes are undone in reverse order");
      writes_.pop_back();
      entries.replace(entry, entry + 1, {});
    }
    growth = undo.growth;
    cleared = undo.cleared;
    emptied = undo.emptied;
    redo_bytes_ = undo.redo_bytes;
    if (entries.empty() && !is_private) pages_.erase(page_of(undo.id));
  }
}

std::ptrdiff_t WriteSet::growth(PageId page) const {
  const PageWrites* found = find_in(pages_, page);
  return found != nullptr ? found->growth : 0;
}

Page WriteSet::overlay(PageId page, Page committed) const {
  const PageWrites* found = find_in(pages_, page);
  const bool changed = reading_at_ && replaced_.changed_since(*reading_at_, page);
  if (found == nullptr && !changed) return committed;
  std::vector<const Write*> writes;
  if (found != nullptr) {
    for (const Write& write : writes_on(*found)) {
      if (!changed || replaced_.at(*reading_at_, object_id(page, write.serial)) == nullptr) {
        writes.push_back(&write);
      }
    }
  }
  if (changed) {
    replaced_.for_each_at(*reading_at_, page, [&](const std::optional<Write>& write) {
      if (write) writes.push_back(&*write);
    });
    std::ranges::sort(writes, {}, &Write::serial);
  }
  ObjectSet written;
  std::vector<Object> objects;
  RedoBuilder patches;
  for (const Write* write : writes) {
    if (write->adds) {
      patches.add_to(object_id(page, write->serial), write->bytes.bytes());
      continue;
    }
    if (write->offset) {
      patches.patch(object_id(page, write->serial), *write->offset, write->bytes.bytes(),
                    write->extends);
      continue;
    }
    written.add(write->serial);
    if (const auto object = write->object()) objects.push_back(*object);
  }
  if (patches.size() > 0) {
    const Redo redo = patches.finish();
    committed = apply_redo(committed, {&redo.pages().front().records, 1});
  }
  return written.empty() ? committed : committed.replace(written, Page::build(objects));
}

std::optional<ObjectId> WriteSet::missed_add(PageId page, const Page& committed) const {
  const PageWrites* found = find_in(pages_, page);
  if (found == nullptr) return std::nullopt;
  for (const Write& write : writes_on(*found)) {
    if (write.adds && !Adds(write.bytes.bytes()).fit(committed.find(write.serial))) {
      return object_id(page, write.serial);
    }
  }
  return std::nullopt;
}

std::vector<PageId> WriteSet::pages() const {
  std::vector<PageId> order;
  order.reserve(pages_.size());
  std::ranges::copy(std::views::keys(pages_), std::back_inserter(order));
  std::ranges::sort(order);
  return order;
}

void WriteSet::list_written(PageId page, std::vector<ObjectId>& ids) const {
  for (const Entry entry : pages_.at(page).entries) ids.push_back(object_id(page, entry.serial));
}

std::vector<Redo> WriteSet::redo() const {
  std::vector<Redo> parts;
  RedoBuilder builder;
  std::size_t left = redo_bytes_;
  for (const PageId page : pages()) {
    const PageWrites& changes = pages_.at(page);
    if (builder.size() >= limits::redo_part) {
      left -= builder.size();
      parts.push_back(builder.finish());
    }
    if (builder.size() == 0) builder.reserve(std::min(left, limits::redo_part + limits::page));
    if (changes.cleared || changes.emptied) builder.clear(page);
    for (const Write& write : writes_on(changes)) {
      const ObjectId id = object_id(page, write.serial);
      if (write.offset) {
        builder.patch(id, *write.offset, write.bytes.bytes(), write.extends);
      } else if (write.adds) {
        builder.add_to(id, write.bytes.bytes());
      } else if (write.kind) {
        builder.put(id, *write.kind, write.bytes.bytes());
      } else if (!changes.is_private && !changes.cleared) {
        builder.erase(id);
      }
    }
  }
  parts.push_back(builder.finish());
  return parts;
}

}  // namespace strake::client

#include "api/objects.hpp"

#include <fmt/core.h>
#include <strake/errors.hpp>

namespace strake::api {
namespace {

constexpr std::size_t crowded_page = 4 * limits::page;

std::uint64_t size_of(const Object& stored) {
  return stored.kind == Kind::plain ? stored.bytes.size() : Chunks::size_of(stored.bytes);
}

}  // namespace

Bytes Objects::assemble(ObjectId id, Bytes stub) {
  if (const auto known = current_.find(id); known != current_.end()) return known->second;
  Bytes bytes;
  if (const auto chunks = Chunks::listed_in(stub); chunks.size() == 1) {
    work_->cover(std::array{page_of(chunks.front())});
    if (const auto only = work_->find(chunks.front())) bytes = only->bytes;
  }
  if (bytes.size() != Chunks::size_of(stub)) {  // It has more chunks, or its one is patched.
    bytes = assembled_.emplace_back(Chunks(*work_, stub).read_all()).bytes();
  }
  return current_[id] = bytes;
}

std::vector<std::optional<Bytes>> Objects::read_many(std::span<const ObjectId> ids, bool required) {
  prefetch(ids);
  const client::WithChunks whole(work_->wishes());
  std::vector<std::optional<Bytes>> all;
  all.reserve(ids.size());
  for (const ObjectId id : ids) {
    const std::optional<Object> stored = required ? get(id) : find(id);
    all.push_back(stored ? std::optional(contents(id, *stored)) : std::nullopt);
  }
  for (std::size_t i = 0; i < ids.size(); ++i) {
    if (all[i]) work_->note_read(ids[i]);
  }
  return all;
}

std::uint64_t Objects::size(ObjectId id) const { return size_of(get(id)); }

std::size_t Objects::read_range(ObjectId id, std::uint64_t offset, std::span<std::byte> into) {
  const Object stored = get(id);
  const std::uint64_t size = size_of(stored);
  if (offset >= size) return 0;
  into = into.first(std::min<std::uint64_t>(into.size(), size - offset));
  if (stored.kind == Kind::plain) {
    copy_bytes(stored.bytes.subspan(offset, into.size()), into.data());
  } else {
    const auto last_end = std::exchange(range_end_, {id, offset + into.size()});
    Chunks(*work_, stored.bytes).read(offset, into, last_end == std::pair(id, offset));
  }
  return into.size();
}

void Objects::prefetch(std::span<const ObjectId> ids) const try {
  const client::WithChunks whole(work_->wishes());
  if (!work_->prefetch(ids)) return;
  std::vector<ObjectId> chunks;
  for (const ObjectId id : ids) {
    if (const auto hint = work_->peek(id); !hint || hint->kind != Kind::stub) continue;
    if (const auto stored = work_->find(id); stored && stored->kind == Kind::stub) {
      std::ranges::copy(Chunks::listed_in(stored->bytes), std::back_inserter(chunks));
    }
  }
  if (chunks.empty()) return;
  std::vector<PageId> pages(chunks.size());
  std::ranges::transform(chunks, pages.begin(), page_of);
  work_->cover(pages);
  work_->prefetch(chunks, limits::stored_object);
} catch (const Denied&) {
  return;  // Only the read of that object is denied. A transaction that has failed says so again.
}

void Objects::release() {
  current_.clear();
  assembled_.clear();
  work_->release();
}

std::size_t Objects::stored_size(std::uint64_t size) {
  return size <= largest_plain ? size : Chunks::stub_size(size);
}

bool Objects::fits(ObjectId id, const std::optional<Object>& old, std::size_t size) const {
  if (size > largest_plain) return false;
  const std::size_t before = old ? old->bytes.size() : 0;
  if (size <= before || size <= Chunks::stub_size(size)) return true;
  return work_->page_size(page_of(id)) + (size - before) <= crowded_page;
}

Chunks Objects::take_chunks(ObjectId id, const std::optional<Object>& old) {
  const bool large = old && old->kind == Kind::stub;
  if (large) current_.erase(id);
  Chunks chunks = large ? Chunks(*work_, old->bytes) : Chunks(*work_);
  chunks.add_under(id);
  return chunks;
}

void Objects::put(ObjectId id, const std::optional<Object>& old, Bytes bytes) {
  if (fits(id, old, bytes.size())) {
    if (old && old->kind == Kind::stub) take_chunks(id, old).erase();
    work_->put(id, Kind::plain, bytes);
    return;
  }
  Chunks chunks = take_chunks(id, old);
  chunks.assign(bytes);
  work_->put(id, Kind::stub, chunks.save().bytes());
}

void Objects::put(ObjectId id, const std::optional<Object>& old, Chunks chunks) {
  take_chunks(id, old).erase();
  work_->put(id, Kind::stub, chunks.save().bytes());
}

void Objects::patch(ObjectId id, const Object& old, std::uint64_t offset, Bytes bytes) {
  if (offset > size_of(old)) {
    throw Misuse(fmt::format("a patch at {} would leave a gap: the object has {} bytes", offset,
                             size_of(old)));
  }
  check_object_size(offset + bytes.size());
  if (old.kind == Kind::stub) {
    Chunks chunks = take_chunks(id, old);
    chunks.write(offset, bytes);
    work_->put(id, Kind::stub, chunks.save().bytes());
    return;
  }
  std::vector<std::byte> whole(std::max(old.bytes.size(), offset + bytes.size()));
  std::ranges::copy(old.bytes, whole.begin());
  std::ranges::copy(bytes, std::span(whole).subspan(offset).begin());
  put(id, old, whole);
}

void Objects::add(ObjectId id, std::uint64_t offset, std::uint64_t amount) {
  if (work_->add(id, offset, amount)) return;
  const bool only_adds = work_->has_at_most_added_to(id);
  const Object old = get_for_update(id);
  std::array<std::byte, Adds::integer_size> integer{};
  if (read_range(id, offset, integer) < integer.size()) {
    throw Misuse(fmt::format("an add at {} runs past the end of object {}, which has {} bytes",
                             offset, static_cast<std::uint64_t>(id), size_of(old)));
  }
  store(integer.data(), load<std::uint64_t>(integer.data()) + amount);
  patch(id, old, offset, integer);
  if (only_adds) work_->note_only_added(id);
}

void Objects::erase(ObjectId id, const Object& old) {
  current_.erase(id);
  if (old.kind == Kind::stub) Chunks::erase_readable(*work_, old.bytes);
  work_->erase(id);
}

}  // namespace strake::api

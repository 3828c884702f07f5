#include "api/chunks.hpp"

#include <strake/errors.hpp>

#include "base/check.hpp"
#include "base/codec.hpp"
#include "base/huge_pages.hpp"

namespace strake::api {
namespace {

constexpr std::size_t chunks_per_fetch = 64;

[[noreturn]] void damaged() {
  throw Corrupt("a large object is damaged, or is in a newer format than this library reads");
}

Stub parse(Bytes bytes) {
  auto stub = Stub::read(bytes);
  if (!stub) damaged();
  return std::move(*stub);
}

}  // namespace

Chunks::Chunks(client::Work& work, std::uint64_t size, std::vector<PageId> pages)
    : work_(&work), size_(size), pages_(std::move(pages)) {}

Chunks::Chunks(client::Work& work, Bytes stub) : work_(&work) {
  Stub parsed = parse(stub);
  revision_ = parsed.revision;
  size_ = parsed.size;
  if (Stub::is_direct(size_)) {
    pages_ = std::move(parsed.pages);
  } else {
    directory_ = std::move(parsed.pages);
    listed_ = unchanged_ = Stub::chunks_for(size_);
    pages_.resize(listed_);
    const auto list = std::as_writable_bytes(std::span(pages_));
    Chunks(work, list.size(), directory_).read(0, list);
  }
  if (Stub::has_repeats(pages_)) damaged();
}

std::uint64_t Chunks::size_of(Bytes stub) { return parse(stub).size; }

std::vector<ObjectId> Chunks::listed_in(Bytes stub) {
  std::vector<ObjectId> ids;
  if (const Stub parsed = parse(stub); Stub::is_direct(parsed.size)) {
    for (const PageId page : parsed.pages) ids.push_back(object_id(page, chunk_serial));
  }
  return ids;
}

std::vector<PageId> Chunks::directory_in(Bytes stub) {
  Stub parsed = parse(stub);
  return Stub::is_direct(parsed.size) ? std::vector<PageId>() : std::move(parsed.pages);
}

std::size_t Chunks::stub_size(std::uint64_t size) {
  return encoded_size(Stub{}) + (Stub::pages_for(size) * sizeof(PageId));
}

std::size_t Chunks::length(std::size_t index) const {
  const std::uint64_t begin = std::min<std::uint64_t>(index * chunk_size, size_);
  return std::min<std::uint64_t>(size_ - begin, chunk_size);
}

void Chunks::read(std::uint64_t offset, std::span<std::byte> into, bool continued) const {
  // Streaming a large object must not flush the cache.
  const bool bulk = size_ > work_->cache_capacity() / 2 && (continued || into.size() >= chunk_size);
  const std::size_t end = Stub::chunks_for(offset + into.size());
  while (!into.empty()) {
    std::size_t index = offset / chunk_size;
    const auto batch = std::span(pages_).subspan(index, std::min(end - index, chunks_per_fetch));
    work_->cover(batch);
    for (const Page& page : work_->read_pages(batch, bulk, limits::stored_object)) {
      const auto chunk = page.find(chunk_serial);
      if (!chunk || chunk->bytes.size() != length(index++)) damaged();
      const Bytes rest = chunk->bytes.subspan(offset % chunk_size);
      const std::size_t count = std::min(rest.size(), into.size());
      std::memcpy(into.data(), rest.data(), count);
      into = into.subspan(count);
      offset += count;
    }
  }
}

Buffer Chunks::read_all() const {
  return Buffer::build(size_, [this](std::byte* to) {
    prefer_huge_pages({to, size_});
    read(0, {to, size_});
  });
}

void Chunks::write(std::uint64_t offset, Bytes bytes) {
  check(offset <= size_, "a large object has no gaps");
  while (!bytes.empty()) {
    const std::size_t count = std::min(bytes.size(), chunk_size - (offset % chunk_size));
    write_chunk(offset / chunk_size, offset % chunk_size, bytes.first(count));
    bytes = bytes.subspan(count);
    offset += count;
    size_ = std::max(size_, offset);
  }
}

void Chunks::write_chunk(std::size_t index, std::size_t offset, Bytes bytes) {
  if (index == pages_.size()) {
    check(owner_.is_known(), "a new chunk has an owner");
    pages_.push_back(work_->fresh_page(owner_));
  }
  const ObjectId id = object_id(pages_[index], chunk_serial);
  const std::size_t old_size = length(index);
  if (offset == 0 && bytes.size() >= old_size) return work_->put(id, Kind::internal, bytes);
  std::vector<std::byte> merged(std::max(old_size, offset + bytes.size()));
  Chunks(*work_, old_size, {pages_[index]}).read(0, std::span(merged).first(old_size));
  copy_bytes(bytes, &merged[offset]);
  work_->patch(id, old_size, merged, offset, offset + bytes.size());
}

void Chunks::drop_from(std::size_t count) {
  for (; pages_.size() > count; pages_.pop_back()) {
    work_->erase(object_id(pages_.back(), chunk_serial));
  }
  unchanged_ = std::min(unchanged_, count);
}

void Chunks::assign(Bytes bytes) {
  drop_from(Stub::chunks_for(bytes.size()));
  size_ = 0;
  write(0, bytes);
}

void Chunks::erase() {
  assign({});
  std::ignore = save();
}

void Chunks::erase_readable(client::Work& work, Bytes stub) {
  std::ignore = parse(stub);
  try {
    Chunks(work, stub).erase();
  } catch (const Corrupt&) {
    return;
  }
}

Buffer Chunks::save() {
  const bool direct = Stub::is_direct(size_);
  const Bytes list = direct ? Bytes() : std::as_bytes(std::span(pages_));
  Chunks directory(*work_, listed_ * sizeof(PageId), std::move(directory_));
  if (owner_.is_known()) directory.owner_ = {Owner::Kind::list, owner_.object()};
  if (list.size() < directory.size()) {
    directory.assign(list);
  } else {
    const std::size_t kept = unchanged_ * sizeof(PageId);
    directory.write(kept, list.subspan(kept));
  }
  directory_ = std::move(directory.pages_);
  listed_ = unchanged_ = list.size() / sizeof(PageId);
  return encode(
      Stub{.revision = ++revision_, .size = size_, .pages = direct ? pages_ : directory_});
}

}  // namespace strake::api

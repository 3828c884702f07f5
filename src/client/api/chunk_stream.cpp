#include "api/chunk_stream.hpp"

#include <strake/errors.hpp>

#include "base/check.hpp"

namespace strake::api {

void ChunkStream::expect(PageId id, const Page& page, ObjectId after) {
  if (given_up_ || !page.whole() || !page.has_stubs()) return;
  for (const Object& object : page.objects()) {
    auto stub = Stub::direct(object);
    if (!stub || object_id(id, object.serial) <= after) continue;
    for (const PageId chunk : stub->pages) pages_.push({chunk, 1}, stub->size / stub->pages.size());
    expected_.push_back({object_id(id, object.serial), std::move(*stub)});
  }
}

std::optional<Buffer> ChunkStream::take(ObjectId id, const Object& stub) {
  try {
    return take_in_step(id, stub);
  } catch (const Corrupt&) {
    give_up();
    return std::nullopt;
  } catch (...) {
    give_up();
    throw;
  }
}

void ChunkStream::give_up() noexcept {
  given_up_ = true;
  expected_.clear();
}

std::optional<Buffer> ChunkStream::take_in_step(ObjectId id, const Object& stub) {
  for (; !expected_.empty() && expected_.front().id < id; expected_.pop_front()) {
    std::ignore = assemble();
  }
  if (expected_.empty() || expected_.front().id != id) return std::nullopt;
  if (Stub::direct(stub) != expected_.front().stub) return std::nullopt;
  auto bytes = assemble();
  expected_.pop_front();
  return bytes;
}

std::optional<Buffer> ChunkStream::assemble() {
  const Stub& stub = expected_.front().stub;
  bool sound = true;
  Buffer bytes = Buffer::build(stub.size, [&](std::byte* to) {
    for (std::size_t offset = 0; offset < stub.size; offset += Stub::chunk_size) {
      const auto chunk = next_page(stub.pages.at(offset / Stub::chunk_size)).find(chunk_serial);
      sound &= chunk && chunk->bytes.size() == std::min(stub.size - offset, Stub::chunk_size);
      if (sound) copy_bytes(chunk->bytes, to + offset);
    }
  });
  return sound ? std::optional(std::move(bytes)) : std::nullopt;
}

const Page& ChunkStream::next_page(PageId id) {
  if (next_ == arrived_.size()) {
    arrived_ = pages_.next();
    next_ = 0;
  }
  check(next_ < arrived_.size() && arrived_[next_].page == id,
        "chunks come as their stubs list them");
  return arrived_[next_++].content;
}

}  // namespace strake::api

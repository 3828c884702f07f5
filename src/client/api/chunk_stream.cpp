#include "api/chunk_stream.hpp"

#include <strake/errors.hpp>

namespace strake::api {

void ChunkStream::expect(PageId id, const Page& page, ObjectId after) {
  if (damaged_ || !page.whole() || !page.has_stubs()) return;
  for (const Object& object : page.objects()) {
    auto stub = Stub::direct(object);
    if (!stub || object_id(id, object.serial) <= after) continue;
    for (const PageId chunk : stub->pages) pages_.push({chunk, 1}, stub->size / stub->pages.size());
    expected_.push_back({object_id(id, object.serial), std::move(*stub)});
  }
}

std::optional<Buffer> ChunkStream::take(ObjectId id, const Object& stub) try {
  for (; !expected_.empty() && expected_.front().id < id; expected_.pop_front()) {
    std::ignore = assemble();
  }
  if (expected_.empty() || expected_.front().id != id) return std::nullopt;
  if (Stub::direct(stub) != expected_.front().stub) return std::nullopt;
  auto bytes = assemble();
  expected_.pop_front();
  return bytes;
} catch (const Corrupt&) {
  damaged_ = true;
  expected_.clear();
  return std::nullopt;
}

std::optional<Buffer> ChunkStream::assemble() {
  const Stub& stub = expected_.front().stub;
  bool sound = true;
  Buffer bytes = Buffer::build(stub.size, [&](std::byte* to) {
    for (std::size_t offset = 0; offset < stub.size; offset += Stub::chunk_size) {
      const auto chunk = next_page().find(chunk_serial);
      sound &= chunk && chunk->bytes.size() == std::min(stub.size - offset, Stub::chunk_size);
      if (sound) copy_bytes(chunk->bytes, to + offset);
    }
  });
  return sound ? std::optional(std::move(bytes)) : std::nullopt;
}

const Page& ChunkStream::next_page() {
  if (next_ == arrived_.size()) {
    arrived_ = pages_.next();
    next_ = 0;
  }
  return arrived_.at(next_++).content;
}

}  // namespace strake::api

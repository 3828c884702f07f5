#pragma once
#include "engine/writing/work.hpp"
#include "model/stub.hpp"

namespace strake::api {

// Bytes that are kept in chunks, each alone on a page of chunk_file, and the stub that stands for
// them. docs/internals/objects.md has the format.
//
// 1. Every chunk but the last is full, so an offset tells which one to read.
// 2. Whoever changes a chunk changes the stub too, so a lock or claim on the stub covers them all.
//    An update has locked the stub before it reads a chunk, and so it locks none of those.
class Chunks {
 public:
  static constexpr std::size_t chunk_size = Stub::chunk_size;

  explicit Chunks(client::Work& work) : work_(&work) {}  // No bytes.
  Chunks(client::Work& work, Bytes stub);                // Throws Corrupt, as does every member.

  // What a stub tells without any page being read.
  [[nodiscard]] static std::uint64_t size_of(Bytes stub);
  // The chunks, or none if the stub does not list them itself.
  [[nodiscard]] static std::vector<ObjectId> listed_in(Bytes stub);
  // The chunks that hold the list, or none if the stub does.
  [[nodiscard]] static std::vector<PageId> directory_in(Bytes stub);
  [[nodiscard]] static std::size_t stub_size(std::uint64_t size);

  [[nodiscard]] std::uint64_t size() const { return size_; }
  [[nodiscard]] std::span<const PageId> pages() const { return pages_; }
  [[nodiscard]] std::span<const PageId> directory() const { return directory_; }
  // The range must lie within size(). The transaction keeps none of the pages.
  // `continued` says that it begins where the last one ended.
  void read(std::uint64_t offset, std::span<std::byte> into, bool continued = false) const;
  [[nodiscard]] Buffer read_all() const;

  // Call before a change: the stub, or the upload's record, owns any new chunks.
  void add_under(ObjectId id) { owner_ = {Owner::Kind::chunk, id}; }
  // `offset` is at most size().
  void write(std::uint64_t offset, Bytes bytes);
  // Reuses the pages.
  void assign(Bytes bytes);
  void erase();
  // Erases a stub's chunks, unless the list of them is damaged.
  static void erase_readable(client::Work& work, Bytes stub);
  // Finishes a change. The caller stores the stub that it returns.
  [[nodiscard]] Buffer save();

 private:
  Chunks(client::Work& work, std::uint64_t size, std::vector<PageId> pages);
  [[nodiscard]] std::size_t length(std::size_t index) const;
  void write_chunk(std::size_t index, std::size_t offset, Bytes bytes);
  void drop_from(std::size_t count);

  client::Work* work_;
  Owner owner_;
  std::uint32_t revision_ = 0;
  std::uint64_t size_ = 0;
  std::vector<PageId> pages_;
  std::vector<PageId> directory_;  // The chunks that hold `pages_`, if the stub does not.
  std::size_t listed_ = 0;         // How many pages the directory lists.
  std::size_t unchanged_ = 0;      // How many of those are still the first of `pages_`.
};

}  // namespace strake::api

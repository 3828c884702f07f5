#pragma once
#include <boost/unordered/unordered_flat_map.hpp>

#include "api/arguments.hpp"
#include "api/chunks.hpp"

namespace strake::api {

// Users' objects, of any size, within one transaction. A small one is stored as it is. Any other
// is a stub, so that pages stay small however their objects grow.
class Objects {
 public:
  static constexpr std::size_t largest_plain = limits::page / 4;

  explicit Objects(client::Work& work) : work_(&work) {}

  // What a page stores for a user's object. Internal objects are hidden.
  [[nodiscard]] std::optional<Object> find(ObjectId id) const {
    const auto object = work_->find(id);
    return visible(object) ? object : std::nullopt;
  }
  // These throw NotFound.
  [[nodiscard]] Object get(ObjectId id) const { return present(id, work_->find(id)); }
  [[nodiscard]] Object get_for_update(ObjectId id) const {
    return present(id, work_->find_for_update(id));
  }

  // The user's bytes, for the program. They last until release().
  [[nodiscard]] Bytes bytes(ObjectId id, const Object& stored) {
    const Bytes all = contents(id, stored);
    work_->note_read(id);
    return all;
  }
  // Likewise of several. If it throws, as for a `required` one that is missing, none counts as
  // read.
  [[nodiscard]] std::vector<std::optional<Bytes>> read_many(std::span<const ObjectId> ids,
                                                            bool required);
  [[nodiscard]] std::uint64_t size(ObjectId id) const;
  [[nodiscard]] std::size_t read_range(ObjectId id, std::uint64_t offset,
                                       std::span<std::byte> into);
  void prefetch(std::span<const ObjectId> ids) const;
  void release();
  // To be called when writes have been undone.
  void outdate_all() { current_.clear(); }

  // How much of its page a new object of `size` bytes takes.
  [[nodiscard]] static std::size_t stored_size(std::uint64_t size);
  // In each of these, `old` is what is stored now, if anything.
  void put(ObjectId id, const std::optional<Object>& old, Bytes bytes);
  void put(ObjectId id, const std::optional<Object>& old, Chunks chunks);
  void patch(ObjectId id, const Object& old, std::uint64_t offset, Bytes bytes);
  void add(ObjectId id, std::uint64_t offset, std::uint64_t amount);
  void erase(ObjectId id, const Object& old);

 private:
  [[nodiscard]] Bytes contents(ObjectId id, const Object& stored) {
    return stored.kind == Kind::plain ? stored.bytes : assemble(id, stored.bytes);
  }
  static bool visible(const std::optional<Object>& object) {
    return object && object->kind != Kind::internal;
  }
  static Object present(ObjectId id, const std::optional<Object>& object) {
    if (!object || !visible(object)) no_such_object(id);
    return *object;
  }
  [[nodiscard]] Bytes assemble(ObjectId id, Bytes stub);
  [[nodiscard]] bool fits(ObjectId id, const std::optional<Object>& old, std::size_t size) const;
  // The old object's chunks, if it has any, for a change.
  [[nodiscard]] Chunks take_chunks(ObjectId id, const std::optional<Object>& old);

  client::Work* work_;
  std::pair<ObjectId, std::uint64_t> range_end_;  // Of the last read_range().
  std::vector<Buffer> assembled_;
  boost::unordered_flat_map<ObjectId, Bytes> current_;  // Those that no write has outdated.
};

}  // namespace strake::api

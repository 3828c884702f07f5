#include "core/rights/large_object_check.hpp"

#include <algorithm>

#include "core/rights/commit_redo.hpp"
#include "model/redo_record.hpp"
#include "model/stub.hpp"

namespace strake::core {
namespace {

class LargeObjectCheck {
 public:
  LargeObjectCheck(std::span<const Redo> parts, const storage::PageOwners& owners)
      : owners_(owners), commit_(parts.first(parts.size() - 1), parts.back(), owners) {}

  [[nodiscard]] bool passes() const {
    return std::ranges::all_of(commit_.orders(), [&](auto order) { return is_sound(order); }) &&
           !commit_.first_objection([&](const PageRedo& redo) {
             return is_sound(redo) ? std::nullopt : std::optional(redo.page);
           });
  }

 private:
  using Operation = RedoRecord::Operation;
  using enum Owner::Kind;

  // Whether `is_allowed` holds for each record that puts or patches.
  template <class Judge>
  [[nodiscard]] static bool all_writes(const PageRedo& redo, Judge is_allowed) {
    for (Bytes rest = redo.records; !rest.empty();) {
      const RedoRecord record = RedoRecord::take(rest);
      const bool writes =
          record.operation == Operation::put || record.operation == Operation::patch;
      if (writes && !is_allowed(record)) return false;
    }
    return true;
  }

  [[nodiscard]] static bool puts(const RedoRecord& record, Kind kind) {
    return record.operation == Operation::put && record.object.kind == kind;
  }

  [[nodiscard]] bool is_sound(OwnerOrder order) const {
    return order.owner.kind() != published || (owners_.owner_of(order.page).kind() == upload &&
                                               changes(object_id(order.page, record_serial)));
  }

  [[nodiscard]] bool is_sound(const PageRedo& redo) const {
    const FileId file = owners_.file_of(redo.page).value();
    if (file == tree_file) return true;
    if (file != chunk_file) return is_sound_for_objects(redo);
    const Owner owner = commit_.owner_of(redo.page);
    if (owner.is_chunk_or_list()) return is_sound_for_chunk(redo, owner);
    if (owner.kind() == published && owners_.owner_of(redo.page).kind() != upload) return false;
    return all_writes(redo, [&](const RedoRecord& record) {
      return owner.kind() == upload && record.object.serial == record_serial &&
             puts(record, Kind::internal) && is_sound_stub(redo.page, record.object);
    });
  }

  // An add changes only a plain object.
  [[nodiscard]] bool is_sound_for_objects(const PageRedo& redo) const {
    return all_writes(redo, [&](const RedoRecord& record) {
      return puts(record, Kind::plain) || record.adds() ||
             (puts(record, Kind::stub) && is_sound_stub(redo.page, record.object));
    });
  }

  [[nodiscard]] bool is_sound_for_chunk(const PageRedo& redo, Owner owner) const {
    const ObjectId home = home_of(owner);
    return changes(home) && all_writes(redo, [&](const RedoRecord& record) {
             const bool patches = record.operation == Operation::patch && !record.adds();
             return record.object.serial == chunk_serial &&
                    (patches || puts(record, Kind::internal)) &&
                    (owner.kind() == chunk || lists_only_chunks_of(home, record));
           });
  }

  [[nodiscard]] bool is_sound_stub(PageId page, const Object& object) const {
    const std::optional<Stub> stub = Stub::read(object.bytes);
    return stub && std::ranges::all_of(stub->pages, [&](PageId listed) {
             return belongs(listed, Stub::is_direct(stub->size) ? chunk : list,
                            object_id(page, object.serial));
           });
  }

  [[nodiscard]] bool lists_only_chunks_of(ObjectId home, const RedoRecord& record) const {
    Bytes rest = record.object.bytes;
    if (record.offset % sizeof(PageId) != 0 || rest.size() % sizeof(PageId) != 0) return false;
    for (; !rest.empty(); rest = rest.subspan(sizeof(PageId))) {
      if (!belongs(load<PageId>(rest.data()), chunk, home)) return false;
    }
    return true;
  }

  [[nodiscard]] bool belongs(PageId page, Owner::Kind kind, ObjectId home) const {
    const Owner owner = commit_.owner_of(page);
    return owner.kind() == kind && home_of(owner) == home;
  }

  // The stub or record that a chunk or a list will belong to after the commit.
  [[nodiscard]] ObjectId home_of(Owner owner) const {
    const Owner of_record = commit_.owner_of(page_of(owner.object()));
    return of_record.kind() == published ? of_record.object() : owner.object();
  }

  [[nodiscard]] bool changes(ObjectId id) const {
    const PageRedo* redo = commit_.find(page_of(id));
    return redo != nullptr && (redo->clears || redo->objects.contains(serial_of(id)));
  }

  const storage::PageOwners& owners_;
  CommitRedo commit_;
};

}  // namespace

std::optional<protocol::Failure> denial_of_large_objects(const Rights& rights,
                                                         std::span<const Redo> parts) {
  if (LargeObjectCheck(parts, rights.owners()).passes()) return std::nullopt;
  return rights.denial("forge a large object or an upload");
}

}  // namespace strake::core

#pragma once
#include <functional>
#include <memory>
#include <memory_resource>
#include <optional>
#include <vector>

#include "base/containers.hpp"
#include "model/limits.hpp"
#include "model/redo.hpp"

namespace strake::client {

// A transaction's changes, kept as the redo records that they will become. Their bytes and its own
// lists come from one arena, so that an ordinary transaction allocates once for all of them.
class WriteSet {
 public:
  // A patch, an extension or an add.
  struct Edit {
    Redo::Operation operation{};
    std::uint32_t offset = 0;
    Buffer bytes;
    std::uint64_t amount = 0;
  };

  // All that has been done to one object: what it starts from, and then the edits.
  struct Write {
    enum class Start : std::uint8_t { committed, put, erased };

    Serial serial = 0;
    Start start = Start::erased;
    Kind kind = Kind::plain;
    mutable bool lent = false;  // To the user, so the bytes must outlive a rewrite.
    Buffer bytes;
    std::vector<Edit> edits;

    // Before the edits.
    [[nodiscard]] std::optional<Object> object() const {
      return start == Start::put ? std::optional(Object{serial, kind, bytes.bytes()})
                                 : std::nullopt;
    }
  };

  // The writes as they were at some moment, for each page that has changed since.
  using Baseline = HashMap<PageId, std::vector<Write>>;
  using Locked = std::function<std::optional<Object>(ObjectId)>;

  // An empty page that only this transaction knows of. What it has not put there counts as erased.
  void add_private(PageId page) { writes_to(page).is_private = has_private_ = true; }
  [[nodiscard]] bool is_private(PageId page) const;
  [[nodiscard]] bool has_private() const { return has_private_; }

  [[nodiscard]] const Write* find(ObjectId id) const;
  // The object of a write that has no edits. Its bytes last as long as the WriteSet.
  [[nodiscard]] std::optional<Object> lend(const Write& write);

  // These throw LimitExceeded, changing nothing.
  //
  // Puts a copy of `object`, or erases. `committed` is the object that it replaces, if known. Says
  // whether nothing had been put or erased there before.
  bool set(ObjectId id, const std::optional<Object>& object,
           const std::optional<Object>& committed);
  // Overwrites part of an object of `size` bytes, and lengthens it if need be.
  void patch(ObjectId id, std::size_t size, std::uint32_t offset, Bytes bytes);
  // To an object that has not been put or erased.
  void add(ObjectId id, std::uint32_t offset, std::uint64_t amount);
  // Replaces a write that has edits with their outcome. `committed` is locked, if the write starts
  // from it. Says the same as set().
  bool settle(ObjectId id, const std::optional<Object>& committed);
  // Whether the object's edits have come to cost more than writing it whole could.
  [[nodiscard]] bool overgrown(ObjectId id) const;

  // roll_back() undoes the writes made since a mark, unless forget_marks() has come between.
  [[nodiscard]] std::size_t mark() const { return undo_.size(); }
  void roll_back(std::size_t mark);
  void forget_marks() { undo_.clear(); }

  [[nodiscard]] bool empty() const { return pages_.empty(); }
  // Those that it has changed, in ascending order.
  [[nodiscard]] SmallVector<PageId, 32> pages() const;
  // What the puts and erases add to the page's size.
  [[nodiscard]] std::ptrdiff_t growth(PageId page) const;
  // Throws LimitExceeded unless it could take this much more redo.
  void check_room(std::size_t bytes) const;
  // The present moment, remembered for as long as the result is kept.
  [[nodiscard]] std::shared_ptr<const Baseline> baseline();
  // The page with the writes, as they are or as they were.
  [[nodiscard]] Page overlay(PageId page, Page committed, const Baseline* then = nullptr) const;
  // At least one part. An object that `locked(id)` gives is patched, if that is shorter.
  [[nodiscard]] std::vector<Redo> redo(const Locked& locked) const;

 private:
  static constexpr std::size_t first_block = 48 * limits::kib;

  struct PageWrites {
    std::pmr::vector<Write> writes;  // By serial.
    std::ptrdiff_t growth = 0;
    bool is_private = false;
  };

  using Place = std::pmr::vector<Write>::iterator;

  // How things stood before a change.
  struct Undo {
    ObjectId id{};
    std::ptrdiff_t growth = 0;
    std::size_t redo_bytes = 0;
    std::optional<Write> earlier;  // What it replaced.
    bool patched = false;          // Or else it only put one more edit on the end.
  };

  [[nodiscard]] PageWrites& writes_to(PageId page);
  // Charges for a change, and starts the note of how to undo it.
  void begin_change(PageWrites& page, ObjectId id, std::ptrdiff_t charge);
  // Gives the object a blank write, at its place in the list, that will cost `charge`.
  [[nodiscard]] Write& renew(PageWrites& page, Place place, ObjectId id, std::ptrdiff_t charge);
  void replace(ObjectId id, Write write);
  [[nodiscard]] Buffer copy_of(Bytes bytes);
  void before_change(PageId page, std::span<const Write> writes);

  std::pmr::monotonic_buffer_resource arena_{first_block, std::pmr::new_delete_resource()};
  std::size_t arena_bytes_ = 0;  // That copy_of() has taken.
  // A page's entry stays until the end, since the arena would not take back its list.
  HashMap<PageId, PageWrites> pages_;
  std::pmr::vector<Undo> undo_{&arena_};
  std::vector<std::weak_ptr<Baseline>> baselines_;
  std::vector<Buffer> lent_;
  std::size_t redo_bytes_ = 0;  // At most.
  bool has_private_ = false;
};

}  // namespace strake::client

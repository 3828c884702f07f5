#pragma once
#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/containers.hpp"
#include "model/redo.hpp"

namespace strake::core {

enum class Mode : std::uint8_t { is, ix, s, six, x, ic, sic, c };

// How much of a granule a lock covers.
struct Scope {
  bool intends = false;  // Parts of it, which have locks of their own.
  ObjectSet objects;     // All of it or, in a page, just these objects.

  [[nodiscard]] bool empty() const { return !intends && objects.empty(); }
  bool operator==(const Scope&) const = default;
};

// A two-version lock. A page's lock names its objects, so it holds their locks too.
//
// Writing excludes other writers. It excludes readers only once it is certified. That gives:
//
//        IS  IX  S   SIX X   IC  SIC C
//   IS   y   y   y   y   y   y   y   -
//   IX   y   y   y   y   -   y   y   -
//   S    y   y   y   y   y   -   -   -
//   SIX  y   y   y   y   -   -   -   -
//   X    y   -   y   -   -   -   -   -
//   IC   y   y   -   -   -   y   -   -
//   SIC  y   y   -   -   -   -   -   -
//   C    -   -   -   -   -   -   -   -
struct Lock {
  Scope read;
  Scope write;
  bool certified = false;
  bool bars_readers = false;  // New ones, though it is not yet certified.
  // The written objects that it only adds to, and so shares with other adders. Null if none.
  std::shared_ptr<const ObjectSet> only_adds{};

  [[nodiscard]] static Lock of(Mode mode);
  [[nodiscard]] static Lock reading(ObjectSet objects) {
    return {.read = {false, std::move(objects)}};
  }
  [[nodiscard]] static Lock writing(ObjectSet objects) {
    return {.write = {false, std::move(objects)}};
  }

  // The lock that the granules above this one need.
  [[nodiscard]] Lock intention() const { return {{!read.empty()}, {!write.empty()}}; }
  [[nodiscard]] bool only_intends() const { return read.objects.empty() && write.objects.empty(); }
  [[nodiscard]] bool covers(const Lock& other) const;
  void add(const Lock& other);
  // Of neighbouring objects. One that is both read and written counts once.
  [[nodiscard]] std::size_t runs() const {
    return std::max(read.objects.ranges().size(), write.objects.ranges().size());
  }
  // About what it takes to hold it, or to wait for it.
  [[nodiscard]] std::size_t weight() const { return weight_of(runs()); }
  [[nodiscard]] static std::size_t weight_of(std::size_t runs) { return 288 + 32 * runs; }
  // Its runs() once `other` has been added. It takes time only by the size of `other`.
  [[nodiscard]] std::size_t runs_with(const Lock& other) const;
  bool operator==(const Lock&) const = default;
};

// Copying or merging so many runs counts as one of `steps_taken`.
inline constexpr std::size_t runs_per_step = 32;

// A lock that is wanted on a page. It only points at its objects, so it costs nothing to make.
struct Wish {
  PageId page = 0;
  bool first = false;  // Once it is granted: it was the locker's first lock there.
  const ObjectSet* read = nullptr;
  const ObjectSet* write = nullptr;
  const PageRedo* adds = nullptr;  // The redo that it is for, if that adds to any object.

  [[nodiscard]] static Wish to_commit(const PageRedo& redo);
  [[nodiscard]] Lock lock() const;
  // No fewer than those of its lock.
  [[nodiscard]] std::size_t runs() const {
    return (read != nullptr ? read->ranges().size() : 0) +
           (write != nullptr ? write->ranges().size() : 0);
  }
};

struct Wishes {
  SmallVector<Wish, 64> all;
  std::size_t granted = 0;  // So many at the front.
};

// If `one` cannot be granted beside `other`, a serial that they contend for.
[[nodiscard]] std::optional<Serial> conflict(const Lock& one, const Lock& other);

}  // namespace strake::core

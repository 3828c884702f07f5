#pragma once
#include <chrono>
#include <compare>
#include <vector>

#include <strake/trail.hpp>

#include "model/address.hpp"

// The trail's entries, as the server tells them. The log, the trail's files and backups store these
// structs, so a change to one changes those formats.
namespace strake::trail {

using WallTime = std::chrono::system_clock::time_point;

// A position within one history. A step is the revision of a record of the accounts.
struct Mark {
  CommitNumber commit = 0;
  std::uint64_t step = 0;

  [[nodiscard]] static Mark of(const TrailPosition& position) {
    return {position.commit, position.step};
  }
  [[nodiscard]] TrailPosition in(std::uint64_t history) const { return {history, commit, step}; }
  auto operator<=>(const Mark&) const = default;
};

// What a commit's redo does not show.
struct Note {
  static constexpr bool compact = true;
  std::string account;
  std::string label;
  std::string event;
  std::vector<FileId> dropped_files;
};

// One thing that a commit changed.
struct Item {
  static constexpr bool compact = true;
  enum class Kind : std::uint8_t {
    objects,       // The serials from `first` to `last` of a user's page.
    emptied,       // All that a user's page held. `first` is its file. See is_itemized().
    tree,          // `page` is the root, or zero if the changed page has no owner.
    dropped_tree,  // `page` is the root.
  };

  Kind kind = Kind::objects;
  PageId page = 0;
  Serial first = 0;
  Serial last = 0;

  [[nodiscard]] bool is_of_objects() const { return kind <= Kind::emptied; }
  // Whether the page's other items, which follow, are what it held. Before format 7 none was known.
  [[nodiscard]] bool is_itemized() const { return kind == Kind::emptied && last != first; }
  [[nodiscard]] bool covers(ObjectId id) const {
    const bool named = first <= serial_of(id) && serial_of(id) <= last;
    return page == page_of(id) &&
           (kind == Kind::objects ? named : is_of_objects() && !is_itemized());
  }
  bool operator==(const Item&) const = default;
};

struct Entry {
  static constexpr bool compact = true;
  TrailPosition position;
  WallTime time;
  Note note;
  std::vector<Item> items;
};

// What one request has found. It may have stopped early, even with no entry.
struct Listing {
  TrailPosition from;  // Where it began.
  std::vector<Entry> entries;
  TrailPosition next;
  bool more = false;
  TrailPosition begins;  // These two are the trail's ends.
  TrailPosition newest;
};

}  // namespace strake::trail

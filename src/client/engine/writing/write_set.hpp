#pragma once
#include <optional>
#include <vector>

#include "base/containers.hpp"
#include "base/flat_vector.hpp"
#include "engine/writing/replacements.hpp"
#include "engine/writing/write_arena.hpp"
#include "model/redo.hpp"

namespace strake::client {

class Baseline;

// A transaction's private versions of the objects that it has changed.
class WriteSet {
 public:
  class Room;

  // A record's header and, at worst, its page's.
  static constexpr std::size_t record_overhead = 16;

  struct Write {
    Serial serial = 0;
    std::optional<Kind> kind;  // Nothing if the object is erased.
    Buffer bytes;
    // Of a patch, whose bytes replace only part of the committed chunk, and may extend it.
    std::optional<std::uint32_t> offset{};
    bool extends = false;
    bool adds = false;      // The bytes are Adds to the committed object.
    bool in_arena = false;  // The bytes last as long as the WriteSet.
    // If it is set, `bytes` are its beginning. The rest is for appends, so that they copy nothing.
    std::shared_ptr<Room> room{};
    // How many releases had come before the bytes were last lent to the user.
    mutable std::optional<std::uint32_t> lent_after{};

    // Of a patch or adds, only its own bytes.
    [[nodiscard]] std::optional<Object> object() const {
      return kind ? std::optional(Object{serial, *kind, bytes.bytes()}) : std::nullopt;
    }
  };

  // An empty page that only this transaction knows of. What it has not put there counts as erased.
  void add_private(PageId page) { pages_[page].is_private = may_cover_ = true; }
  // Whether its writes are all that the page holds: it is private, or has been cleared.
  [[nodiscard]] bool covers(PageId page) const;
  [[nodiscard]] bool may_cover() const { return may_cover_; }
  [[nodiscard]] bool is_cleared(PageId page) const { return pages_.at(page).cleared; }

  [[nodiscard]] const Write* find(ObjectId id) const;
  // The write that gives an object a copy of `bytes`.
  [[nodiscard]] Write whole(Serial serial, Kind kind, Bytes bytes);
  // The write that makes a chunk of `old_size` bytes `now`, which differs only from `from` to `to`.
  [[nodiscard]] Write patched(ObjectId id, std::size_t old_size, Bytes now, std::size_t from,
                              std::size_t to) const;
  // `committed` is the object that it replaces, if known. Says whether it is the object's first
  // write. Throws LimitExceeded, changing nothing.
  bool set(PageId page, Write write, const std::optional<Object>& committed);
  // Raises the limit by `bytes`, unless that takes it past what the server allows for uploads.
  [[nodiscard]] bool exempt(std::size_t bytes);
  // Raises it to all that the server allows.
  void lift_limit();
  // Keeps part of the limit for its last writes. Throws LimitExceeded, changing nothing.
  void set_aside(std::size_t bytes);
  void give_back(std::size_t bytes) { set_aside_ -= bytes; }
  void use_what_is_set_aside() { set_aside_ = 0; }
  // The commit will erase all of the page that has not been written. It is undone with the last
  // write, which must be a whole one to this page.
  void clear_beneath(PageId page) { pages_.at(page).cleared = may_cover_ = true; }
  // Every object of the page has been erased, so the log need not name them. It is undone alike.
  void note_emptied(PageId page);

  // roll_back() undoes the writes and the changes to the limit since a mark, unless forget_marks()
  // has come between.
  struct Mark {
    std::size_t writes = 0;
    std::size_t exempt = 0;
    std::size_t set_aside = 0;

    bool operator==(const Mark&) const = default;
  };
  [[nodiscard]] Mark mark() const { return {undo_.size(), exempt_, set_aside_}; }
  void roll_back(Mark mark);
  void forget_marks() {
    undo_.clear();
    rewritten_.clear();
  }

  [[nodiscard]] bool empty() const { return pages_.empty() && !reading_at_; }
  // Those that it has changed, ascending.
  [[nodiscard]] std::vector<PageId> pages() const;
  // Adds to `ids` the objects that it has written on one of those, ascending.
  void list_written(PageId page, std::vector<ObjectId>& ids) const;
  // What the writes add to the page's size.
  [[nodiscard]] std::ptrdiff_t growth(PageId page) const;
  [[nodiscard]] Page overlay(PageId page, Page committed) const;
  // An object of the page that its adds do not fit.
  [[nodiscard]] std::optional<ObjectId> missed_add(PageId page, const Page& committed) const;
  // At least one part.
  [[nodiscard]] std::vector<Redo> redo() const;

 private:
  friend class Baseline;

  struct Entry {
    Serial serial = 0;
    std::uint32_t index = 0;  // In `writes_`.
  };

  struct PageWrites {
    FlatVector<Entry, 4> entries;  // By serial.
    std::ptrdiff_t growth = 0;
    bool is_private = false;
    bool cleared = false;
    bool emptied = false;
  };

  // How things stood before a write.
  struct Undo {
    ObjectId id{};
    std::ptrdiff_t growth = 0;
    std::size_t redo_bytes = 0;
    bool cleared = false;
    bool emptied = false;
    bool rewrote = false;  // The earlier write is then in `rewritten_`.
  };

  using Replaced = Replacements<std::optional<Write>>;  // Nothing for the committed version.
  using Moment = Replaced::Moment;

  [[nodiscard]] auto writes_on(const PageWrites& page) const;
  [[nodiscard]] std::size_t order_count() const;
  void check_limit(std::size_t total) const;
  void tell_baselines(ObjectId id, const Write* replaced);

  WriteArena arena_;
  std::vector<Write> writes_;  // In the order of their objects' first writes.
  HashMap<PageId, PageWrites> pages_;
  Replaced replaced_;
  std::optional<Moment> reading_at_;  // What find() and overlay() answer for, if not now.
  std::vector<Undo> undo_;
  std::vector<Write> rewritten_;
  std::size_t redo_bytes_ = 0;  // At most.
  std::size_t exempt_ = 0;
  std::size_t set_aside_ = 0;
  bool may_cover_ = false;
};

}  // namespace strake::client

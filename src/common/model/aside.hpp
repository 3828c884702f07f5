#pragma once
#include <optional>
#include <vector>

#include "model/page.hpp"

// A commit may have the server set pages aside as they were just before it, so that what it erases
// can be put back. The orders are redo, so the log and the archive carry them with the commit: each
// is an erase on one of two system pages, which stay empty.
namespace strake {

inline constexpr PageId set_aside_orders = 14;  // The serial is the page to set aside.
inline constexpr PageId give_up_orders = 15;    // Any gives up all that was set aside before.
static_assert(give_up_orders < system_pages);

constexpr ObjectId order_to_set_aside(PageId victim) { return object_id(set_aside_orders, victim); }

struct AsidePage {
  PageId page = 0;
  CommitNumber commit = 0;  // That set it aside.
  ObjectSet taken;          // What that commit changed there. All, if it cleared the page.
  // What later ones have. Keys share buckets, so a leaf also has the witness_serial() of each key
  // that they stored. It becomes all once the list is too long.
  ObjectSet touched;
  // The `taken` objects as they were, if they were asked for and can be read.
  std::optional<Page> objects;
};

struct AsidePages {
  CommitNumber changed = 0;      // No later commit has altered the list.
  std::vector<AsidePage> pages;  // Ascending, and of each page the newest first.
};

}  // namespace strake

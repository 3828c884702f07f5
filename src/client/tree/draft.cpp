#include "tree/draft.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "model/limits.hpp"
#include "tree/draft_scan.hpp"

namespace strake::tree {
namespace {

// What a transaction writes for an item, beside its key.
constexpr std::size_t redo_per_key = 26;
// An ordinary transaction looks afresh for each key that it inserts. After this many it is a bulk
// load, which keeps one view so as not to ask the server for each key.
constexpr std::size_t fresh_looks = 16;
// A batch looks afresh too, unless that would mean looking again for more keys than this.
constexpr std::size_t most_rechecked = 1024;
constexpr int tries_to_look_again = 3;

}  // namespace

PageId Draft::create(std::optional<PageId> at) {
  const PageId root = editor_.create(work_, at).root();
  trees_[root].standing = Standing::gone;  // Which is what undoing it leaves.
  set(root, Standing::created);
  return root;
}

void Draft::destroy(PageId root) {
  for (Slot& slot : trees_[root].entries) {
    if (slot.second.presumed_absent && !slot.second.locked) lock(root, slot);
  }
  tree(root).destroy();
  set(root, Standing::gone);
}

std::optional<Value> Draft::find(PageId root, Key key) {
  return work_.is_view() ? tree(root).find(key) : current(root, slot_for(root, key));
}

bool Draft::is_shared(PageId root) const {
  const auto notes = trees_.find(root);
  return notes == trees_.end() || notes->second.standing == Standing::shared;
}

void Draft::prefetch(PageId root, std::span<const Key> keys) {
  if (is_shared(root)) tree(root).prefetch(keys);
}

void Draft::expect_inserts(PageId root, std::span<const Key> keys) {
  work_.will_write();
  if (keys.empty() || !is_shared(root)) return;
  looks_ = std::max(looks_, fresh_looks);
  look_through_view(root, presumptions_ <= most_rechecked, [&](const Tree& seen) {
    seen.prefetch(keys);
    return true;
  });
}

bool Draft::insert(PageId root, Key key, Value value) {
  work_.will_write();
  Slot& slot = slot_for(root, key);
  Entry& entry = slot.second;
  if (!entry.edit.made && !entry.locked && seems_absent(root, key)) {
    entry.presumed_absent = true;
    ++presumptions_;
  } else if (current(root, slot)) {
    return false;
  }
  change(root, slot, value);
  return true;
}

void Draft::assign(PageId root, Key key, Value value) {
  Slot& slot = slot_for(root, key);
  tree(root).require(key);
  change(root, slot, value);
}

std::optional<Value> Draft::erase(PageId root, Key key) {
  Slot& slot = slot_for(root, key);
  const auto value = current(root, slot);
  if (value) change(root, slot, std::nullopt);
  return value;
}

void Draft::roll_back(std::size_t mark) {
  for (; undo_.size() > mark; undo_.pop_back()) {
    const Undo& undo = undo_.back();
    if (undo.slot != nullptr) {
      set(undo.root, *undo.slot, undo.edit);
    } else {
      trees_.at(undo.root).standing = undo.standing;
    }
  }
}

void Draft::release() {
  if (view_) view_->release();
}

Draft::Slot& Draft::slot_for(PageId root, Key key) {
  Notes& notes = trees_[root];
  if (notes.standing == Standing::gone) no_such_tree(root);
  const auto [slot, added] = notes.entries.try_emplace(std::string(key));
  // Nobody else can see a tree that this transaction created.
  if (added) slot->second.locked = notes.standing == Standing::created;
  return *slot;
}

std::optional<Value> Draft::current(PageId root, Slot& slot) {
  const Entry& entry = slot.second;
  if (entry.edit.made) return entry.edit.value;
  if (!entry.locked) lock(root, slot);
  return entry.committed;
}

void Draft::lock(PageId root, Slot& slot) {
  const Tree::Spot spot = tree(root).locate(slot.first);
  slot.second.locked = true;
  slot.second.committed = spot.value;
  if (spot.value && slot.second.presumed_absent) lose_key(root, slot.first);
  if (spot.value) return;
  trees_.at(root).holds_leaves = true;
  note_leaf(root, page_of(spot.bucket.id()), slot.first);
}

bool Draft::seems_absent(PageId root, Key key) {
  return look_through_view(root, looks_++ < fresh_looks,
                           [&](const Tree& seen) { return !seen.find(key); });
}

template <class Look>
bool Draft::look_through_view(PageId root, bool afresh, Look look) {
  try {
    const bool is_new = afresh || !view_;
    if (is_new) view_.emplace(client_);
    const bool answer = look(Tree(*view_, root));
    if (is_new) check_presumptions();
    work_.set_ceiling(view_->state(), [this] { look_again(); });
    return answer;
  } catch (const Unavailable& error) {
    work_.fail({protocol::Cause::unavailable, error.what()});
  } catch (const Error&) {
    view_.reset();  // Its trouble may be its own, such as being older than the tree.
    return false;
  }
}

void Draft::lose_key(PageId root, Key key) {
  const ObjectId bucket = object_id(root, Bucket::serial_for(root, key));
  work_.fail({protocol::Cause::conflict,
              fmt::format("another transaction bound object {} first; run this one again",
                          fmt::underlying(bucket)),
              bucket});
}

void Draft::check_presumptions() {
  if (presumptions_ == 0) return;
  for (const auto& [root, notes] : trees_) {
    std::vector<Key> keys;
    for (const auto& [key, entry] : notes.entries) {
      if (entry.presumed_absent && !entry.locked) keys.push_back(key);
    }
    if (keys.empty()) continue;
    const Tree seen(*view_, root);
    seen.prefetch(keys);
    for (const Key key : keys) {
      if (seen.find(key)) lose_key(root, key);
    }
  }
}

void Draft::look_again() {
  for (int tries = 0; tries < tries_to_look_again; ++tries) {
    if (look_through_view(PageId{}, true, [](const Tree&) { return true; })) return;
    work_.verify();
  }
  work_.fail({protocol::Cause::conflict,
              "an index that this transaction bound a key in has gone or changed; run it again"});
}

void Draft::change(PageId root, Slot& slot, std::optional<Value> value) {
  work_.will_write();
  if (!slot.second.edit.made) work_.check_room(redo_bytes_ + redo_per_key + slot.first.size());
  undo_.push_back({root, &slot, slot.second.edit});
  set(root, slot, {true, value});
}

void Draft::set(PageId root, Slot& slot, Edit edit) {
  for (Scan* scan : scans_) scan->before_change(root, slot);
  const auto cost = [&](const Edit& of) { return of.value ? redo_per_key + slot.first.size() : 0; };
  redo_bytes_ = redo_bytes_ - cost(slot.second.edit) + cost(edit);
  slot.second.edit = edit;
}

void Draft::set(PageId root, Standing standing) {
  undo_.push_back({.root = root, .standing = std::exchange(trees_[root].standing, standing)});
}

void Draft::note_leaf(PageId root, PageId page, Key key) {
  if (!leaves_.contains(page)) leaves_[page] = {root, std::string(key)};
}

void Draft::apply() {
  view_.reset();
  work_.set_ceiling(client::Footprint::no_ceiling);
  for (auto& [root, notes] : trees_) {
    try {
      apply(root, notes);
    } catch (const NotFound&) {
      work_.fail({protocol::Cause::conflict,
                  fmt::format("another transaction dropped index {}; run this one again", root)});
    }
  }
}

void Draft::apply(PageId root, Notes& notes) {
  const Placement placement = prepare(root, notes);
  for (auto& [key, entry] : notes.entries) {
    const bool edits = entry.edit.made && notes.standing != Standing::gone;
    if (edits || (entry.presumed_absent && !entry.locked)) {
      // Its own splits outdate the placement.
      const Tree::Spot spot = editor_.has_split(root)
                                  ? tree(root).locate(key)
                                  : tree(root).locate(key, placement.leaf_of(key));
      entry.committed = spot.value;
      if (edits) editor_.set(tree(root), spot, key, entry.edit.value);
    }
    if (entry.presumed_absent && entry.committed) lose_key(root, key);
  }
}

Placement Draft::prepare(PageId root, const Notes& notes) {
  if (notes.standing != Standing::shared) return {};
  std::vector<Item> incoming;
  std::vector<Key> unlocked;
  for (const auto& [key, entry] : notes.entries) {
    if (entry.edit.value && !entry.committed) incoming.push_back({key, *entry.edit.value});
    if (!entry.locked && (entry.edit.made || entry.presumed_absent)) unlocked.push_back(key);
  }
  // It would wait in vain for a leaf that it holds itself.
  Placement placement = make_room(client_, root, incoming, !notes.holds_leaves, room_made_);
  if (editor_.divide_crowded(client_, tree(root), placement, incoming)) {
    placement = Placement(tree(root), incoming);
  }
  for (const auto& [page, key] : Editor::lock(tree(root), placement, unlocked)) {
    note_leaf(root, page, key);
  }
  return placement;
}

std::vector<Chore> Draft::chores(bool committed) const {
  return committed ? editor_.chores() : room_made_;
}

std::optional<Draft::Subject> Draft::subject_of(ObjectId id) const {
  if (id == ObjectId{}) return std::nullopt;
  for (const auto& [root, notes] : trees_) {
    for (const auto& [key, entry] : notes.entries) {
      if (Bucket::serial_for(root, key) == serial_of(id)) return Subject{root, key, true};
    }
  }
  if (const auto leaf = leaves_.find(page_of(id)); leaf != leaves_.end()) {
    return Subject{leaf->second.root, leaf->second.key};
  }
  if (trees_.contains(page_of(id))) return Subject{page_of(id)};
  return std::nullopt;
}

std::optional<Key> Draft::key_found(PageId root, Value value) const {
  const auto notes = trees_.find(root);
  if (notes == trees_.end()) return std::nullopt;
  for (const auto& [key, entry] : notes->second.entries) {
    if (entry.committed == value) return key;
  }
  return std::nullopt;
}

}  // namespace strake::tree

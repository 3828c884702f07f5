#pragma once
#include <list>
#include <map>

#include "tree/editor.hpp"

namespace strake::tree {

// The trees as one transaction sees them. Its changes to keys are kept aside until it commits, so
// that it holds no leaf meanwhile, and others are free to split them.
//
// 1. No key of a tree changes before apply(). Trees are created and destroyed at once.
// 2. A lookup is locked. So is the presence of a key that insert() refuses.
// 3. insert() presumes a key absent if a view finds it so. apply() confirms that under a lock,
//    even if the insert has been undone. Whatever finds such a key present fails the transaction.
// 4. The view has found all of those keys absent, and the transaction reads nothing that is newer
//    than its state without taking a new one. So even a transaction that is doomed sees one state.
class Draft {
 public:
  class Scan;

  // What an internal object stands for.
  struct Subject {
    PageId root = 0;
    Key key;
    bool exact = false;  // Otherwise the object is the leaf that covers the key, or part of it.
  };

  Draft(client::Client& client, client::Work& work) : client_(client), work_(work) {}

  // Returns the root. `at` is as for Tree::create.
  PageId create(std::optional<PageId> at = {});
  // These throw NotFound if no tree has the root, and LimitExceeded.
  void destroy(PageId root);
  [[nodiscard]] std::optional<Value> find(PageId root, Key key);
  // These fetch together what find() or insert() will need for each of the keys.
  void prefetch(PageId root, std::span<const Key> keys);
  void expect_inserts(PageId root, std::span<const Key> keys);
  // False, with nothing changed, if the key is there.
  bool insert(PageId root, Key key, Value value);
  void assign(PageId root, Key key, Value value);
  // Returns the value, if the key was there.
  std::optional<Value> erase(PageId root, Key key);

  // As in Work.
  [[nodiscard]] std::size_t mark() const { return undo_.size(); }
  void roll_back(std::size_t mark);
  void forget_marks() { undo_.clear(); }
  void release();

  // Writes the changes into the transaction, just before its commit. Throws Conflict.
  void apply();
  // The upkeep that is due once it has committed, or has not.
  [[nodiscard]] std::vector<Chore> chores(bool committed) const;

  // Nothing unless the object is part of a tree that the transaction has used.
  [[nodiscard]] std::optional<Subject> subject_of(ObjectId id) const;
  // A key that the transaction has found to have this value.
  [[nodiscard]] std::optional<Key> key_found(PageId root, Value value) const;

 private:
  // What the transaction has done to a key.
  struct Edit {
    bool made = false;
    std::optional<Value> value;  // Nothing if it is erased.
  };

  struct Entry {
    Edit edit;
    bool presumed_absent = false;
    bool locked = false;
    std::optional<Value> committed;  // Known once it is locked.
  };

  using Entries = std::map<std::string, Entry, std::less<>>;
  using Slot = Entries::value_type;

  enum class Standing : std::uint8_t { shared, created, gone };

  struct Notes {
    Standing standing = Standing::shared;
    bool holds_leaves = false;  // A lookup or scan has locked some leaf's header.
    Entries entries;            // None is ever removed.
  };

  // How things stood before a change to a key or, with no `slot`, to a whole tree.
  struct Undo {
    PageId root = 0;
    Slot* slot = nullptr;
    Edit edit;
    Standing standing = Standing::shared;
  };

  [[nodiscard]] Tree tree(PageId root) const { return {work_, root}; }
  [[nodiscard]] Slot& slot_for(PageId root, Key key);
  [[nodiscard]] std::optional<Value> current(PageId root, Slot& slot);
  void lock(PageId root, Slot& slot);
  [[nodiscard]] bool seems_absent(PageId root, Key key);
  // What `look(Tree)` says of the tree in `view_`, or false if that view has trouble of its own.
  template <class Look>
  bool look_through_view(PageId root, bool afresh, Look look);
  // Both throw Conflict unless the keys that it presumed absent still are: in `view_`, or in a new
  // one.
  void check_presumptions();
  void look_again();
  [[nodiscard]] bool is_shared(PageId root) const;
  [[noreturn]] void lose_key(PageId root, Key key);
  void change(PageId root, Slot& slot, std::optional<Value> value);
  void set(PageId root, Slot& slot, Edit edit);
  void set(PageId root, Standing standing);
  void note_leaf(PageId root, PageId page, Key key);
  void apply(PageId root, Notes& notes);
  [[nodiscard]] Placement prepare(PageId root, const Notes& notes);

  client::Client& client_;
  client::Work& work_;
  std::optional<client::Work> view_;
  std::size_t looks_ = 0;  // Through `view_`.
  std::size_t presumptions_ = 0;
  std::map<PageId, Notes> trees_;
  std::vector<Undo> undo_;
  std::size_t redo_bytes_ = 0;  // What the edits will write.
  std::list<Scan*> scans_;
  std::map<PageId, Chore> leaves_;  // Those that it has used, each with a key that it covered.
  Editor editor_;
  std::vector<Chore> room_made_;
};

}  // namespace strake::tree

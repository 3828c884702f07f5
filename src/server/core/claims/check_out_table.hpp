#pragma once
#include <deque>
#include <set>

#include "core/allocation/space_map.hpp"
#include "core/claims/check_out_page.hpp"
#include "core/rights/catalogue_names.hpp"
#include "core/sessions/sessions.hpp"

namespace strake::core {

// The objects that a check-out names, by page.
[[nodiscard]] HashMap<PageId, ObjectSet> objects_by_page(const CheckedOut& check_out);

// The check-outs as of the end of the log. They keep other accounts from writing objects and files.
// Like claims they are never overruled, so nobody waits for one.
//
// 1. No object is covered by standing check-outs of two accounts, be it through its file.
// 2. Those of one account may overlap, and each ends only by its own number.
// 3. A broken one keeps nobody out but its own account, until that checks it in.
// 4. An account hears that one has been broken or has ended only once that is durable (S1).
class CheckOutTable {
 public:
  using Entry = std::shared_ptr<const CheckedOut>;

  CheckOutTable(const SpaceMap& space, const Sessions& sessions,
                const coherence::VisibleState& visible, CatalogueNames& names)
      : space_(space), sessions_(sessions), visible_(visible), names_(names) {}

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }  // As stored.
  [[nodiscard]] const std::map<CheckOutSlot, Entry>& all() const { return entries_; }
  [[nodiscard]] const CheckedOut* find(CheckOutNumber number) const;
  // The one that it has, or else a free one.
  [[nodiscard]] CheckOutSlot slot_for(CheckOutNumber number) const;
  // Nothing is taken back to make room, so an account may hold only as much as it leaves free.
  // `others` is what else is stored with them.
  [[nodiscard]] bool has_room_for(const CheckedOut& wanted, std::size_t others) const;
  // Each that covers anything on the page, with what it covers there.
  using Covering = std::vector<std::pair<const CheckedOut*, ObjectSet>>;
  [[nodiscard]] Covering on_page(PageId page) const;
  // Each that covers anything in the file.
  [[nodiscard]] std::vector<const CheckedOut*> in_file(FileId file) const;

  // Why the session may not write or claim the objects. It takes two lookups.
  [[nodiscard]] std::optional<Failure> obstacle(SessionId session, PageId page,
                                                const ObjectSet& objects) const;
  // Why it may not drop the file, or check it out.
  [[nodiscard]] std::optional<Failure> obstacle(SessionId session, FileId file) const;
  // Whether no crash can undo the check-out's last change.
  [[nodiscard]] bool is_durable(CheckOutNumber number) const;
  // `failure`, which tells of that check-out's fate, or a Conflict if a crash could yet undo that.
  [[nodiscard]] Failure once_durable(CheckOutNumber number, Failure failure) const;

  // The slot and the number are free.
  void insert(CheckOutSlot slot, CheckedOut check_out);
  void erase(CheckOutSlot slot);
  void note_change(CheckOutNumber number, CommitNumber commit);

 private:
  class Finding;
  struct InFile {
    std::set<CheckOutSlot> whole;
    std::map<CheckOutSlot, ObjectId> parts;  // With one of the objects.
  };

  [[nodiscard]] FileId file_of(PageId page) const { return space_[extent_of(page)].file; }

  const SpaceMap& space_;
  const Sessions& sessions_;
  const coherence::VisibleState& visible_;
  CatalogueNames& names_;
  std::map<CheckOutSlot, Entry> entries_;
  HashMap<CheckOutNumber, CheckOutSlot> slots_;
  ObjectSet free_slots_ = ObjectSet::all();
  HashMap<PageId, std::map<CheckOutSlot, ObjectSet>> pages_;
  HashMap<FileId, InFile> files_;
  std::map<std::string, std::size_t> bytes_by_account_;
  std::size_t bytes_ = 0;
  std::deque<std::pair<CommitNumber, CheckOutNumber>> recent_changes_;
};

}  // namespace strake::core

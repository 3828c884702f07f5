#pragma once
#include <map>
#include <memory>
#include <unordered_map>

#include "core/session.hpp"
#include "core/space_map.hpp"

namespace strake::core {

using protocol::CheckedOut;

// What becomes of one check-out. One that covers nothing is gone.
struct CheckOutEdit {
  CheckedOut after;
  std::vector<PageId> pages;  // On which it covers other objects than before.
};

// Check-outs keep other accounts from writing objects and files. Like claims they are never
// overruled, so nobody waits for one. This table decides, and its owner logs what it has decided.
//
// 1. No object is covered by standing check-outs of two accounts, be it through its file.
// 2. An account lists each object or file in one check-out at most. So to check out or in twice is
//    the same as once.
// 3. A broken check-out keeps nobody out but its own account, until that checks it in.
// 4. Nothing is taken back to make room, so an account gets more only if it then holds no more than
//    is left for the others.
// 5. A write's question costs a lookup of its page and one of its file, however many there are.
class CheckOutTable {
 public:
  using Edits = std::vector<CheckOutEdit>;
  using Plan = std::variant<Failure, Edits>;
  using Listing = std::vector<std::shared_ptr<const CheckedOut>>;

  // Starts from those that the store has.
  CheckOutTable(const SpaceMap& space, std::size_t room, const EntriesRecord& stored);

  // Why the account may not write the objects, or drop the file.
  [[nodiscard]] std::optional<Failure> obstacle(const std::string& account, PageId page,
                                                const ObjectSet& objects) const;
  [[nodiscard]] std::optional<Failure> obstacle(const std::string& account, FileId file) const;
  [[nodiscard]] bool empty() const { return slots_.empty(); }

  // These change nothing. Subjects are in ascending order, and those of `wanted` exist.
  [[nodiscard]] Plan plan_check_out(CheckedOut wanted) const;
  [[nodiscard]] Edits plan_check_in(const std::string& account,
                                    const protocol::Subjects& subjects) const;
  [[nodiscard]] Plan plan_break(protocol::BreakCheckOut order, const std::string& by) const;
  void apply(Edits edits);

  // Oldest first. Any thread may read them, however the table goes on.
  [[nodiscard]] Listing all() const;

 private:
  using Slot = std::shared_ptr<const CheckedOut>;
  struct Part {
    const Slot* slot;
    ObjectSet objects;
  };

  void apply(CheckOutEdit edit);
  void index_page(const Slot& slot, PageId page);
  // Why the account may not check the file out, for the sake of objects in it.
  [[nodiscard]] std::optional<Failure> obstacle_within(const std::string& account,
                                                       FileId file) const;
  // The account's check-out of the file, or null.
  [[nodiscard]] const CheckedOut* own(const std::string& account, FileId file) const;
  [[nodiscard]] std::optional<Failure> refusal_for_room(const CheckedOut& wanted) const;

  const SpaceMap& space_;
  const std::size_t room_;
  std::map<std::uint64_t, Slot> slots_;
  std::uint64_t last_number_ = 0;

  HashMap<PageId, std::vector<Part>> pages_;
  HashMap<ExtentIndex, std::size_t> parts_in_extent_;
  HashMap<FileId, SmallVector<const Slot*, 1>> files_;
  std::unordered_map<std::string, std::size_t> weights_;  // By account.
  std::size_t weight_ = 0;
};

[[nodiscard]] std::size_t count_objects(const protocol::Subjects& subjects);
// Its account and label, as a Claimed error names them.
[[nodiscard]] std::string holder_of(const CheckedOut& check_out);

}  // namespace strake::core

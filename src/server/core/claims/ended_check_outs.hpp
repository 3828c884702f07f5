#pragma once
#include "core/claims/check_out_table.hpp"
#include "core/transactions/transaction.hpp"

namespace strake::core {

// What is kept of the check-outs that an administrator ended: those that were forgotten, or broken
// and then checked in, or that a restore saw itself undo. They keep nobody else
// out. But any tool of the account may still have a draft, and the server cannot tell which.
//
// 1. The account's commit to what one covers is refused, unless it requires or relies on a standing
//    check-out of that, or its session has asked to check the ended one in.
// 2. One loses whatever is covered by a later check-out of the account, as that is checked in or
//    ends. It goes once nothing is left of it, or an administrator purges it.
class EndedCheckOuts {
 public:
  // What becomes of some of their slots. Nothing empties one.
  using Edits = std::map<CheckOutSlot, std::optional<CheckedOut>>;

  // `standing` is still empty.
  EndedCheckOuts(const CheckOutTable& standing, const SpaceMap& space)
      : standing_(standing), space_(space), ended_(standing) {}

  // Takes them out of what the page holds, once the marks are out of that.
  void load(std::map<CheckOutSlot, CheckedOut>& stored);
  [[nodiscard]] bool empty() const { return ended_.empty(); }
  [[nodiscard]] std::size_t bytes() const { return ended_.bytes(); }
  [[nodiscard]] const CheckOutTable& table() const { return ended_; }
  [[nodiscard]] std::map<CheckOutSlot, const CheckedOut*> all() const;
  [[nodiscard]] const CheckedOut* at(CheckOutSlot slot) const;
  [[nodiscard]] bool contains(CheckOutNumber number) const {
    return ended_.find(number) != nullptr;
  }

  [[nodiscard]] std::optional<Failure> obstacle(const Session& session,
                                                const Transaction& writer) const;
  // The session has asked to check it in. Only the last to do so is remembered.
  void excuse(const Session& session, CheckOutNumber number);

  // For a check-out that is going.
  [[nodiscard]] Edits superseded_by(const CheckedOut& going) const;
  // The same, and it is kept here.
  [[nodiscard]] Edits keeping(CheckedOut going, const std::string& administrator) const;
  [[nodiscard]] Edits purging(CheckOutNumber number) const { return {{slot_of(number), {}}}; }
  // Adds the erasing of those whose accounts have gone.
  void drop_orphans(const Accounts& accounts, Edits& edits) const;
  void apply(Edits edits);

 private:
  [[nodiscard]] bool binds(const CheckedOut& ended, const Session& session) const;
  [[nodiscard]] CheckOutSlot slot_of(CheckOutNumber number) const {
    return first_ended_slot + ended_.slot_for(number);
  }

  const CheckOutTable& standing_;
  const SpaceMap& space_;
  CheckOutTable ended_;  // Its slots count from `first_ended_slot`.
  HashMap<CheckOutNumber, SessionId> excused_;
};

}  // namespace strake::core

#pragma once
#include "core/allocation/space_map.hpp"
#include "core/transactions/transactions.hpp"

namespace strake::core {

// A transaction adopts an id when it creates an object under one of its own choosing. That id may
// still lie in another's grant, whose holder creates objects without looking. So every session with
// a grant in the extent is told, and checks its own commits from then on. The commits that it sent
// before it heard are checked here. Until then, what is kept counts against the adopter's account.
class Adoptions {
 public:
  Adoptions(const Settings& settings, Sessions& sessions, const SpaceMap& space,
            Transactions& transactions)
      : settings_(settings), sessions_(sessions), space_(space), transactions_(transactions) {}

  void note_grant(ExtentIndex extent, SessionId holder);
  // Says whether the transaction survived.
  [[nodiscard]] bool adopt(Transaction& adopter, std::span<const protocol::PageObjects> adopted,
                           Time now);
  static void on_answer(Session& session, MessageNumber seen);
  // Whether it has long left adoptions unseen, and others have since been refused for lack of room.
  [[nodiscard]] bool holds_up_others(const Session& session, Time now) const;
  // For a transaction whose commit has just arrived. Says whether it survived.
  [[nodiscard]] bool vet(const Session& session, Transaction& transaction);

 private:
  [[nodiscard]] std::optional<Failure> refusal(const Transaction& adopter,
                                               std::span<const protocol::PageObjects> adopted,
                                               Time now);
  [[nodiscard]] SmallVector<Session*, 4> holders_of(PageId page) const;
  void tell(Session& holder, Session::Adoption adoption);
  bool abort_if_it_writes(Transaction& transaction, const protocol::PageObjects& adopted);

  const Settings& settings_;
  Sessions& sessions_;
  const SpaceMap& space_;
  Transactions& transactions_;
  HashMap<ExtentIndex, SmallVector<SessionId, 1>> holders_;  // Some may have left.
  std::map<std::string, std::size_t> weights_;               // By account.
  Time last_refusal_ = Time::min();
};

}  // namespace strake::core

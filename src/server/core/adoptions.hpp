#pragma once
#include "core/space_map.hpp"
#include "core/transactions.hpp"

namespace strake::core {

// A transaction adopts an id when it creates an object under one of its own choosing. That id may
// still lie in another's grant, whose holder creates objects without looking. So every session with
// a grant in the extent is told, and checks its own commits from then on. The commits that it sent
// before it heard are checked here.
class Adoptions {
 public:
  Adoptions(Sessions& sessions, const SpaceMap& space, Transactions& transactions)
      : sessions_(sessions), space_(space), transactions_(transactions) {}

  void note_grant(ExtentIndex extent, SessionId holder);
  // Says whether the transaction survived.
  [[nodiscard]] bool adopt(Transaction& adopter, std::span<const protocol::PageObjects> adopted);
  static void on_answer(Session& session, MessageNumber seen);
  // For a transaction whose commit has just arrived. Says whether it survived.
  [[nodiscard]] bool vet(const Session& session, Transaction& transaction);

 private:
  void tell(Session& holder, const Transaction& adopter, const protocol::PageObjects& adopted);
  bool abort_if_it_writes(Transaction& transaction, const protocol::PageObjects& adopted);

  Sessions& sessions_;
  const SpaceMap& space_;
  Transactions& transactions_;
  HashMap<ExtentIndex, SmallVector<SessionId, 1>> holders_;  // Some may have left.
};

}  // namespace strake::core

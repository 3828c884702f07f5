#pragma once
#include <functional>
#include <limits>
#include <optional>

#include "core/premises.hpp"
#include "protocol/replies.hpp"
#include "store/store.hpp"

namespace strake::core {

// A frame that the core has decided on. Whatever it needs from the store is filled in afterwards,
// on another thread. A connection sends its frames in the order that the core decided them.
struct Outgoing {
  protocol::ServerFrame frame;
  std::optional<Snapshot> pages_from;
  bool bulk = false;  // Other connections' frames may go first.
  std::size_t pages_filled = 0;
  std::size_t room = std::numeric_limits<std::size_t>::max();  // For further bytes of pages.
  std::optional<TransactionId> verdict_of;
  std::function<std::string(const StoreStatus&, const HostReport&)> status;
  std::size_t status_bytes = 0;  // That `status` keeps in memory.
  std::optional<Snapshot> credentials_of;
  struct Backup {
    CommitNumber commit;
    protocol::BackupStage stage;
  };
  std::optional<Backup> backup;
  std::optional<protocol::AskAside> aside;
  std::vector<Redo> spent;  // Goes back to be freed by the thread that allocated it.

  // Completes `frame` if that needs no wait for the disk.
  [[nodiscard]] bool try_complete(Store& store);
  // Completes `frame`. A page that cannot be read turns the reply into a Failure.
  void complete(Store& store, Premises* premises = nullptr);
};

}  // namespace strake::core

#pragma once
#include <functional>
#include <variant>

#include "protocol/replies.hpp"
#include "store/store.hpp"

namespace strake::core {
class HostServices;
class Rights;
}  // namespace strake::core

namespace strake::coherence {

// A fetch that holds its locks, or needs none, and the state to gather it from.
struct Gathering {
  protocol::Fetch fetch;
  Snapshot state;
  std::shared_ptr<const core::Rights> rights{};  // Its transaction's, if the account is limited.
  // The pages whose locks were denied, sorted. They are not sent, whoever owns them by then.
  std::vector<PageId> denied{};
  // A backup's bulk reads also check the stored images of cached pages. The mailbox sets this.
  bool checks_images = false;
};

// Makes a reply that may have to wait for the disk. The pointer may be null.
using ReplyMaker = std::function<protocol::Reply(Store&, core::HostServices*)>;

// A request whose reply is decided, but is yet to be made.
struct PendingReply {
  protocol::MessageNumber request = 0;
  std::variant<Gathering, ReplyMaker> work;
  bool of_large_view = false;  // The mailbox sets this.
  bool inquiry = false;        // A verdict or the status, which must not wait for a sick page file.
  bool bulk = false;           // A reply maker that gives way as a scan does.
  std::size_t weight = 0;      // The bytes that a reply maker keeps in memory.
};

}  // namespace strake::coherence

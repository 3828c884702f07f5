#pragma once
#include "engine/client.hpp"

namespace strake::client {

// A Watch. Whenever it has lapsed it subscribes afresh, and says "reread" only once the server has
// agreed, so that no commit falls between the reread and the next news. It does that only when it
// is asked for news, so a watch that nobody looks at stops costing the server anything.
class Watcher {
 public:
  // Waits for the server. Throws Denied, LimitExceeded or Unavailable.
  Watcher(std::shared_ptr<Client> client, std::span<const ObjectId> objects,
          std::span<const FileId> files);
  Watcher(const Watcher&) = delete;
  Watcher& operator=(const Watcher&) = delete;
  ~Watcher();

  [[nodiscard]] News next(Duration wait);

 private:
  [[nodiscard]] News poll();
  // Says whether the server agreed in time.
  [[nodiscard]] bool subscribe();
  void unsubscribe();

  std::shared_ptr<Client> client_;
  protocol::TakeWatch request_;
  std::shared_ptr<Call> subscribing_;
};

}  // namespace strake::client

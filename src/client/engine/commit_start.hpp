#pragma once
#include "engine/client.hpp"

namespace strake::client {

// The moment at which a commit began, or the first commit of an update that is rerun. It is checked
// against the connection's claims as they stood then, whatever other threads do to them afterwards.
class CommitStart {
 public:
  explicit CommitStart(Client& client) : client_(client) {}
  CommitStart(const CommitStart&) = delete;
  CommitStart& operator=(const CommitStart&) = delete;
  ~CommitStart() {
    if (!moment_) return;
    const Client::Lock lock(client_.mutex_);
    client_.claimed_.unpin(*moment_);
    if (client_.has_lost_claims_) client_.look_for_lost_claims();
  }

  // Call first in each commit. It gives nothing while there is no claim to check.
  [[nodiscard]] std::optional<ClaimedObjects::Moment> take() {
    const Client::Lock lock(client_.mutex_);
    if (!moment_ && !client_.claimed_.empty()) moment_ = client_.claimed_.pin();
    return moment_;
  }

 private:
  Client& client_;
  std::optional<ClaimedObjects::Moment> moment_;
};

}  // namespace strake::client

#pragma once
#include "base/codec.hpp"
#include "core/sessions/sessions.hpp"

namespace strake::core {

// Names the author of a commit to its watchers. It costs nothing unless there are some.
class AuthorLabel {
 public:
  // `label` is the transaction's.
  AuthorLabel(const Sessions& sessions, SessionId writer, const std::string& label)
      : sessions_(sessions), writer_(writer), label_(label) {}

  [[nodiscard]] SessionId writer() const { return writer_; }
  // A session is not forgotten while it has a commit in the log.
  [[nodiscard]] const Buffer& encoded() {
    if (encoded_.size() > 0) return encoded_;
    const Session& session = *sessions_.find(writer_);
    return encoded_ = encode(protocol::Author{writer_, session.peer.account,
                                              label_.empty() ? session.label : label_});
  }

 private:
  const Sessions& sessions_;
  SessionId writer_;
  const std::string& label_;
  Buffer encoded_;
};

}  // namespace strake::core

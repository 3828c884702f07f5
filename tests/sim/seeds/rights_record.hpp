#pragma once
#include "model/grants.hpp"
#include "protocol/replies.hpp"
#include "store/state/page_owners.hpp"

namespace strake::sim {

// What the administrator knows of the grants, at each moment of true time. A change may take effect
// at any time from when it is asked for until it returns. Only one is under way at a time.
class RightsRecord {
 public:
  void on_asked(const GrantChange& change);
  void on_returned(Duration now);
  [[nodiscard]] const Grants& settled() const { return settled_; }

  // Whether the account may have had the right at some time since then.
  [[nodiscard]] bool possibly(const Grant& right, Duration since) const;
  // Whether it has had it throughout.
  [[nodiscard]] bool surely(const Grant& right, Duration since) const;

  // A page of which the message tells something, though the account has had no right to read it
  // since then.
  [[nodiscard]] std::optional<PageId> forbidden_page_in(const protocol::ServerMessage& message,
                                                        const storage::PageOwners& owners,
                                                        const std::string& account,
                                                        Duration since) const;

 private:
  struct Span {
    Grants grants;
    Duration until = Duration::max();  // They may have been in force up to then.
  };

  [[nodiscard]] std::span<const Span> spans_since(Duration since) const;

  std::vector<Span> spans_{Span{}};
  Grants settled_;
};

}  // namespace strake::sim

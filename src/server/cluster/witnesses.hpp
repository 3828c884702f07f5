#pragma once
#include <map>

#include "cluster/messages.hpp"

namespace strake::cluster {

// What clients have shown to the members that did not serve them. It is kept for as long as the
// process lives, since a client is between two attempts for most of the time.
class Witnesses {
 public:
  // `evidence` has a position or another generation's list, but not both. Says whether it is news.
  bool add(const Evidence& evidence);
  // Call it after news, and whenever the folder may have changed.
  void judge(const CopyState& folder);
  // One for which the folder was behind or replaced.
  [[nodiscard]] const std::optional<Evidence>& unmet() const { return unmet_; }

 private:
  // The furthest, for each generation and epoch.
  std::map<std::pair<Generation, std::uint64_t>, Evidence> kept_;
  std::optional<Evidence> unmet_;
};

// The witness that even the best of these members' logs fails, or null.
[[nodiscard]] const Evidence* unmet_witness(const std::vector<const Report*>& reports);
// A clause that begins "a client has seen".
[[nodiscard]] std::string describe(const Evidence& unmet);
// What an operator can do about it, other than to bring a member back.
[[nodiscard]] std::string_view way_past(const Evidence& unmet);

}  // namespace strake::cluster

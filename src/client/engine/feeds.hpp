#pragma once
#include <vector>

#include <strake/watch.hpp>

#include "base/containers.hpp"
#include "protocol/replies.hpp"

namespace strake::client {

// What one session has been told for its watches, until their owners take it. A watch that has no
// feed here has lapsed, so losing changes in any way, or the session, ends in a reread.
class Feeds {
 public:
  void open(protocol::Key watch) { feeds_[watch]; }
  bool close(protocol::Key watch) { return feeds_.erase(watch) > 0; }
  // Null if the watch has lapsed.
  [[nodiscard]] std::vector<strake::Change>* find(protocol::Key watch) {
    return find_in(feeds_, watch);
  }

  // Returns the watches that lapse here by falling behind, which the server is yet to hear.
  [[nodiscard]] std::vector<protocol::Key> take(const protocol::Notices& notices);

 private:
  HashMap<protocol::Key, std::vector<strake::Change>> feeds_;
};

}  // namespace strake::client

#pragma once
#include "support/process.hpp"

namespace strake::test {

// While this lives, the calling thread and all that it starts have a loopback network to
// themselves, in which packets can be dropped. That needs root.
class OwnNetwork {
 public:
  OwnNetwork();
  OwnNetwork(const OwnNetwork&) = delete;
  OwnNetwork& operator=(const OwnNetwork&) = delete;
  ~OwnNetwork();

  [[nodiscard]] bool is_own() const { return is_own_; }
  // Until heal(), nothing reaches these ports, on old connections or new. One range at a time.
  void drop_all_to(unsigned first_port, unsigned count) const;
  void heal() const;

 private:
  void change_rule(Command words) const;

  int former_;
  bool is_own_ = false;
};

}  // namespace strake::test

#include "cluster/own_network.hpp"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include "base/check.hpp"

namespace strake::test {

OwnNetwork::OwnNetwork() : former_(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)) {
  if (former_ < 0 || unshare(CLONE_NEWNET) != 0) return;
  // Local addresses are at first looked up before any other rule.
  is_own_ = run({"ip", "-batch", "-"},
                "link set lo up\n"
                "rule add pref 2 lookup local\n"
                "rule del pref 0\n")
                .code == 0;
  if (!is_own_) check(setns(former_, CLONE_NEWNET) == 0, "a test can return to its network");
}

OwnNetwork::~OwnNetwork() {
  if (is_own_) check(setns(former_, CLONE_NEWNET) == 0, "a test can return to its network");
  close(former_);
}

void OwnNetwork::drop_all_to(unsigned first_port, unsigned count) const {
  const auto ports = std::to_string(first_port) + '-' + std::to_string(first_port + count - 1);
  change_rule({"add", "pref", "1", "ipproto", "tcp", "dport", ports, "blackhole"});
}

void OwnNetwork::heal() const { change_rule({"del", "pref", "1"}); }

void OwnNetwork::change_rule(Command words) const {
  check(is_own_, "a test changes only its own network");
  words.insert(words.begin(), {"ip", "rule"});
  if (const Ran ran = run(words); ran.code != 0) throw std::runtime_error(ran.err);
}

}  // namespace strake::test

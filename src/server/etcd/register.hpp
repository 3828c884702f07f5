#pragma once
#include "cluster/register.hpp"
#include "etcd/gateway.hpp"

// The cluster's register is one key of etcd's, and its revision is that key's.
namespace strake::etcd {

// For a member. Each request is answered once for each member of etcd that works.
class Register final : public cluster::Register {
 public:
  using OnAnswer = std::function<void(const cluster::Registered&)>;

  // Answers come on the gateway's thread, for as long as that lives.
  Register(Gateway& gateway, OnAnswer on_answer)
      : gateway_(gateway), on_answer_(std::move(on_answer)) {}

  void read() override;
  void compare_and_swap(cluster::Revision expected, const cluster::Configuration& next) override;

 private:
  void post(const Request& request);

  Gateway& gateway_;
  const OnAnswer on_answer_;
};

// For commands. Both wait, and throw Unavailable if one request takes longer than `patience`.
[[nodiscard]] cluster::Configuration read_register(Gateway& gateway, Duration patience);
// Swaps in what `change` makes of the register, until that changes nothing, and gives the result.
cluster::Configuration change_register(Gateway& gateway, Duration patience,
                                       const std::function<void(cluster::Configuration&)>& change);

}  // namespace strake::etcd

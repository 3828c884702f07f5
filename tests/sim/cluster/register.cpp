#include "sim/cluster/register.hpp"

#include <fmt/ranges.h>

namespace strake::sim {

void SimRegister::write(cluster::Configuration next) {
  value_ = {value_.revision + 1, std::move(next)};
  scheduler_.trace("register: term {}, primary {}, in sync {}", configuration().term,
                   configuration().primary, fmt::join(configuration().in_sync, " "));
}

void SimRegister::read(const cluster::Name& from, Answer answer) {
  ask(from, nullptr, std::move(answer));
}

void SimRegister::compare_and_swap(const cluster::Name& from, cluster::Revision expected,
                                   cluster::Configuration next, Answer answer) {
  ask(
      from,
      [this, expected, next = std::move(next)] {
        if (value_.revision == expected) write(next);
      },
      std::move(answer));
}

void SimRegister::ask(const cluster::Name& from, Action change, Answer answer) {
  if (paths_[from] == Path::loses_requests) return;
  const bool held = change && paths_[from] == Path::holds_requests;
  Action arrive = [this, from, change = std::move(change), answer = std::move(answer)] {
    if (change) change();
    if (paths_[from] == Path::loses_answers || paths_[from] == Path::loses_requests) return;
    scheduler_.post(delay(), [answer, value = value_] { answer(value); });
  };
  if (held) return held_.push_back(std::move(arrive));
  scheduler_.post(delay(), std::move(arrive));
}

void SimRegister::set_path(const cluster::Name& from, Path path) {
  constexpr std::array words{"is open", "holds swaps", "loses requests", "loses answers"};
  scheduler_.trace("{}'s path to the register {}", from, words.at(static_cast<std::size_t>(path)));
  paths_[from] = path;
}

void SimRegister::release() {
  for (Action& arrive : std::exchange(held_, {})) scheduler_.post(delay(), std::move(arrive));
}

}  // namespace strake::sim

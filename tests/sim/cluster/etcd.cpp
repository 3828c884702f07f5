#include "sim/cluster/etcd.hpp"

#include <fmt/ranges.h>

namespace strake::sim {

void Etcd::Client::begin(const cluster::Founding& founding) {
  if (!alive_) return;
  alive_ = std::make_shared<bool>();
  etcd_.instances_[voter_.founding.token].running.erase(name_);
  voter_ = {founding};
  listener_.on_voter(voter_);
}

void Etcd::Client::end() {
  leave();
  alive_.reset();
  listener_ = {};
}

void Etcd::Client::later(Action step) {
  const Duration delay =
      etcd_.scheduler_.dice().scale(etcd_.slowest_voter / 4, etcd_.slowest_voter);
  etcd_.scheduler_.post(delay, [alive = std::weak_ptr(alive_), step = std::move(step)] {
    if (!alive.expired()) step();
  });
}

void Etcd::Client::found(const cluster::Founding& founding,
                         const std::vector<cluster::Address>& seats) {
  begin(founding);
  if (const auto [entry, added] = etcd_.instances_.try_emplace(founding.token); added) {
    for (const cluster::Address& seat : seats) entry->second.seats.insert(seat.name);
  }
  later([this] { take_seat(); });
}

void Etcd::Client::join(const cluster::Founding& founding) {
  begin(founding);
  if (voter_.founding.token != 0) later([this] { try_to_join(false); });
}

void Etcd::Client::try_to_join(bool seat_removed) {
  Instance& instance = etcd_.instances_[voter_.founding.token];
  if (!etcd_.is_cut_off(name_) && etcd_.has_quorum(instance)) {
    if (std::exchange(seat_removed, true)) return take_seat();
    std::erase_if(instance.seats, [&](const cluster::Name& seat) {
      return seat == name_ || std::ranges::count(members, seat, &cluster::Address::name) == 0;
    });
  }
  later([this, seat_removed] { try_to_join(seat_removed); });
}

void Etcd::Client::take_seat() {
  Instance& instance = etcd_.instances_[voter_.founding.token];
  instance.seats.insert(name_);
  instance.running.insert(name_);
  voter_.seated = true;
  voter_.seats = {instance.seats.begin(), instance.seats.end()};
  etcd_.scheduler_.trace("{} votes in founding {}", name_, voter_.founding.number);
  listener_.on_voter(voter_);
}

void Etcd::Client::compare_and_swap(cluster::Revision expected,
                                    const cluster::Configuration& next) {
  ask([&etcd = etcd_, &instance = etcd_.instances_[voter_.founding.token], expected, next] {
    if (instance.value.revision != expected || instance.alarmed) return;
    instance.value = {expected + 1, next};
    etcd.newest_ = next;
    etcd.scheduler_.trace("register: term {}.{}, primary {}, in sync {}", next.term.founding,
                          next.term.number, next.primary, fmt::join(next.in_sync, " "));
  });
}

// A swap that has left its voter may take effect after that has died.
void Etcd::Client::ask(Action change) {
  const Path path = etcd_.paths_[name_];
  if (!voter_.seated || etcd_.is_cut_off(name_) || (change && path == Path::loses_swaps)) return;
  if (etcd_.instances_[voter_.founding.token].alarm_noticed && voter_.problem.empty()) {
    voter_.problem = "it has raised an alarm";
    listener_.on_voter(voter_);
  }
  const bool held = change && path == Path::holds_swaps;
  Action arrive = [&etcd = etcd_, name = name_, founding = voter_.founding,
                   change = std::move(change), answer = listener_.on_register] {
    const Instance& instance = etcd.instances_[founding.token];
    if (!etcd.has_quorum(instance)) return;
    if (change) change();
    if (etcd.paths_[name] >= Path::cut) return;
    etcd.scheduler_.post(etcd.delay(), [=, value = instance.value] { answer(founding, value); });
  };
  if (held) return etcd_.held_.push_back(std::move(arrive));
  etcd_.scheduler_.post(etcd_.delay(), std::move(arrive));
}

bool Etcd::has_quorum(const Instance& instance) {
  const auto reachable = [this](const cluster::Name& name) { return !is_cut_off(name); };
  return 2 * std::ranges::count_if(instance.running, reachable) > std::ssize(instance.seats);
}

void Etcd::set_path(const cluster::Name& from, Path path) {
  constexpr std::array words{"is open", "holds swaps",   "loses swaps",
                             "is cut",  "loses answers", "is blocked"};
  if (std::exchange(paths_[from], path) == path) return;
  scheduler_.trace("{}'s path to the register {}", from, words.at(static_cast<std::size_t>(path)));
}

void Etcd::release() {
  for (Action& arrive : std::exchange(held_, {})) scheduler_.post(delay(), std::move(arrive));
}

void Etcd::raise_alarm(bool noticed) {
  scheduler_.trace("etcd raises an alarm");
  for (auto& [token, instance] : instances_) {
    instance.alarmed = true;
    instance.alarm_noticed |= noticed;
  }
}

}  // namespace strake::sim

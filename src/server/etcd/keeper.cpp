#include "etcd/keeper.hpp"

#include <spdlog/spdlog.h>
#include <strake/errors.hpp>

#include "etcd/requests.hpp"
#include "folder/member_file.hpp"
#include "net/crypto.hpp"
#include "net/threads.hpp"

namespace strake::etcd {
namespace {

using namespace std::chrono_literals;

constexpr auto glance = 25ms;
constexpr auto between_checks = 500ms;
constexpr auto time_to_answer = 3s;
constexpr auto between_promotions = 100ms;
// A learner has no vote to lose, so one that gets nowhere begins again.
constexpr auto time_to_be_promoted = 20s;
constexpr auto rest_between_tries = 200ms;

}  // namespace

// Carries out one order, until it is replaced.
class Keeper::Run {
 public:
  Run(Keeper& keeper, const Order& order)
      : keeper_(keeper),
        stop_(order.replaced.get_token()),
        secret_(net::derive_secret(keeper.cluster_secret_,
                                   fmt::format("etcd {:016x}", order.founding.token))),
        first_seats_(order.first_seats),
        voter_{order.founding} {}

  void carry_out() {
    tell();
    while (!stop_.stop_requested()) {
      try {
        if (voter_.founding.token != 0) first_seats_.empty() ? join() : found();
      } catch (const std::exception& error) {
        voter_ = {.founding = voter_.founding, .problem = error.what()};
      }
      tell();
      rest(rest_between_tries);
    }
  }

 private:
  Program program(const Home::Start& start) {
    Program etcd = keeper_.home_.prepare(start);
    std::ranges::copy(keeper_.switchboard_.environment(),
                      std::back_inserter(etcd.environment.value()));
    return etcd;
  }

  void found() {
    Home::Start start{.secret = secret_, .founds = true};
    for (const cluster::Address& member : std::exchange(first_seats_, {})) {
      start.seats.push_back(member.name + '=' + peer_url(member));
    }
    Child etcd(program(start));
    watch(etcd);
  }

  void join() {
    const cluster::Address& self = keeper_.self_;
    std::optional<Gateway> others(std::in_place, secret_, others_addresses());
    Home::Start start{.secret = secret_};
    Seat own;
    for (const Seat& seat : take_seat(*others)) {
      if (seat.url == peer_url(self)) own = seat;
      start.seats.push_back((seat.id == own.id ? self.name : seat.id) + '=' + seat.url);
    }
    Child etcd(program(start));
    const auto has_read = std::make_shared<std::atomic<bool>>();  // A learner refuses to.
    for (const Time deadline = LeaseClock::now() + time_to_be_promoted; !*has_read;
         rest(between_promotions)) {
      if (stop_.stop_requested()) return;
      require_running(etcd);
      if (LeaseClock::now() > deadline && is_learner(*others, own)) {
        throw Unavailable("it cannot catch up with the others");
      }
      others->post(promotion_of(own), [](const Json* /*reply*/, const auto& /*why*/) {});
      own_.post(read_request(voter_.founding), [has_read](const Json* reply, const auto& /*why*/) {
        if (reply != nullptr) *has_read = true;
      });
    }
    others.reset();
    watch(etcd);
  }

  // The register is read first. That takes a quorum, and its list of members is never old.
  std::vector<Seat> take_seat(Gateway& others) {
    try {
      const Json reply = others.call(read_request(voter_.founding), time_to_answer, stop_);
      const std::vector<cluster::Address> members = registered_in(reply).configuration.members;
      if (std::ranges::count(members, keeper_.self_) == 0) {
        throw Unavailable("the register does not list this member");
      }
      remove_abandoned_learner(others);
      return enrol(others, keeper_.self_, members, stop_);
    } catch (const Unavailable& error) {
      throw Unavailable(fmt::format("the others give it no seat ({})", error.what()));
    }
  }

  // etcd takes one learner at a time. One whose member ran would have begun again by now.
  void remove_abandoned_learner(Gateway& others) {
    for (const Seat& seat : list_seats(others, stop_)) {
      if (!seat.learner) continue;
      const Time now = LeaseClock::now();
      if (std::exchange(learner_, seat.id) != seat.id) learner_seen_ = now;
      if (now > learner_seen_ + time_to_be_promoted) remove_seat(others, seat, stop_);
    }
  }

  bool is_learner(Gateway& others, const Seat& own) {
    try {
      return std::ranges::none_of(list_seats(others, stop_), [&](const Seat& seat) {
        return seat.id == own.id && !seat.learner;
      });
    } catch (const Unavailable&) {
      return false;
    }
  }

  std::vector<net::Address> others_addresses() {
    const MutexLock lock(keeper_.mutex_);
    std::vector<net::Address> addresses;
    for (const cluster::Address& member : keeper_.members_) {
      if (member != keeper_.self_) addresses.push_back(port_of(member, Port::etcd_clients));
    }
    return addresses;
  }

  // A voter that runs is kept whatever ails it, since the others may need its vote.
  void watch(Child& etcd) {
    voter_ = {.founding = voter_.founding, .seated = true};
    tell();
    for (Time due = LeaseClock::now(); !stop_.stop_requested(); rest(glance)) {
      require_running(etcd);
      if (LeaseClock::now() < due) continue;
      keeper_.home_.tend();
      check();
      due = LeaseClock::now() + between_checks;
    }
  }

  void check() {
    try {
      cluster::Names voters;
      for (const Seat& seat : list_seats(own_, stop_)) {
        if (!seat.learner && !seat.name.empty()) voters.push_back(seat.name);
      }
      std::ranges::sort(voters);
      voter_.seats = std::move(voters);
      const Json status = own_.call({"/v3/maintenance/status"}, time_to_answer, stop_);
      voter_.problem = status.value("/errors/0"_json_pointer, "");  // Such as an alarm.
    } catch (const Unavailable&) {
      voter_.problem = "it does not answer";
    }
    tell();
  }

  void require_running(Child& etcd) const {
    if (!etcd.running()) throw Error("it has ended: " + last_words(keeper_.home_.log()));
  }

  void tell() {
    const MutexLock lock(keeper_.mutex_);
    if (stop_.stop_requested() || told_ == voter_) return;
    if (!voter_.problem.empty() && (!told_ || told_->problem != voter_.problem)) {
      spdlog::warn("this member's etcd: {}", voter_.problem);
    }
    keeper_.seated_ = voter_.seated ? &own_ : nullptr;
    told_ = voter_;
    keeper_.events_.on_voter(voter_);
  }

  void rest(Duration span) {
    MutexLock lock(keeper_.mutex_);
    keeper_.resting_.wait_for(lock, stop_, span, [] { return false; });
  }

  Keeper& keeper_;
  const std::stop_token stop_;
  const std::string secret_;
  std::vector<cluster::Address> first_seats_;
  cluster::Voter voter_;
  std::optional<cluster::Voter> told_;
  std::string learner_;  // The id of the last that it found in its way, and when it first did.
  Time learner_seen_;
  Gateway own_{secret_, {etcd_listening_for(port_of(keeper_.self_, Port::etcd_clients))}};
};

Keeper::Keeper(const Directory& database, cluster::Address self, std::string cluster_secret,
               Events events)
    : self_(std::move(self)),
      cluster_secret_(std::move(cluster_secret)),
      events_(std::move(events)),
      home_(database, self_),
      thread_(net::start_thread("strake-keeper", [this] { work(); })) {}

Keeper::~Keeper() {
  MutexLock lock(mutex_);
  const std::stop_source last = order_.replaced;
  lock.unlock();
  last.request_stop();
}

void Keeper::set_members(std::vector<cluster::Address> members) {
  const MutexLock lock(mutex_);
  members_ = std::move(members);
}

std::optional<net::Address> Keeper::find_voter(std::string_view alias) {
  const MutexLock lock(mutex_);
  for (const cluster::Address& member : members_) {
    if (alias_of(member).to_string() == alias) return port_of(member, Port::etcd_peers);
  }
  return std::nullopt;
}

void Keeper::give(Order order) {
  const MutexLock lock(mutex_);
  seated_ = nullptr;
  std::exchange(order_, std::move(order)).replaced.request_stop();
}

void Keeper::read() {
  const MutexLock lock(mutex_);
  post(read_request(order_.founding));
}

void Keeper::compare_and_swap(cluster::Revision expected, const cluster::Configuration& next) {
  const MutexLock lock(mutex_);
  post(swap_request(order_.founding, expected, next));
}

void Keeper::post(const Request& request) {
  if (seated_ == nullptr) return;
  seated_->post(request,
                [this, founding = order_.founding](const Json* reply, const auto& /*why*/) {
                  try {
                    if (reply != nullptr) events_.on_register(founding, registered_in(*reply));
                  } catch (const std::exception& error) {
                    spdlog::error("cannot use what etcd holds: {}", error.what());
                  }
                });
}

// Only the destructor stops an order without giving another.
void Keeper::work() {
  for (;;) {
    MutexLock lock(mutex_);
    const Order order = order_;
    if (order.replaced.stop_requested()) return;
    lock.unlock();
    Run(*this, order).carry_out();
  }
}

}  // namespace strake::etcd

#include "runtime/cluster/member_loop.hpp"

#include <future>

#include <spdlog/spdlog.h>

#include "net/crypto.hpp"
#include "net/threads.hpp"
#include "runtime/cluster/desk.hpp"
#include "runtime/cluster/overview.hpp"

namespace strake::server {
namespace {

using namespace std::chrono_literals;
using cluster::Member;

constexpr std::size_t most_job_threads = 8;
// A client looks elsewhere soon after this, and should then be kept rather than sent back.
constexpr Duration longest_primary_silence = 120ms;
constexpr auto longest_handover = 4s;
constexpr auto usual_takeover = 2s;

}  // namespace

MemberLoop::MemberLoop(const Folder& folder, const Membership& membership, Disk& disk,
                       etcd::Gateway& gateway, Vitals& vitals, Alarm& alarm)
    : folder_(folder),
      membership_(membership),
      gateway_(gateway),
      vitals_(vitals),
      alarm_(alarm),
      links_(*context_, membership.member().name, net::public_key_of(folder.keys().tls),
             membership.secret(folder.keys())),
      port_(*context_, membership.member(), folder.keys().tls, membership.secret(folder.keys()),
            {std::bind_front(&MemberLoop::on_message, this),
             std::bind_front(&MemberLoop::on_command, this)}),
      register_(gateway,
                [this, context = context_](const cluster::Registered& registered) {
                  net::asio::post(*context, [this, registered] {
                    member_->on_register(registered, LeaseClock::now());
                    set_timer();
                  });
                }),
      jobs_({"strake-copy", most_job_threads}),
      desk_({"strake-desk"}) {
  member_.emplace(cluster::Settings{.name = membership.member().name}, disk, *this, register_,
                  LeaseClock::now());
}

void MemberLoop::start() {
  quiet_until_ = LeaseClock::now() + usual_takeover;
  set_timer();
  thread_ =
      net::start_thread("strake-member", [this] { alarm_.guard([this] { context_->run(); }); });
}

void MemberLoop::stop() {
  context_->stop();
  thread_ = {};
  jobs_.stop();
  desk_.stop();
}

void MemberLoop::post(Event event) {
  net::asio::post(*context_, [this, event = std::move(event)] {
    event(*member_, LeaseClock::now());
    set_timer();
  });
}

cluster::Status MemberLoop::status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

void MemberLoop::hand_over() {
  const auto refused = std::make_shared<std::atomic<bool>>(false);
  post([refused](Member& member, Time now) { *refused = member.switch_over({}, now).has_value(); });
  for (const Time deadline = LeaseClock::now() + longest_handover; LeaseClock::now() < deadline;
       std::this_thread::sleep_for(5ms)) {
    const cluster::Status now = status();
    const bool leads = now.role == cluster::Role::primary || now.role == cluster::Role::leaving;
    if (!leads || (*refused && now.heir.empty() && now.role == cluster::Role::primary)) return;
  }
}

std::uint64_t MemberLoop::random() { return net::random_number(); }

void MemberLoop::note(const std::string& event) { spdlog::info("{}", event); }

void MemberLoop::set_members(const std::vector<cluster::Address>& members) {
  links_.set_members(members);
  gateway_.set_members(ports_of(members, Port::etcd_clients));
  desk_.post([this, members] {
    try {
      Membership saved = Membership::required_of(folder_.path());
      if (std::exchange(saved.members, members) != members) saved.save(folder_.path());
    } catch (const std::exception& error) {
      spdlog::warn("cannot note who the members are: {}", error.what());
    }
  });
}

void MemberLoop::defer(std::function<void()> job, std::function<void(Time now)> done) {
  jobs_.post([this, job = std::move(job), done = std::move(done)]() mutable {
    alarm_.guard([&] {
      // What the job holds must be gone before the member hears that the store may be closed.
      std::exchange(job, nullptr)();
      post([done = std::move(done)](Member& /*member*/, Time now) { done(now); });
    });
  });
}

void MemberLoop::on_message(const cluster::Name& from, cluster::Message message) {
  const Time now = heard_[from] = LeaseClock::now();
  const bool is_report = std::holds_alternative<cluster::Report>(message);
  member_->on_message(from, std::move(message), now);
  if (is_report) look_round(now);
  set_timer();
}

void MemberLoop::on_command(Greeting greeting, std::function<void(const Answer&)> reply) {
  desk_.post([this, greeting = std::move(greeting), reply = std::move(reply)] {
    Answer begun = attend_to(greeting, folder_, membership_, vitals_);
    if (begun.failure) return reply(begun);
    post([answer = std::move(begun), request = greeting.request, reply](Member& member,
                                                                        Time now) mutable {
      const auto* switching = std::get_if<SwitchOver>(&request);
      if (const auto why =
              switching ? member.switch_over(switching->successor, now) : std::nullopt) {
        return reply({protocol::Failure{protocol::Cause::unavailable, *why}});
      }
      answer.status = member.status(now);
      reply(answer);
    });
  });
}

void MemberLoop::set_timer() {
  const Time due = member_->next_timer();
  if (due >= timer_due_) return;
  timer_due_ = due;
  timer_.expires_after(std::max(due - LeaseClock::now(), Duration::zero()));
  timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    timer_due_ = never;
    const Time now = LeaseClock::now();
    member_->on_timer(now);
    look_round(now);
    set_timer();
  });
}

void MemberLoop::look_round(Time now) {
  cluster::Status status = member_->status(now);
  std::optional<cluster::Address> elsewhere;
  for (const cluster::MemberStatus& member : status.members) {
    const bool takes_clients =
        member.role == cluster::Role::primary || member.role == cluster::Role::opening;
    // This member never hears from itself.
    if (member.address == status.primary && takes_clients &&
        now < heard_[member.address.name] + longest_primary_silence) {
      elsewhere = member.address;
    }
  }
  if (status.heir == membership_.member().name) elsewhere.reset();
  if (std::exchange(primary_elsewhere_, elsewhere) != elsewhere) on_primary_elsewhere(elsewhere);
  const bool removed =
      !status.members.empty() && std::ranges::count(status.members, membership_.member(),
                                                    &cluster::MemberStatus::address) == 0;
  vitals_.on_cluster_problems(
      removed ? std::vector<std::string>{"this member has been removed from the cluster; stop it"}
              : problems_in(status));
  log_obstacle(status, now);
  const std::scoped_lock lock(mutex_);
  status_ = std::move(status);
}

void MemberLoop::log_obstacle(const cluster::Status& status, Time now) {
  if (serving_primary(status)) {
    logged_obstacle_.clear();
  } else {
    if (now < quiet_until_) return;
    std::string obstacle = problems_in(status).front();
    if (obstacle == logged_obstacle_) return;
    spdlog::warn("{}", obstacle);
    logged_obstacle_ = std::move(obstacle);
  }
  quiet_until_ = now + usual_takeover;
}

}  // namespace strake::server

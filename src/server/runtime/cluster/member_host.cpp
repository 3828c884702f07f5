#include "runtime/cluster/member_host.hpp"

#include <spdlog/spdlog.h>
#include <boost/asio/post.hpp>
#include <nlohmann/json.hpp>

#include "base/codec.hpp"
#include "cluster/peers.hpp"
#include "files/private_file.hpp"
#include "folder/first_start.hpp"
#include "net/crypto.hpp"
#include "net/threads.hpp"
#include "runtime/cluster/overview.hpp"

namespace strake::server {
namespace {

using namespace std::chrono_literals;
using cluster::Member;

constexpr std::size_t most_job_threads = 16;
// A client looks elsewhere soon after this, and should then be kept rather than sent back.
constexpr Duration longest_primary_silence = 120ms;
constexpr Duration reach_counts_for = 1s;
constexpr Duration longest_handover = 4s;
constexpr Duration usual_takeover = 2s;
constexpr Duration sharing_interval = 250ms;
constexpr const char* unchecked_copy_file = "unchecked-copy";  // Empty.

std::optional<CommitNumber> newest_commit_of(const cluster::Address& member,
                                             const cluster::Status& status) {
  const auto found = std::ranges::find(status.members, member, &cluster::MemberStatus::address);
  return found != status.members.end() ? std::optional(found->commit) : std::nullopt;
}

std::optional<FirstStart> state_with(std::optional<CommitNumber> commit,
                                     const std::optional<Accounts>& accounts) {
  if (!commit || !accounts) return std::nullopt;
  return FirstStart{*commit, accounts->revision};
}

std::optional<CommitNumber> newest_backup_in(const ArchiveState& state) {
  return state.lacks_backup ? std::nullopt : state.needed_from;
}

}  // namespace

MemberHost::MemberHost(const MemberResources& resources, MemberFile file, Routing& routing,
                       Listener& listener, std::function<void()> leave)
    : resources_(resources),
      self_(file.self),
      secret_(file.secret(resources.folder.keys())),
      process_(net::random_number()),
      leave_(std::move(leave)),
      listener_(listener),
      strays_(routing.strays()),
      store_(resources, routing, listener, *this),
      file_(std::move(file)),
      port_(context_, self_, resources.folder.keys().tls, secret_, process_,
            {std::bind_front(&Links::on_called_by, &links_),
             std::bind_front(&MemberHost::on_command, this)}),
      links_(context_, self_, net::public_key_of(resources.folder.keys().tls), secret_, process_,
             {std::bind_front(&MemberHost::on_post, this),
              [this](const cluster::Name& name, const Reach& reach) { port_.send(name, reach); },
              [this](const cluster::Name& from, cluster::Lane lane) {
                post([=, this](Time now) { member_->on_link_lost(from, lane, now); });
              },
              [this] { return holds() ? store_.challenge(old_logins_) : std::nullopt; },
              std::bind_front(&MemberHost::on_other_generation, this)}),
      keeper_(resources.folder.directory(), self_, secret_,
              {[this](const cluster::Voter& voter) {
                 post([=, this](Time now) { member_->on_voter(voter, now); });
               },
               [this](const cluster::Founding& founding, const cluster::Registered& registered) {
                 post([=, this](Time now) { member_->on_register(founding, registered, now); });
               }}),
      member_(std::make_unique<Member>(cluster::Settings{.lineage = resources.lineage},
                                       file_.membership, resources.disk, static_cast<Host&>(*this),
                                       keeper_, LeaseClock::now())),
      jobs_({"strake-copy", most_job_threads}) {
  routing.visit([this](Routing::State& route) {
    route.on_unserved = std::bind_front(&MemberHost::hear, this);
    route.on_reader = [this] { tell(&Member::on_reader); };
    route.on_admitted = std::bind_front(&MemberHost::on_admitted, this);
  });
}

void MemberHost::start(std::string metrics_address) {
  const MutexLock lock(mutex_);
  metrics_address_ = std::move(metrics_address);
  const Directory& folder = resources_.folder.directory();
  first_start_ = take_first_start(folder, file_);
  granted_elsewhere_until_ = LeaseClock::now() + first_start_outstanding(folder, file_);
  unchecked_copy_ = folder.contains(unchecked_copy_file);
  if (unchecked_copy_) member_->on_unchecked_copy();
  member_->on_archive_sought(lookout_.wait(), /*lacks=*/false, LeaseClock::now());
  quiet_until_ = LeaseClock::now() + usual_takeover;
  set_members(file_.membership.members);
  set_timer();
  thread_ = net::start_thread("strake-member", [this] {
    set_priority(Priority::urgent);
    resources_.alarm.guard([this] { context_.run(); });
  });
}

void MemberHost::stop() {
  context_.stop();
  thread_ = {};
  for (JobPool* pool : {&commands_, &background_jobs_, &jobs_}) pool->stop();
  store_.stop();
  member_.reset();
}

void MemberHost::finish() { store_.finish(); }

std::optional<DurablePosition> MemberHost::position_to_anchor() {
  if (!has_taken_part_) {
    const cluster::Status now = status();
    const auto own = std::ranges::find(now.members, self_, &cluster::MemberStatus::address);
    has_taken_part_ = serving_primary(now) && own != now.members.end() && own->doubt.empty() &&
                      cluster::has_open_store(own->role);
  }
  return has_taken_part_ ? store_.durable_position() : std::nullopt;
}

void MemberHost::hand_over() {
  const auto refused = std::make_shared<std::atomic<bool>>(false);
  post([this, refused](Time now) { *refused = member_->switch_over({}, now).has_value(); });
  for (const Time deadline = LeaseClock::now() + longest_handover; LeaseClock::now() < deadline;
       std::this_thread::sleep_for(5ms)) {
    const cluster::Status now = status();
    if (*refused && now.heir.empty() && now.role != cluster::Role::leaving) return;
    // Until the successor serves, it may need this member's vote in etcd.
    if (serving_primary(now).value_or(self_) != self_) return;
    const auto is_gone = [&](const cluster::MemberStatus& member) {
      return member.address == self_ || member.role == cluster::Role::unknown;
    };
    if (std::ranges::all_of(now.members, is_gone)) return;
  }
}

cluster::Status MemberHost::status() const {
  const MutexLock lock(mutex_);
  return status_;
}

MemberFile MemberHost::file() const {
  const MutexLock lock(mutex_);
  return file_;
}

std::optional<std::string> MemberHost::status_json() {
  const auto own = store_.status_json();
  if (!own) return std::nullopt;
  auto json = nlohmann::ordered_json::parse(*own);
  const cluster::Status now = status();
  json["cluster"] = to_json(now);
  json["cluster"]["serving"] = serving_primary(now) == self_;
  return json.dump(-1, ' ', true, nlohmann::ordered_json::error_handler_t::replace);
}

void MemberHost::add_to(core::HostReport& report) {
  const MutexLock lock(mutex_);
  report.metrics_address = metrics_address_;
  resources_.anchor.add_to(report);
  std::ranges::move(problems_in(status_), std::back_inserter(report.problems));
  lookout_.add_problems_to(report.problems);
  left_archives_.add_to(report);
}

std::uint64_t MemberHost::random() { return net::random_number(); }

void MemberHost::note(const std::string& event) { spdlog::info("{}", event); }

void MemberHost::set_members(const std::vector<cluster::Address>& members) {
  links_.set_members(members);
  keeper_.set_members(members);
  std::vector<std::string> listed;
  listed.reserve(members.size());
  listed.reserve(members.size());
  for (const cluster::Address& member : members) listed.push_back(member.for_clients);
  store_.list_members(std::move(listed));
}

template <class Call>
void MemberHost::deliver(Call call) {
  if (dissolved_) return;
  call(LeaseClock::now());
  set_timer();
}

void MemberHost::post(Event event) {
  net::asio::post(context_, [this, event = std::move(event)] { deliver(std::cref(event)); });
}

void MemberHost::tell(StoreHost::Event event) {
  post([this, event = std::move(event)](Time now) { event(*member_, now); });
}

void MemberHost::defer(std::function<void()> job, Event done) {
  jobs_.post([this, job = std::move(job), done = std::move(done)]() mutable {
    resources_.alarm.guard([&] {
      // What the job holds must be gone before the member hears that the store may be closed.
      std::exchange(job, nullptr)();
      post(std::move(done));
    });
  });
}

void MemberHost::save(const cluster::Membership& membership) {
  change_file([&](MemberFile& next) { next.membership = membership; });
}

void MemberHost::change_file(const std::function<void(MemberFile&)>& change) {
  const MutexLock changing(changing_file_);
  MemberFile next = file();
  change(next);
  next.write(resources_.folder.directory());
  const MutexLock lock(mutex_);
  file_ = std::move(next);
}

void MemberHost::open_store(AsMember how) {
  lost_commit_.reset();
  store_.open(how);
}

void MemberHost::on_lost_commit(const std::string& reason) {
  post([this, reason](Time now) {
    lost_commit_ = reason;
    look_round(now);
  });
}

void MemberHost::on_post(const cluster::Name& from, Post post) {
  if (auto* message = std::get_if<cluster::Message>(&post)) {
    deliver([&](Time now) {
      heard_[from].time = now;
      const bool is_report = std::holds_alternative<cluster::Report>(*message);
      member_->on_message(from, std::move(*message), now);
      if (is_report) look_round(now);
    });
  } else if (const auto* reach = std::get_if<Reach>(&post)) {
    heard_[from].reach = *reach;
  } else if (const auto* client = std::get_if<SentOn>(&post)) {
    strays_.expect(*client, LeaseClock::now());
  } else if (const auto* idle = std::get_if<Idle>(&post)) {
    port_.confirm(from, idle->process);
  } else if (const auto* login = std::get_if<OldLogin>(&post)) {
    keep(*login);
  } else if (!take_archive_post(from, post)) {
    background_jobs_.post(
        std::bind_front(&MemberHost::take_archive_state, this, from, std::get<ArchiveState>(post)));
  }
}

// A former primary may have been told of a backup that its successor has not heard of.
void MemberHost::take_archive_state(const cluster::Name& from, const ArchiveState& state) {
  const Directory& folder = resources_.folder.directory();
  const cluster::Name primary = serving_primary(status()).value_or(cluster::Address()).name;
  try {
    const ArchiveState own = ArchiveState::read(folder, state.history);
    const auto theirs = newest_backup_in(state);
    const auto ours = newest_backup_in(own);
    if (primary == from && own != state && theirs >= ours) state.write(folder);
    if (primary == self_.name && theirs && theirs > ours) store_.note_backup(*theirs);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the archiver reports this.
  }
}

void MemberHost::share_archive_state() {
  background_jobs_.post([this] {
    try {
      store_.follow_archive();
      if (!resources_.archive->place()) return;
      share_written_archive();
      lookout_.look_for_skip();
      const auto state =
          ArchiveState::read(resources_.folder.directory(), file().membership.history);
      post([this, state](Time /*now*/) {
        for (const auto& [name, heard] : heard_) port_.send(name, state);
      });
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the archiver reports this.
    }
  });
}

// A stranger's calls count for nothing, or anyone could move the primary.
void MemberHost::share_client_sent_on() {
  background_jobs_.post([this] {
    const Time began = LeaseClock::now();
    const auto sample = strays_.take_sample(began);
    // The listener has decoded it before.
    if (!sample || !store_.accepts_account(decode<protocol::Hello>(sample->hello.bytes()))) return;
    post([this, began, client = sample->client](Time now) {
      if (now > began + reach_counts_for) return;
      for (const auto& [name, heard] : heard_) port_.send(name, client);
    });
  });
}

void MemberHost::set_timer() {
  const Time due = member_->next_timer();
  if (due >= timer_due_) return;
  timer_due_ = due;
  timer_.expires_after(std::max(due, LeaseClock::now()) - LeaseClock::now());
  timer_.async_wait([this](boost::system::error_code moved) {
    if (moved) return;
    timer_due_ = never;
    deliver([this](Time now) {
      member_->on_timer(now);
      look_round(now);
    });
  });
}

cluster::Status MemberHost::status_at(Time now) {
  cluster::Status status = member_->status(now);
  add_broken_links(status, [this](const cluster::Name& from) {
    return from == self_.name ? links_.working() : heard_[from].reach.working;
  });
  add_other_versions(status, links_.of_other_versions());
  for (const cluster::Name& name : port_.cloned()) {
    status.other_problems.push_back(
        fmt::format("{}{}, and is ignored; stop it", clone_problem, name));
  }
  std::ranges::copy(links_.other_generations(), std::back_inserter(status.other_problems));
  if (strays_.found(now)) {
    status.can_lose_one = false;
    status.other_problems.push_back(
        fmt::format("some clients reach a standby but cannot reach {} at {}; check the network, "
                    "its firewalls and its names",
                    self_.name, self_.for_clients));
  }
  return status;
}

void MemberHost::look_round(Time now) {
  // Without a lease it may have been deposed, and then the commit is a successor's.
  if (lost_commit_ && member_->may_serve(now)) {
    member_->on_lost_commit(*lost_commit_, now);
    lost_commit_.reset();
  }
  cluster::Status status = status_at(now);
  consult_archive(status, now);
  forget_checked_copy(status);
  use_first_start(status, now);
  use_deferred_vouch(status, now);
  direct_clients(status, now);
  if (const bool in = member_->in_serving_quorum(now); std::exchange(in_serving_quorum_, in) != in)
    store_.note_quorum(in);
  strays_.judge(status.role == cluster::Role::primary, listener_.connections() > 0, now);
  judge_reach(now);
  member_->on_disk_trouble(pulse_.take(now), now);
  log_obstacle(status, now);
  if (now >= share_at_) {
    share_at_ = now + sharing_interval;
    share_archive_state();
    share_client_sent_on();
    share_old_logins();
  }
  const MutexLock lock(mutex_);
  status_ = std::move(status);
}

bool MemberHost::remember_unchecked_copy() try {
  replace_file(resources_.folder.directory(), unchecked_copy_file, "");
  return true;
} catch (const Error& error) {
  spdlog::warn("cannot take a copy of the database: {}", error.what());
  return false;
}

void MemberHost::forget_checked_copy(const cluster::Status& status) {
  const auto own = std::ranges::find(status.members, self_, &cluster::MemberStatus::address);
  if (own == status.members.end() || status.role == cluster::Role::recovering) return;
  const bool unchecked = !has_open_store(status.role) || own->checks_copy;
  if (!std::exchange(unchecked_copy_, unchecked) || unchecked) return;
  background_jobs_.post([&folder = resources_.folder] {
    try {
      folder.directory().remove(unchecked_copy_file);
    } catch (const Error& error) {
      spdlog::warn("{}", error.what());
    }
  });
}

void MemberHost::use_first_start(const cluster::Status& status, Time now) {
  if (status.role == cluster::Role::recovering || !first_start_) return;
  const auto state = state_with(newest_commit_of(self_, status), store_.accounts());
  if (std::exchange(first_start_, {}) != state || file().membership.stage != cluster::Stage::alone)
    return;
  if (const auto refusal = member_->vouch(now)) spdlog::warn("{}", *refusal);
}

void MemberHost::consult_archive(const cluster::Status& status, Time now) {
  lookout_.advance(status, self_, [this] { return member_->outline(); }, now);
  answer_archive_posts();
  member_->on_archive_read(lookout_.is_ahead(), now);
  member_->on_archive_sought(lookout_.wait(), lookout_.lacks_archive(), now);
  const auto could_archive = [](const cluster::MemberStatus& member) {
    return member.in_sync && member.trouble == cluster::Trouble::none && !member.lacks_archive;
  };
  if (resources_.options.archive_required.value_or(false) && lookout_.lacks_archive() &&
      serving_primary(status) == self_) {
    const auto heir = std::ranges::find_if(status.members, could_archive);
    if (heir != status.members.end()) std::ignore = member_->switch_over(heir->address.name, now);
  }
}

void MemberHost::use_deferred_vouch(const cluster::Status& status, Time now) {
  if (serving_primary(status) && !has_lost_etcd(status)) vouch_deferred_ = false;
  if (!vouch_deferred_ || status.role == cluster::Role::recovering || lookout_.is_awaited(now))
    return;
  if (const auto refusal = vouch(now)) spdlog::warn("{}", *refusal);
}

void MemberHost::direct_clients(const cluster::Status& status, Time now) {
  protocol::Failure rejection{protocol::Cause::not_primary, obstacle_in(status)};
  for (const cluster::MemberStatus& member : status.members) {
    const bool takes_clients =
        member.role == cluster::Role::primary || member.role == cluster::Role::opening;
    const auto heard = heard_.find(member.address.name);
    if (member.address == status.primary && takes_clients && status.heir != self_.name &&
        heard != heard_.end() && now < heard->second.time + longest_primary_silence) {
      rejection.holder = member.address.for_clients;
      rejection.message =
          fmt::format("the primary is {}, at {}", member.address.name, rejection.holder);
    }
  }
  if (std::exchange(rejection_, rejection.message) != rejection.message)
    store_.reject_with(std::move(rejection));
}

// The other members stand in for the clients. One that fails alone may be at fault itself.
void MemberHost::judge_reach(Time now) {
  bool tried = false;
  bool reached = false;
  for (const auto& [name, heard] : heard_) {
    if (now > heard.time + reach_counts_for) continue;
    tried = true;
    reached |= heard.reach.reached;
  }
  const bool unreachable = (tried && !reached) || strays_.nobody_arrives(now);
  if (std::exchange(unreachable_, unreachable) != unreachable)
    member_->on_unreachable(unreachable, now);
}

void MemberHost::log_obstacle(const cluster::Status& status, Time now) {
  if (serving_primary(status)) {
    logged_obstacle_.clear();
  } else {
    if (now < quiet_until_ || obstacle_in(status) == logged_obstacle_) return;
    logged_obstacle_ = obstacle_in(status);
    spdlog::warn("{}", logged_obstacle_);
  }
  quiet_until_ = now + usual_takeover;
}

}  // namespace strake::server

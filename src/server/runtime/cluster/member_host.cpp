#include "runtime/cluster/member_host.hpp"

#include <nlohmann/json.hpp>

#include "core/status.hpp"
#include "runtime/cluster/overview.hpp"

namespace strake::server {

using cluster::Member;

MemberHost::MemberHost(const Grounds& grounds, const Membership& membership, etcd::Gateway& gateway,
                       net::asio::io_context& door_context, net::asio::ip::tcp::acceptor acceptor,
                       std::size_t capacity)
    : MemberLoop(grounds.folder, membership, grounds.disk, gateway, grounds.vitals, grounds.alarm),
      grounds_(grounds),
      door_context_(door_context),
      reception_(door_context),
      roster_(grounds.folder, accounts_log()),
      door_(door_context, std::move(acceptor), grounds.folder, roster_, capacity, grounds.workers,
            door_listener()),
      steps_({"strake-store"}) {
  start();
}

// NOLINTNEXTLINE(bugprone-exception-escape): failing here is a crash, which recovery handles.
MemberHost::~MemberHost() {
  stop();
  steps_.stop();
  dismiss_clients();
  end();
  open_.reset();
}

std::string MemberHost::status_json() {
  std::unique_lock lock(store_mutex_);
  core::Report report;
  if (serving_ != nullptr) {
    if (const auto served = serving_->report()) report = *served;
  } else if (open_) {
    report.state = {.history = open_->store().history(),
                    .commit = open_->store().newest().commit()};
  }
  const StoreStatus store = open_ ? open_->store().status() : StoreStatus{};
  lock.unlock();
  auto json = nlohmann::ordered_json::parse(report.to_json(store, grounds_.vitals.report()));
  const cluster::Status cluster = status();
  json["cluster"] = to_json(cluster);
  json["cluster"]["role"] = describe(cluster.role);
  return json.dump();
}

void MemberHost::in_turn(std::function<void()> step) {
  steps_.post([this, step = std::move(step)] {
    if (!grounds_.alarm.sounded()) grounds_.alarm.guard(step);
  });
}

void MemberHost::open_store() {
  in_turn([this] {
    const auto has_none = [this](const std::string& why) {
      post([why](Member& member, Time now) { member.on_no_store(why, now); });
    };
    try {
      auto opened = std::make_unique<MemberStore>(grounds_, store_listener());
      const std::scoped_lock lock(store_mutex_);
      open_ = std::move(opened);
    } catch (const NotFound&) {
      return has_none("its folder has none");
    } catch (const Corrupt& error) {
      return has_none(error.what());
    }
    post([this, opened = open_.get()](Member& member, Time now) {
      listening_to_store_ = true;
      member.on_opened(opened->store(), opened->driver(), now);
    });
  });
}

MemberStore::Listener MemberHost::store_listener() {
  const auto relay = [this](auto event) {
    return [this, event](const auto&... details) {
      post([this, event, details...](Member& member, Time now) {
        if (listening_to_store_) std::invoke(event, member, details..., now);
      });
    };
  };
  return {relay(&Member::on_group), relay(&Member::on_forced), relay(&Member::on_published)};
}

void MemberHost::close_store() {
  listening_to_store_ = false;
  in_turn([this] {
    dismiss_clients();
    std::unique_lock lock(store_mutex_);
    auto closing = std::move(open_);
    lock.unlock();
    closing.reset();
    post(&Member::on_closed);
  });
}

void MemberHost::start_serving() {
  in_turn([this] {
    open_->serve([this] { return may_serve(); });
    const std::scoped_lock lock(store_mutex_);
    serving_ = open_->service();
    net::asio::post(door_context_, [this, service = serving_] { let_in(service); });
  });
}

void MemberHost::resume_serving() {
  in_turn([this] {
    if (serving_ != nullptr) serving_->resume();
  });
}

void MemberHost::warn_clients(const cluster::Address& heir) {
  in_turn([this, heir] {
    if (serving_ != nullptr) {
      serving_->warn({.cause = protocol::Cause::moving,
                      .message = "the primary is about to hand over to " + heir.name,
                      .holder = heir.for_clients});
    }
    post(&Member::on_clients_warned);
  });
}

void MemberHost::stop_serving(const std::optional<cluster::Address>& successor) {
  in_turn([this, successor] {
    if (!successor) return dismiss_clients();
    stop_admitting();
    const protocol::Failure notice{.cause = protocol::Cause::leaving,
                                   .message = "the primary is handing over to " + successor->name,
                                   .holder = successor->for_clients};
    open_->service()->recall(notice, [this](Time last_lost) {
      post([last_lost](Member& member, Time now) { member.on_leases_returned(last_lost, now); });
    });
  });
}

void MemberHost::stop_admitting() {
  const std::scoped_lock lock(store_mutex_);
  serving_ = nullptr;
  admitting_ = false;
}

void MemberHost::dismiss_clients() {
  stop_admitting();
  if (ServiceHost* service = open_ ? open_->service() : nullptr) {
    service->stop({protocol::Cause::not_primary, "this member is no longer the primary"});
  }
}

void MemberHost::on_primary_elsewhere(const std::optional<cluster::Address>& primary) {
  net::asio::post(door_context_, [this, primary] { reception_.direct_to(primary); });
}

Roster::Log MemberHost::accounts_log() {
  return {.read =
              [this] {
                const std::scoped_lock lock(store_mutex_);
                return open_ ? open_->store().accounts() : AccountsRecord{};
              },
          .append =
              [this](AccountsRecord accounts) {
                const std::scoped_lock lock(store_mutex_);
                return serving_ != nullptr ? open_->driver().append_accounts(std::move(accounts))
                                           : Admission::later;
              }};
}

Door::Listener MemberHost::door_listener() {
  return {.admit =
              [this](Guest guest, protocol::Hello hello) {
                const std::scoped_lock lock(store_mutex_);
                admitting_ ? serving_->admit(std::move(guest), std::move(hello))
                           : reception_.receive(std::move(guest), std::move(hello));
              },
          .on_revoked =
              [this](std::string_view account) {
                reception_.on_revoked(account);
                const std::scoped_lock lock(store_mutex_);
                if (serving_ != nullptr) serving_->on_revoked(account);
              },
          .excuse = [this]() -> std::optional<protocol::Failure> {
            const std::scoped_lock lock(store_mutex_);
            return admitting_ ? std::nullopt : std::optional(reception_.direction());
          }};
}

void MemberHost::let_in(const ServiceHost* service) {
  roster_.log_again();
  door_.end_revoked_sessions();
  const std::scoped_lock lock(store_mutex_);
  if (serving_ != service) return;
  admitting_ = true;
  for (auto& [guest, hello] : reception_.release())
    serving_->admit(std::move(guest), std::move(hello));
}

}  // namespace strake::server

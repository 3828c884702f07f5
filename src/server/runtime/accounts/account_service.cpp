#include "runtime/accounts/account_service.hpp"

#include <future>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "accounts/grant_request.hpp"
#include "core/rights/catalogue_names.hpp"
#include "folder/inherited_accounts.hpp"
#include "model/grant_events.hpp"
#include "net/threads.hpp"

namespace strake::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration check_interval = 200ms;
constexpr Duration poll_interval = 10ms;

}  // namespace

AccountService::AccountService(const Folder& folder, const Store& store, Accounts accounts,
                               ServiceHost& host, ServerHealth& server_health,
                               ArchiveSteward archive, Alarm& alarm)
    : folder_(folder),
      host_(host),
      server_health_(server_health),
      archive_(std::move(archive)),
      active_accounts_(std::move(accounts)),
      imported_(store.accounts().has_value()),
      thread_(net::start_thread("strake-accounts",
                                [this, &alarm] { alarm.guard([this] { run(); }); })) {
  server_health_.set_grant_changer([this](const NotedGrantChange& change) {
    const auto promise = std::make_shared<std::promise<protocol::Reply>>();
    auto outcome = promise->get_future();
    add_job([this, change, promise] { promise->set_value(carry_out(change)); });
    return outcome;
  });
}

AccountService::~AccountService() {
  server_health_.set_grant_changer(nullptr);
  const MutexLock lock(mutex_);
  stopping_ = true;
  changed_.notify_one();
}

void AccountService::submit(AccountRequest request, Reply reply) {
  add_job([this, request = std::move(request), reply = std::move(reply)] {
    reply(carry_out(request));
  });
}

void AccountService::add_job(Job job) {
  const MutexLock lock(mutex_);
  jobs_.push_back(std::move(job));
  changed_.notify_one();
}

void AccountService::run() {
  try {
    while (!stopping_) {
      tend_archive();
      tend_names();
      if (const auto job = next_job()) {
        (*job)();
      } else if (!stopping_) {
        import_accounts();
        check_keys();
      }
    }
  } catch (const Stopped&) {  // NOLINT(bugprone-empty-catch): the command asks whoever is next.
  }
}

std::optional<AccountService::Job> AccountService::next_job() {
  MutexLock lock(mutex_);
  changed_.wait_for(lock, check_interval,
                    [&]() STRAKE_REQUIRES(mutex_) { return stopping_ || !jobs_.empty(); });
  if (stopping_ || jobs_.empty()) return std::nullopt;
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

CommandReply AccountService::carry_out(const AccountRequest& request) {
  const bool of_archive = request.kind == AccountRequest::Kind::change_archive;
  if (of_archive && archive_.is_outdated()) {
    return protocol::Failure{protocol::Cause::not_primary, "it is changing its archive"};
  }
  if (auto refusal = refusal_of(request, active_accounts_.accounts())) return *refusal;
  const auto record = revoked_salts_.contains(request.salt)
                          ? std::nullopt
                          : record_for(request, active_accounts_.accounts(), folder_.keys());
  if (record) {
    if (!import_accounts() || !log(*record)) return no_room_for_accounts();
    const bool revoked = request.kind == AccountRequest::Kind::revoke;
    if (revoked) revoked_salts_.insert(request.salt);
    if (!of_archive)
      spdlog::info("the account {} is {}", request.name, revoked ? "revoked" : "added");
  }
  AccountAnswer answer = answer_to(request, active_accounts_.accounts(), record.has_value());
  // One that finds nothing to do may be repeating a command that was killed.
  if (imported_ && (request.kind != AccountRequest::Kind::find || !answer.salt)) {
    answer.unarchived = archive_.await_archive(active_accounts_.accounts().revision);
  }
  return answer;
}

protocol::Reply AccountService::carry_out(NotedGrantChange noted) {
  std::optional<AccountRecord> record;
  try {
    record = record_for(noted, active_accounts_.accounts());
  } catch (const NotFound& error) {
    return protocol::Failure{protocol::Cause::not_found, error.what()};
  } catch (const AlreadyExists& error) {
    return protocol::Failure{protocol::Cause::already_exists, error.what()};
  } catch (const Misuse& error) {
    return protocol::Failure{protocol::Cause::misuse, error.what()};
  }
  if (record) {
    const Grant* grant = grant_in(noted.change);
    if (grant != nullptr) host_.names().read_ahead(/*eager=*/true);
    noted.note.event =
        event_of(noted.change, grant != nullptr ? host_.names().describe(grant->resource) : "");
    record->change = noted;
    if (!import_accounts() || !log(*record)) return no_room_for_accounts();
    spdlog::info("{}", noted.note.event);
  }
  return protocol::GrantsChanged{record.has_value(),
                                 archive_.await_archive(active_accounts_.accounts().revision)};
}

// So that an error, which cannot wait for the disk, has the name of its file.
void AccountService::tend_names() {
  const auto is_limited = [](const auto& entry) { return entry.second.role == Role::limited; };
  host_.names().read_ahead(std::ranges::any_of(active_accounts_.accounts().by_name, is_limited));
}

bool AccountService::import_accounts() {
  if (imported_) return true;
  imported_ = log(as_record(active_accounts_.accounts()));
  if (imported_) remove_inherited_accounts(folder_.directory());
  return imported_;
}

bool AccountService::log(const AccountRecord& record) {
  for (;; std::this_thread::sleep_for(poll_interval)) {
    const auto promise = std::make_shared<std::promise<Admission>>();
    auto outcome = promise->get_future();
    active_accounts_.begin(record);
    host_.change_accounts(record,
                          [promise](Admission admission) { promise->set_value(admission); });
    while (outcome.wait_for(poll_interval) != std::future_status::ready) {
      if (stopping_) throw Stopped();
    }
    const Admission admission = outcome.get();
    active_accounts_.end(record, admission == Admission::granted);
    if (admission != Admission::later) return admission == Admission::granted;
    if (stopping_) throw Stopped();
  }
}

void AccountService::check_keys() {
  try {
    folder_.check_keys();
    // An earlier release's `strake user` asks for that file, and then edits it to no effect.
    if (!imported_ || !folder_.directory().contains(accounts_file))
      return server_health_.on_keys(std::nullopt);
    server_health_.on_keys(fmt::format(
        "{} no longer counts; remove it, and repeat any change with this release's `strake user`",
        (folder_.path() / accounts_file).string()));
  } catch (const Error& error) {
    server_health_.on_keys(fmt::format("keeping the keys as they were: {}", error.what()));
  }
}

void AccountService::tend_archive() {
  if (const auto record = archive_.record_for(active_accounts_.accounts()); record && imported_) {
    std::ignore = log(*record);  // Without room, it is tried again.
  }
  archive_.follow(active_accounts_.accounts());
}

}  // namespace strake::server

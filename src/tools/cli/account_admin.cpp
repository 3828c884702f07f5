#include "cli/account_admin.hpp"

#include <thread>

#include <fmt/core.h>
#include <strake/database.hpp>

#include "cli/server_call.hpp"
#include "folder/errors.hpp"
#include "folder/member_file.hpp"
#include "net/crypto.hpp"
#include "store/state/root.hpp"

namespace strake::cli {
namespace {

constexpr std::chrono::seconds servers_patience{30};  // It may be recovering.
constexpr std::chrono::seconds clusters_patience{10};
constexpr std::chrono::seconds members_patience{5};  // Another may have taken over by then.
// A shorter one might run out of time, and hide why the others failed.
constexpr std::chrono::seconds shortest_try{1};
constexpr std::chrono::milliseconds retry_interval{20};

}  // namespace

net::Url AccountAdmin::url(const std::string& name) {
  try {
    return folder_.url(name, {});
  } catch (const Error&) {
    // A member may be behind, or have no store yet.
    if (!MemberFile::is_in(folder_.directory()) || !net::is_account_name(name)) throw;
    reading_ = true;
  }
  const auto salt = ask({AccountRequest::Kind::find, name}).salt;
  if (!salt) report_no_account(name);
  return folder_.url(name, *salt, {});
}

net::Url AccountAdmin::add(const std::string& name, Role role) {
  const AccountRequest request{AccountRequest::Kind::add, name, new_salt(), role};
  check_request(request);
  if (ask(request).salt.value_or(request.salt) != request.salt) {
    throw AlreadyExists(fmt::format(
        "there is an account named {}; revoke it first to change its role or secret", name));
  }
  return (stopped_ ? stopped_->folder() : folder_).url(name, request.salt, {});
}

void AccountAdmin::revoke(const std::string& name) {
  const auto salt =
      net::is_account_name(name) ? ask({AccountRequest::Kind::find, name}).salt : std::nullopt;
  if (!salt || !(ask({AccountRequest::Kind::revoke, name, *salt}).changed || in_doubt_))
    report_no_account(name);
}

bool AccountAdmin::change_archive(const ArchiveSetting& archive) {
  return ask({.kind = AccountRequest::Kind::change_archive, .archive = archive}).changed;
}

Holdings AccountAdmin::holdings() {
  const std::optional<net::Address> address = open();
  if (!address) return stopped_.value().holdings();
  const Accounts accounts = folder_.accounts();
  if (accounts.by_name.empty()) throw Denied("no account remains");
  Database server =
      Database::connect(folder_.url(accounts.by_name.begin()->first, *address).to_string(),
                        {.timeout = clusters_patience, .label = "strake user revoke"});
  return {server.check_outs(), server.revisions()};
}

void AccountAdmin::replace_keys() {
  if (MemberFile::is_in(folder_.directory())) {
    throw WrongFolder(
        "the members of a cluster share its keys; run `strake cluster dissolve`, rekey the server "
        "that is left, and make the cluster again");
  }
  if (open()) {
    throw FolderInUse(fmt::format("{} is in use by another server. Stop that one first",
                                  folder_.path().string()));
  }
  stopped_->replace_keys();
}

void AccountAdmin::close(const server::OnUnarchived& on_unarchived) {
  if (stopped_) return stopped_->close(on_unarchived);
  if (unarchived_) on_unarchived(*unarchived_);
}

std::optional<net::Address> AccountAdmin::open() {
  if (stopped_) return std::nullopt;
  Descriptor turn = folder_.take_turn();
  folder_ = Folder(folder_.directory());  // Its keys may have been replaced.
  auto address = folder_.announced();
  if (MemberFile::is_in(folder_.directory())) return member_to_ask(address);
  if (!address) stopped_.emplace(folder_, std::move(turn));
  return address;
}

net::Address AccountAdmin::member_to_ask(const std::optional<net::Address>& own) {
  if (const auto named = std::exchange(primary_, {})) return *named;
  if (own) return *own;
  if (!reading_) {
    throw Unavailable(
        "this member of the cluster is stopped; use the folder of one that is running");
  }
  const auto members = MemberFile::read(folder_.directory()).membership.members;
  return port_of(members.at(net::random_number() % members.size()), Port::clients);
}

AccountAnswer AccountAdmin::ask(const AccountRequest& request) {
  const bool is_member = MemberFile::is_in(folder_.directory());
  const auto patience = is_member ? clusters_patience : servers_patience;
  const Time deadline = LeaseClock::now() + patience;
  for (;; std::this_thread::sleep_for(retry_interval)) {
    std::optional<net::Address> address;
    try {
      address = open();
      if (!address) return stopped_->carry_out(request);
      return take(call_server(
          *address, folder_.keys(), request,
          is_member ? std::min(deadline, LeaseClock::now() + members_patience) : deadline));
    } catch (const NoAnswer& silence) {
      in_doubt_ |= silence.sent && request.kind != AccountRequest::Kind::find;
      if (LeaseClock::now() + shortest_try < deadline) continue;
      const std::string what = fmt::format("the server at {} did not answer within {} s: {}",
                                           address->to_string(), patience.count(), silence.what());
      if (!in_doubt_)
        throw Unavailable(what +
                          ". Nothing was changed; try again, on the server's machine and in its "
                          "container if it has one");
      throw OutcomeUnknown(what + ". It may yet make the change; repeat the command", {});
    } catch (const Error& error) {
      // Such as by a server that is still dying, or by `strake verify`.
      const bool in_use = dynamic_cast<const FolderInUse*>(&error) != nullptr;
      if (in_use && LeaseClock::now() < deadline) continue;
      if (!in_doubt_) throw;
      throw OutcomeUnknown(
          fmt::format("the server went away, perhaps with the change made, and then: {}",
                      error.what()),
          {});
    }
  }
}

AccountAnswer AccountAdmin::take(const CommandReply& reply) {
  if (const auto* answer = std::get_if<AccountAnswer>(&reply)) {
    unarchived_ = answer->unarchived;
    return *answer;
  }
  if (const auto& failure = std::get<protocol::Failure>(reply);
      failure.cause == protocol::Cause::not_primary) {
    if (!failure.holder.empty()) primary_ = net::Address::parse(failure.holder);
    throw NoAnswer(failure.message, /*was_sent=*/false);
  }
  PosixDisk disk(folder_.directory(), PosixDisk::Access::peek);
  if (!storage::predates_logged_accounts(disk)) std::get<protocol::Failure>(reply).raise();
  throw Denied(
      "the server is of an earlier release, so nothing was changed; use its own `strake`, or "
      "restart it with this one");
}

}  // namespace strake::cli

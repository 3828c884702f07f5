// What a member makes of the proofs that its service does not judge.
#include <spdlog/spdlog.h>

#include "core/sessions/proofs.hpp"
#include "folder/errors.hpp"
#include "runtime/cluster/member_host.hpp"

namespace strake::server {

// A position needs no account: an old disk may lack that too, and no client can make one up.
void MemberHost::hear(protocol::Hello hello) {
  const Keys& keys = resources_.folder.keys();
  const auto show = [this](Evidence evidence) {
    post([this, evidence = std::move(evidence)](Time now) { member_->on_witness(evidence, now); });
  };
  if (auto seen = core::position_in(hello, resources_.lineage, keys.signing))
    show(*std::move(seen));
  const std::optional<Evidence> listed = core::list_in(hello, resources_.lineage);
  // The sender of one that is skipped calls again within a second.
  if (!listed || checks_a_list_.exchange(true)) return;
  jobs_.post([this, &keys, show, hello = std::move(hello), list = *listed] {
    resources_.alarm.guard([&] {
      if (store_.accepts_account(hello) && core::is_authentic(hello.lineage, keys.tls)) show(list);
    });
    checks_a_list_ = false;
  });
}

void MemberHost::on_admitted(const ActiveAccounts& accounts, const std::string& name,
                             const std::string& secret) {
  if (!accounts.is_inherited(name, secret, resources_.folder.keys())) return;
  post([this, login = OldLogin{name, secret}](Time /*now*/) { keep(login); });
}

// It stays out of the log, since nobody who holds only a backup or the archive may stop a server.
void MemberHost::keep(const OldLogin& login) {
  if (old_logins_.size() >= MemberFile::most_old_logins ||
      std::ranges::count(old_logins_, login) > 0)
    return;
  old_logins_.push_back(login);
  share_old_logins();
  background_jobs_.post([this, logins = old_logins_] {
    try {
      change_file([&](MemberFile& next) { next.old_logins = logins; });
    } catch (const Error& error) {
      spdlog::warn("{}", error.what());
    }
  });
}

void MemberHost::share_old_logins() {
  for (const auto& [name, heard] : heard_) {
    for (const OldLogin& login : old_logins_) port_.send(name, login);
  }
}

// TLS has proved the answer's key. Only a quorum's list counts without an account.
void MemberHost::on_other_generation(const protocol::Members& answer) {
  if (!answer.in_serving_quorum) return;
  post([this, answer](Time now) {
    member_->on_witness({answer.signed_lineage.lineage, {}, true}, now);
  });
}

void MemberHost::give_way_to(const Evidence& quorum) {
  on_replaced(core::why_replaced(resources_.lineage, quorum));
}

// The server stops first, since the disk may be slow.
void MemberHost::on_replaced(const std::string& reason) {
  if (replaced_.exchange(true)) return;
  jobs_.post([this, reason] {
    resources_.alarm.guard([&] { throw Halted(reason); });
    try {
      resources_.folder.mark_behind(reason);
    } catch (const DiskError& error) {
      spdlog::error("could not mark the folder as old, so do not serve it again: {}", error.what());
    }
  });
}

}  // namespace strake::server

// How members find out whether they share one archive. A copy has the archive's identity, so only
// the primary's presence there tells the two apart. Nobody need know which is the original: each
// member marks its own if the primary writes another.
#include "runtime/cluster/member_host.hpp"
#include "runtime/cluster/overview.hpp"

namespace strake::server {

// A member that has seen an earlier primary in its archive has no need to ask.
void MemberHost::start_serving() {
  const bool is_shared = lookout_.has_seen_a_primary_there();
  store_.start_serving([this, is_shared](const ArchiveClaimed& claim) {
    if (!is_shared) await_checks_of(claim);
  });
}

void MemberHost::await_checks_of(const ArchiveClaimed& claim) {
  const auto done = std::make_shared<std::promise<void>>();
  const std::future<void> checked = done->get_future();
  post([this, claim, done](Time now) {
    checks_ = {claim.term, {}, done};
    for (const cluster::MemberStatus& member : member_->status(now).members) {
      if (member.address == self_ || member.role == cluster::Role::unknown) continue;
      checks_->awaited.push_back(member.address.name);
      port_.send(member.address.name, claim);
    }
    take_check(self_.name, {claim.term});
  });
  std::ignore = checked.wait_for(ArchiveGate::longest_wait);
}

void MemberHost::take_check(const cluster::Name& from, const ArchiveChecked& check) {
  if (!checks_ || checks_->term != check.term) return;
  std::erase(checks_->awaited, from);
  if (checks_->awaited.empty()) std::exchange(checks_, std::nullopt)->done->set_value();
}

void MemberHost::share_written_archive() {
  if (serving_primary(status()) != self_) return;
  post([this, written = store_.written_archive()](Time now) {
    if (member_->status(now).role != cluster::Role::primary) return;
    for (const auto& [name, heard] : heard_) port_.send(name, written);
  });
}

}  // namespace strake::server

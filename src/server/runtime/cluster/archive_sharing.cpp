// How members see to it that an archive is marked whenever the cluster goes on without it.
//
// 1. A copy has the archive's identity, so only the primary's presence there tells the two apart.
//    Nobody need know which is the original: each member marks its own if the primary writes
//    another.
// 2. The primary may have lost its way to the archive, so each standby marks it too.
#include "runtime/cluster/member_host.hpp"
#include "runtime/cluster/overview.hpp"

namespace strake::server {
namespace {

template <class Asked>
void note_answer(std::optional<Asked>& asked, const cluster::Name& from) {
  std::erase(asked.value().awaited, from);
  if (asked->awaited.empty()) std::exchange(asked, std::nullopt)->done->set_value();
}

}  // namespace

template <class Subject>
std::future<void> MemberHost::ask_standbys(Post question, Subject subject,
                                           std::optional<Asked<Subject>>& asked) {
  const auto done = std::make_shared<std::promise<void>>();
  std::future<void> answered = done->get_future();
  post([this, question = std::move(question), subject, &asked, done](Time now) {
    asked = {subject, {}, done};
    for (const cluster::MemberStatus& member : member_->status(now).members) {
      if (member.address == self_ || member.role == cluster::Role::unknown) continue;
      asked->awaited.push_back(member.address.name);
      port_.send(member.address.name, question);
    }
    note_answer(asked, self_.name);
  });
  return answered;
}

// A member that has seen an earlier primary in its archive has no need of checks.
void MemberHost::start_serving() {
  MemberStore::Standbys standbys{.mark = [this](const ArchiveMark& mark) {
    return ask_standbys(ArchiveLacks{mark}, mark, marks_);
  }};
  if (!lookout_.has_seen_a_primary_there()) {
    standbys.check = [this](const ArchiveClaimed& claim) {
      return ask_standbys(claim, claim.term, checks_);
    };
  }
  store_.start_serving(std::move(standbys));
}

void MemberHost::share_written_archive() {
  if (serving_primary(status()) != self_) return;
  post([this, written = store_.written_archive(), overdue = store_.overdue_mark()](Time now) {
    if (member_->status(now).role != cluster::Role::primary) return;
    for (const auto& [name, heard] : heard_) {
      port_.send(name, written);
      if (overdue) port_.send(name, ArchiveLacks{*overdue});
    }
  });
}

bool MemberHost::take_archive_post(const cluster::Name& from, const Post& post) {
  if (const auto* written = std::get_if<ArchiveWritten>(&post)) {
    lookout_.hear(*written);
  } else if (const auto* claim = std::get_if<ArchiveClaimed>(&post)) {
    lookout_.check(*claim);
  } else if (const auto* checked = std::get_if<ArchiveChecked>(&post)) {
    if (checks_ && checks_->subject == checked->term) note_answer(checks_, from);
  } else if (const auto* lacks = std::get_if<ArchiveLacks>(&post)) {
    lookout_.mark(*lacks);
    answer_archive_posts();
  } else if (const auto* marked = std::get_if<ArchiveMarked>(&post)) {
    if (marks_ && marked->mark.covers(marks_->subject)) note_answer(marks_, from);
  } else {
    return false;
  }
  return true;
}

void MemberHost::answer_archive_posts() {
  const auto checked = lookout_.take_check();
  const auto marked = lookout_.take_marked();
  for (const auto& [name, heard] : heard_) {
    if (checked) port_.send(name, *checked);
    if (marked) port_.send(name, *marked);
  }
}

}  // namespace strake::server

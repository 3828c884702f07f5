#include <algorithm>

#include "core/requests/requests.hpp"

namespace strake::core {
namespace {

// A limited account sees its own check-outs whole, and of others only what it may read.
void hide_forbidden(protocol::CheckOuts& list, const Rights& rights) {
  std::vector<protocol::CheckedOut> seen;
  for (protocol::CheckedOut& check_out : list.all) {
    const bool is_own = rights.own(check_out);
    if (!is_own) {
      std::erase_if(check_out.files, [&](FileId file) { return !may_read(&rights, file); });
      std::erase_if(check_out.objects, [&](protocol::ObjectRun run) {
        return !may_read(&rights, page_of(run.first));
      });
    }
    if (is_own || !check_out.files.empty() || !check_out.objects.empty())
      seen.push_back(std::move(check_out));
  }
  list.all = std::move(seen);
}

}  // namespace

void answer(const Exchange& exchange, protocol::TakeClaim& take) {
  const auto& [core, session, requester, now] = exchange;
  require(take.label.size() <= limits::label, "a label is too long");
  require_distinct(take.objects, &protocol::PageObjects::page);
  if (!exchange.may_write()) return exchange.reply(read_only_account());
  if (!core.committer.is_open(now)) {
    return exchange.reply(
        Failure{Cause::unavailable, "the server has only just started; try again"});
  }
  // Only an upload's record is ever claimed in that file.
  const bool of_upload = take.objects.size() == 1 &&
                         core.space.exists(extent_of(take.objects.front().page)) &&
                         core.space[extent_of(take.objects.front().page)].file == chunk_file;
  if (const auto unknown = of_upload ? std::nullopt : core.check_outs.why_unknown()) {
    return exchange.reply(*unknown);
  }
  const auto failure =
      core.claims.take({session.id, take.key},
                       {describe(session, take.label), now, std::move(take.objects), of_upload});
  if (failure) return exchange.reply(*failure);
  // Writers that are already in the log finish first.
  const auto& claimed = core.claims.all().at({session.id, take.key}).objects;
  core.committer.reply_when_forced(requester, protocol::Done{}, [&](const Transaction& writer) {
    return std::ranges::any_of(claimed, [&](const protocol::PageObjects& part) {
      const auto lock = exchange.core.transactions.locks().lock_of(writer, Granule::of(part.page));
      return lock && lock->write.objects.overlap(part.objects);
    });
  });
}

void answer(const Exchange& exchange, protocol::ListCheckOuts wanted) {
  const auto& [core, session, requester, now] = exchange;
  if (const auto failure = core.check_outs.why_unknown()) return exchange.reply(*failure);
  std::vector<CheckOutTable::Entry> entries;
  const CheckOutTable& table =
      wanted.ended.value.value_or(false) ? core.check_outs.ended() : core.check_out_table;
  for (const auto& [slot, entry] : table.all()) entries.push_back(entry);
  const std::size_t weight = entries.capacity() * sizeof(CheckOutTable::Entry);
  auto copy = [entries = std::move(entries), rights = exchange.shared_rights()](
                  Store& /*unused*/, HostServices* /*unused*/) {
    protocol::CheckOuts list;
    for (const auto& entry : entries) list.all.push_back(*entry);
    if (rights) hide_forbidden(list, *rights);
    return list;
  };
  core.committer.when_forced(
      [&sessions = core.sessions, to = requester, weight, copy = std::move(copy)]() mutable {
        sessions.reply_to_inquiry(to, std::move(copy), weight);
      });
}

}  // namespace strake::core

#include "core/status.hpp"

#include <algorithm>

namespace strake::core {
namespace {

constexpr std::size_t most_waits = 1000;
constexpr std::size_t most_hot_pages = 10;
constexpr std::size_t most_reruns = 100;

}  // namespace

Report::Report(Parts& core, Time now, Detail detail)
    : state(core.publisher.witness()),
      time_of_day(core.store.time_of_day()),
      callback_delays(core.callbacks.delays()),
      core_waits(core.traffic.core_waits.sum()),
      fetch_locks(core.fetch_locks),
      fetch_memory(core.traffic.fetch_memory.sum()),
      fetch_disk(core.traffic.fetch_disk.sum()),
      fetch_scan(core.traffic.fetch_scan.sum()),
      commit_waits(core.committer.times().histograms()),
      admission(core.admission.figures()),
      counters{{"commits", core.committer.commits()},
               {"slow_commits", core.committer.times().slow_commits()},
               {"messages_received", core.traffic.messages_received},
               {"messages_sent", core.traffic.messages_sent},
               {"pages_sent", core.traffic.pages_sent},
               {"callbacks", core.callbacks.sent()},
               {"locks_granted", core.transactions.locks().grants()},
               {"deadlocks", core.waits.deadlocks()},
               {"overrulings", core.waits.overrulings()},
               {"reruns", core.reruns.total()},
               {"open_transactions", core.transactions.all().size()},
               {"locked_granules", core.transactions.locks().size()},
               {"check_out_bytes", core.check_outs.bytes()},
               {"watches", core.watches.size()},
               {"watch_lapses", core.watches.lapses()},
               {"tracked_runs", core.copies.size()},
               {"held_ranges", core.copies.held_ranges()}},
      failures(core.traffic.failures.all()) {
  add_totals(core, now);
  add_waits(core.transactions, core.sessions, now);
  if (detail == Detail::totals) return;
  clients.reserve(core.sessions.connected().size());
  for (const auto& [id, session] : core.sessions.connected()) add_session(*session, now);
  add_claims(core.claims, now);
  for (const auto& [slot, check_out] : core.check_out_table.all()) check_outs.push_back(check_out);
  for (const HotPages::Page& page : core.publisher.notifier().hottest(most_hot_pages, now)) {
    hot_pages.push_back({page, core.sessions.name(page.last_writer)});
  }
  for (RerunTally::Row& row : core.reruns.worst(most_reruns, now)) {
    const Duration ago = now - row.last;
    reruns.push_back({std::move(row), ago});
  }
  add_places(core.authority.names(), core.store.owners());
}

void Report::add_places(CatalogueNames& names, const storage::PageOwners& owners) {
  std::map<Resource, std::string> known{{Resource(), ""}};
  const auto place_of = [&](PageId page) {
    const Resource resource = page != 0 ? owners.resource_of(page) : Resource();
    const auto [entry, is_new] = known.try_emplace(resource);
    if (!is_new) return entry->second;
    const bool is_upload = resource.kind == Resource::Kind::upload;
    return entry->second = is_upload ? "an upload" : names.describe(resource);
  };
  for (Wait& wait : waits) wait.place = place_of(page_of(wait.object));
  for (Rerun& rerun : reruns) rerun.place = place_of(page_of(rerun.counts.object));
  for (HotPage& page : hot_pages) page.place = place_of(page.counts.page);
  for (Claim& claim : claims) claim.place = place_of(page_of(claim.first));
}

std::size_t Report::weight() const {
  std::size_t bytes =
      sizeof(Report) + laggards.size() * sizeof(Laggard) + reruns.size() * sizeof(Rerun);
  for (const Client& row : clients)
    bytes += sizeof(row) + row.label.size() + row.release.size() + row.peer.address.size();
  for (const Wait& row : waits) bytes += sizeof(row) + row.waiter.size() + row.holder.size();
  for (const Reader& row : snapshots) bytes += sizeof(row) + row.holder.size();
  for (const Claim& row : claims) bytes += sizeof(row) + row.holder.size() + row.ranges;
  bytes += check_outs.size() * sizeof(CheckedOut);
  return bytes;
}

void Report::add_totals(const Parts& core, Time now) {
  totals = {.sessions = core.sessions.connected().size(),
            .claims = core.claims.all().size(),
            .check_outs = core.check_out_table.all().size()};
  for (const auto& [slot, check_out] : core.check_out_table.all()) {
    totals.oldest_check_out =
        std::max<Duration>(totals.oldest_check_out, time_of_day - check_out->since);
  }
  // Views begin and end outside the core, where a shared count would cost each of them.
  for (const auto& [id, session] : core.sessions.connected()) {
    for (const auto& [key, view] : session->mailbox().views()) {
      ++totals.snapshots;
      totals.oldest_snapshot = std::max(totals.oldest_snapshot, now - view.since);
    }
  }
}

void Report::add_session(const Session& session, Time now) {
  clients.push_back({session.id, session.peer, session.label, session.release.name,
                     now - session.mailbox().summary().heard, session.transactions.size(),
                     session.callbacks.size()});
  for (const auto& [key, reader] : session.mailbox().views()) {
    snapshots.push_back(
        {session.id, key, describe(session, ""), reader.snapshot.commit(), now - reader.since});
  }
  const Session::SlowCallback& slow = session.slow_callback;
  if (!session.callbacks.empty()) {
    const Session::Callback& oldest = session.callbacks.front();
    laggards.push_back({session.id, describe(session, ""), oldest.page, now - oldest.called});
  } else if (slow.recent(now)) {
    laggards.push_back(
        {session.id, describe(session, ""), slow.page, slow.delay, now - slow.ended});
  }
}

void Report::add_waits(const Transactions& transactions, const Sessions& sessions, Time now) {
  std::vector<const Transaction*> waiters;
  for (const auto& [id, transaction] : transactions.all()) waiters.push_back(&*transaction);
  std::ranges::sort(waiters, {}, [](const Transaction* waiter) { return waiter->wait.since; });
  for (const Transaction* waiter : waiters) {
    for (const Blocker& blocker : LockTable::holders_blocking(*waiter)) {
      const auto& holder = static_cast<const Transaction&>(*blocker.locker);
      waits.push_back({waiter->session, sessions.name(waiter->session, waiter->label),
                       now - waiter->wait.since, blocker.object, holder.session,
                       sessions.name(holder.session, holder.label)});
      // Every waiter is listed, but a crowd that waits for a crowd names one holder each.
      if (waits.size() >= most_waits) break;
    }
  }
}

void Report::add_claims(const ClaimTable& table, Time now) {
  for (const auto& [owner, claim] : table.all()) {
    if (table.abandoned(owner.first)) continue;
    Claim shown{.session = owner.first, .holder = claim.holder, .age = now - claim.since};
    for (const auto& [page, objects] : claim.objects) {
      for (const auto [first, last] : objects.ranges()) {
        if (shown.objects == 0) shown.first = object_id(page, first);
        ++shown.ranges;
        shown.objects += std::uint64_t{last} - first + 1;
      }
    }
    claims.push_back(std::move(shown));
  }
}

}  // namespace strake::core

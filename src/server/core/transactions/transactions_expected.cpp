// How Transactions locks what an update expects to read. Its client relies on none of these locks,
// so they can be taken back at any time, until a read or a request makes them real.
#include <algorithm>

#include "base/probe.hpp"
#include "base/steps.hpp"
#include "core/transactions/transactions.hpp"

namespace strake::core {
namespace {

constexpr std::size_t most_runs_expected = 128;

}  // namespace

void Transactions::expect(Transaction& transaction, std::vector<protocol::PageObjects> reads,
                          Time now) {
  // Nobody waits for a guess from afar, or from an unknown distance. Trades move the locks on
  // trees.
  if (transaction.far || transaction.yields) return;
  std::erase_if(reads, [&](const protocol::PageObjects& read) {
    return read.objects.empty() || is_of_a_tree(space_, read.page);
  });
  if (reads.empty()) return;
  Wishes wishes;
  for (const auto& [page, objects] : reads) wishes.all.push_back({.page = page, .read = &objects});
  if (!lock_at_once(transaction, wishes, now)) {
    Transaction::Step step = Transaction::Step::taking(wishes);
    step.may_restart = false;
    step.expects = true;
    if (!add_step(transaction, std::move(step), now)) return;
  }
  transaction.expected = std::move(reads);
}

void Transactions::confirm_expected(Transaction& transaction, Granule granule,
                                    const ObjectSet& read) {
  if (granule.level != Level::page || read.empty()) return;
  const auto expected =
      std::ranges::find(transaction.expected, granule.id, &protocol::PageObjects::page);
  if (expected == transaction.expected.end()) return;
  probe<"expected read confirmed">();
  steps_taken += expected->objects.ranges().size() / runs_per_step;
  expected->objects = expected->objects.without(read);
  // Each read would copy them all. It is always safe to keep a lock.
  if (expected->objects.ranges().size() > most_runs_expected) expected->objects.clear();
}

void Transactions::stop_expecting(Transaction& transaction, Time now) {
  if (transaction.is_expecting()) {
    probe<"wait for an expected read given up">();
    leave_queue(transaction, now);
    const Transaction::Step& step = transaction.steps.front();
    for (const Transaction::Wanted& wanted : std::span(step.wanted).subspan(step.granted)) {
      transaction.pending.runs -= wanted.lock.runs();
      transaction.pending.weight -= wanted.lock.weight();
    }
    transaction.steps.pop_front();
    wake(transaction.id());
  }
  for (const auto& [page, objects] : std::exchange(transaction.expected, {})) {
    if (!objects.empty() && locks_.holds(transaction, Granule::of(page)))
      locks_.release_reads(transaction, page, objects);
  }
  search_again(transaction);
  recount(transaction);
}

}  // namespace strake::core

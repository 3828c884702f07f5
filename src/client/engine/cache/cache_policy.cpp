#include "engine/cache/cache_policy.hpp"

#include <algorithm>

#include "base/probe.hpp"
#include "engine/cache/leaf_reads.hpp"
#include "model/branch.hpp"
#include "model/limits.hpp"

namespace strake::client {
namespace {

using namespace std::chrono_literals;
using protocol::Keep;

constexpr PageId neighbours = Neighbourhoods::pages;
constexpr unsigned busy_changes_a_second = 8;
constexpr Duration busy_for = 10s;
// The server refuses to have a page retained because of writes that are no older than this.
constexpr Duration refusal_lasts = 10s;

constexpr unsigned most_credit = 8;
constexpr unsigned credit_to_refresh = 2;
// This many uses with no change show that a page is quiet, whatever its neighbours are. This many
// changes with no use show that it is no longer wanted.
constexpr unsigned long_streak = 64;
// A page in a reply costs about as much as this many notices, and a round trip as the second.
constexpr unsigned notices_for_a_page = 8;
constexpr unsigned notices_for_a_trip = 64;
constexpr unsigned most_paid_notices = 255;
constexpr std::size_t bytes_for_a_redo = 64;  // Beyond its own.
// They delay the fetch that they go with.
constexpr std::size_t most_refreshes = 48;
constexpr std::size_t most_ranges_refreshed = 1024;  // Of one page.

void count_up(std::uint8_t& count, unsigned most) { count += count < most ? 1 : 0; }

std::uint64_t bit_of(Serial serial) { return std::uint64_t{1} << serial % 64; }

std::uint64_t bits_of(const ObjectSet& objects) {
  std::uint64_t bits = 0;
  for (const auto [first, last] : objects.ranges()) {
    bits |= std::rotl(~std::uint64_t{0} >> (63 - std::min<Serial>(last - first, 63)),
                      static_cast<int>(first % 64));
  }
  return bits;
}

// Roughly, judging by those that the copy has.
std::size_t bytes_of(std::size_t objects, const Part& copy) {
  return std::min<std::size_t>(
      objects * copy.image.size() / std::max<std::size_t>(copy.image.count(), 1), copy.page_size);
}

// Whether they lie side by side, as objects do that were made to be used together.
bool are_clustered(const ObjectSet& objects) {
  return count_of(objects) >= 2 * objects.ranges().size();
}

Keep ask_to_retain(Usage& usage, Time now) {
  usage.to_retain = false;
  usage.quiet_uses = 0;
  usage.asked_to_retain = now;
  count_up(usage.refusals, 5);  // Until the reply says otherwise.
  return Keep::retained;
}

// Says whether there have now been more than the copy is worth.
bool count_notice(Usage& usage, Time now) {
  if (usage.counting_since < now - 1s) {
    usage.counting_since = now;
    usage.recent_changes = 0;
  }
  count_up(usage.recent_changes, busy_changes_a_second);
  count_up(usage.unheeded, long_streak);
  const bool paid = usage.paid_notices > 0;
  if (paid) --usage.paid_notices;
  const bool busy = !paid && usage.recent_changes == busy_changes_a_second;
  if (busy) usage.busy_until = now + busy_for;
  return busy || (!paid && usage.unheeded == long_streak);
}

Keep wish_for(Usage& usage, Time now) {
  return usage.to_retain ? ask_to_retain(usage, now) : Keep::tracked;
}

// What the change's redo took to send, or would have.
std::size_t cost_of_redo(const protocol::Change& change, const PageCache::Copy& copy) {
  const std::size_t sent = change.redo.size();
  return bytes_for_a_redo + (sent > 0 ? sent : bytes_of(count_of(change.objects), copy));
}

}  // namespace

void CachePolicy::on_use(PageId page, Copy& copy, Time now, bool late) {
  Usage& usage = copy.usage;
  usage.paid_notices = std::min(
      usage.paid_notices + (late ? notices_for_a_trip : notices_for_a_page), most_paid_notices);
  copy.referenced = usage.credit > 0;  // One use may be a glance.
  usage.unheeded = 0;
  if (usage.asked_to_retain < now - refusal_lasts) usage.refusals = 0;
  count_up(usage.credit, most_credit);
  count_up(usage.quiet_uses, long_streak);
  if (copy.standing != Standing::unretained) return;
  neighbourhoods_.on_use(page, now);
  if (!usage.to_retain) consider_retaining(page, usage, usage.quiet_uses, now);
}

bool CachePolicy::on_want(std::span<const ObjectId> ids, bool alone) {
  const PageId page = page_of(ids.front());
  Copy* copy = cache_.find(page);
  if (copy == nullptr || copy->usage.changed == 0) return false;
  std::uint64_t wanted = 0;
  for (const ObjectId id : ids) wanted |= bit_of(serial_of(id)) & copy->usage.changed;
  if (wanted == 0) return false;
  copy->usage.changed &= ~wanted;
  redo_accounts_.on_want(page, bytes_of(std::popcount(wanted), *copy), alone);
  return true;
}

void CachePolicy::on_fetched(const protocol::PageRequest& request, Copy& copy) {
  copy.usage.changed &= request.part ? ~bits_of(request.objects) : 0;
}

void CachePolicy::consider_retaining(PageId page, Usage& usage, unsigned uses, Time now) {
  usage.to_retain = deserves_retaining(page, usage, uses, now);
  if (usage.to_retain && to_retain_.size() < 16 * limits::upkeep_per_fetch) {
    to_retain_.push_back(page);
  }
}

bool CachePolicy::deserves_retaining(PageId page, const Usage& usage, unsigned uses,
                                     Time now) const {
  if (uses < 2U << usage.refusals) return false;
  if (uses >= long_streak) return true;
  // Debt only delays it: nothing is earned until all that a transaction reads is retained.
  if (account_.in_debt() && uses < 4U << usage.refusals) return false;
  return !neighbourhoods_.is_restless(page, now) ||
         (account_.thrives() && !neighbourhoods_.is_worked_on(page, now));
}

void CachePolicy::on_recall(PageId page, Time now) {
  if (Copy* copy = cache_.find(page)) copy->usage.recalled = true;
  // If a second writer has come to where one was at work, the other pages there would be called
  // back one by one.
  if (!neighbourhoods_.is_worked_on(page, now)) return;
  const PageId first = page / neighbours * neighbours;
  if (to_release_.empty() || to_release_.back() != first) to_release_.push_back(first);
}

void CachePolicy::on_change(const protocol::Change& change, Copy& copy, Time now) {
  const bool hit = copy.known.overlap(change.objects).has_value();
  neighbourhoods_.on_change(change, now);
  Usage& usage = copy.usage;
  const unsigned quiet_uses = std::exchange(usage.quiet_uses, 0);
  const bool was_retained = std::exchange(usage.recalled, false);
  usage.to_retain = false;
  const bool too_many = count_notice(usage, now);

  const bool has_redo = change.redo.size() > 0;
  // A key's redo is hardly larger than its notice, and each lookup would take its own round trip.
  if (hit && is_tree_node(copy.image) &&
      change.objects.ranges().front().first >= tree::first_bucket_serial) {
    redo_accounts_.open(change.page);
  }
  redo_accounts_.on_change(change.page, cost_of_redo(change, copy));
  if (hit) usage.changed |= bits_of(change.objects);
  const bool loses = hit && !has_redo;

  // The pages of large objects are fetched only when they are wanted.
  const bool is_read = hit && redo_accounts_.is_in_credit(change.page);
  const bool refresh =
      (is_read || usage.credit >= credit_to_refresh) && copy.page_size <= 4 * limits::page;
  if (too_many || (loses && !refresh)) {
    if (!std::exchange(usage.to_untrack, true)) to_untrack_.push_back(change.page);
    if (hit) neighbourhoods_.on_loss(change.page, now);
    return;
  }
  if (loses && refreshes_.on_change(change, copy.known, is_read)) {
    if (!is_read) --usage.credit;
    neighbourhoods_.on_loss(change.page, now);
  } else if (hit && has_redo) {
    neighbourhoods_.on_loss(change.page, now);  // So a first fetch goes on naming, and locking, it.
  }
  // One that paid for its callback is retained again before its next use.
  if (was_retained && account_.thrives()) consider_retaining(change.page, usage, quiet_uses, now);
}

void CachePolicy::on_merge(Copy& copy, Time now) {
  if (copy.standing == Standing::retained) copy.usage.refusals = 0;
  if (now >= copy.usage.busy_until) copy.usage.to_untrack = false;
}

void CachePolicy::untrack_idle(CommitNumber horizon) {
  for (const PageId page : to_untrack_) {
    Copy& copy = *cache_.find(page);
    if (!std::exchange(copy.usage.to_untrack, false) || !copy.tracked()) continue;
    probe<"copy no longer worth tracking">();
    copy.usage.credit = 0;
    cache_.untrack(page, copy, horizon);
    refreshes_.cancel(page);
  }
  to_untrack_.clear();
  for (const PageId first : std::exchange(to_release_, {})) {
    for (PageId page = first; page - first < neighbours; ++page) {
      Copy* copy = cache_.find(page);
      if (copy == nullptr || copy->standing != Standing::retained) continue;
      probe<"retained lock given up">();
      cache_.release(page, *copy, horizon);
    }
  }
}

Keep CachePolicy::keep_for(const protocol::PageRequest& request, Copy* copy, Time now,
                           bool in_use) {
  // A cache that is still filling is likely to be taking in what it will keep.
  const bool filling = cache_.has_room() && are_clustered(request.objects);
  const bool stays = !account_.in_debt() && (filling || (copy == nullptr && !request.part));
  if (copy == nullptr) return stays ? Keep::retained_if_quiet : Keep::tracked;
  if (refreshes_.on_miss(request)) neighbourhoods_.on_loss(request.page, now);
  Usage& usage = copy->usage;
  if (now < usage.busy_until) return Keep::no;
  // Once it has settled, a page that comes by two fetches of one transaction is mostly a glance.
  const bool counts = !in_use || (stays && !account_.has_settled());
  const unsigned uses = usage.quiet_uses + (counts ? 1 : 0);
  const bool retain = copy->standing != Standing::retained &&
                      (usage.to_retain || deserves_retaining(request.page, usage, uses, now));
  return retain ? ask_to_retain(usage, now) : Keep::tracked;
}

void CachePolicy::add_requests(protocol::Fetch& fetch, Time now) {
  fetch.with_redo = redo_accounts_.in_credit();
  std::vector<protocol::PageRequest>& requests = fetch.upkeep;
  while (requests.size() < most_refreshes) {
    const auto due = refreshes_.take();
    if (!due) break;
    Copy* copy = cache_.find(due->page);
    if (copy == nullptr || !copy->tracked()) continue;
    ObjectSet lacking = due->objects.without(copy->known);
    for (const auto* others : {&fetch.pages, &requests}) {
      const auto asked = std::ranges::find(*others, due->page, &protocol::PageRequest::page);
      if (asked == others->end()) continue;
      lacking = asked->part ? lacking.without(asked->objects) : ObjectSet();
    }
    if (lacking.empty() || lacking.ranges().size() > most_ranges_refreshed) continue;
    probe<"copy refreshed ahead of its use">();
    requests.push_back({due->page, std::move(lacking), true, wish_for(copy->usage, now)});
  }
  for (; !to_retain_.empty() && requests.size() < limits::upkeep_per_fetch; to_retain_.pop_back()) {
    Copy* copy = cache_.find(to_retain_.back());
    if (copy == nullptr || !copy->tracked() || !copy->usage.to_retain) continue;
    requests.push_back({to_retain_.back(), {}, true, ask_to_retain(copy->usage, now)});
  }
  while (requests.size() < limits::upkeep_per_fetch) {
    const auto page = cache_.take_unconfirmed();
    if (!page) break;
    probe<"untracked copy confirmed">();
    requests.push_back({*page, {}, true, wish_for(cache_.find(*page)->usage, now)});
  }
}

}  // namespace strake::client

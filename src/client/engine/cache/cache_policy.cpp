#include "engine/cache/cache_policy.hpp"

#include <algorithm>

#include "base/probe.hpp"
#include "engine/cache/footprint.hpp"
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

// Each doubles the uses that it takes to ask for a page to be retained.
constexpr unsigned most_setbacks = 5;
// A recall that comes sooner than this many uses has cost more than retaining has saved.
constexpr unsigned uses_for_a_recall = 4;

constexpr unsigned most_credit = 8;
constexpr unsigned credit_to_refresh = 2;
// This many uses with no change show that a page is quiet, whatever its neighbours are. This many
// changes with no use show that it is no longer wanted.
constexpr unsigned long_streak = 64;
// A round trip costs about as much as this many notices.
constexpr int notices_for_a_trip = 64;
constexpr int most_paid_notices = 255;
constexpr std::size_t bytes_for_a_redo = 64;  // Beyond its own.
// They delay the fetch that they go with.
constexpr std::size_t most_refreshes = 48;
constexpr std::size_t most_ranges_refreshed = 1024;  // Of one page.
// Narrowing a copy costs the two ends about as much as this many notices.
constexpr unsigned notices_for_narrowing = 3;
constexpr Duration between_narrowings = 10s;
constexpr Duration lack_is_remembered = 30s;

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

// Whether the program has read the copy, but none of these objects.
bool is_stray(const ObjectSet& objects, const PageCache::Copy& copy) {
  if (copy.used.empty() || count_of(objects) > limits::page / Page::footprint(0)) return false;
  for (const auto [first, last] : objects.ranges()) {
    for (std::uint64_t serial = first; serial <= last; ++serial) {
      const auto one = static_cast<Serial>(serial);
      // A read that has been outdated counts too, but not an object that has only just been made.
      if (copy.used.may_contain(one) && copy.image.find(one)) return false;
    }
  }
  return true;
}

// Whether the copy knows one of these objects that the program has surely read. A mark that another
// object shares proves nothing: that one's reads would keep this one cached for ever.
bool has_read_any(const ObjectSet& objects, const PageCache::Copy& copy) {
  UsedSerials marks = copy.used;
  SmallVector<Serial, 32> known;
  for (std::size_t index = 0; index < copy.image.count(); ++index) {
    const Serial serial = copy.image.serial(index);
    if (!objects.contains(serial)) {
      marks.remove(serial);
    } else if (copy.has(serial)) {
      known.push_back(serial);
    }
  }
  return std::ranges::any_of(known, [&](Serial serial) { return marks.may_contain(serial); });
}

void forget_reads(const ObjectSet& objects, PageCache::Copy& copy) {
  copy.image.for_each_in(objects, [&](const Object& object) { copy.used.remove(object.serial); });
}

bool may_narrow(const PageCache::Copy& copy, Time now) {
  return copy.usage.asked_to_narrow < now - between_narrowings && !copy.used.empty() &&
         !copy.used.is_crowded() && now >= copy.usage.busy_until;
}

// The server remembers each serial that a narrow copy has held, even once the object is erased.
bool is_littered(const PageCache::Copy& copy) {
  return copy.narrow && copy.known.ranges().size() > (2 * copy.image.count()) + 4;
}

// Says whether the copy had lately lacked all of them twice already.
bool note_lack(Usage& usage, std::uint64_t objects, Time now) {
  if (usage.lacked_since < now - lack_is_remembered) {
    usage.lacked_since = now;
    usage.lacked = usage.lacked_twice = 0;
  }
  const bool often = (objects & ~usage.lacked_twice) == 0;
  usage.lacked_twice |= objects & std::exchange(usage.lacked, usage.lacked | objects);
  return often;
}

Keep ask_to_retain(Usage& usage, Time now) {
  usage.to_retain = false;
  usage.quiet_uses = 0;
  usage.asked_to_retain = now;
  count_up(usage.refusals, most_setbacks);  // Until the reply says otherwise.
  return Keep::retained;
}

// Says whether there have now been more than the copy is worth. A `hit` names what it knows.
bool count_notice(Usage& usage, bool hit, Time now) {
  // A copy that is yet to be used again is not worth many notices of what else is on its page.
  const bool is_idle = !hit && usage.on_trial_since != 0 && usage.unheeded >= notices_for_narrowing;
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
  return busy || is_idle || (!paid && usage.unheeded == long_streak);
}

void note_recall(Usage& usage) {
  usage.recalled = true;
  if (usage.quiet_uses >= uses_for_a_recall) {
    usage.early_recalls = 0;
  } else {
    count_up(usage.early_recalls, most_setbacks);
  }
}

Keep wish_for(Usage& usage, Time now) {
  return usage.to_retain && !usage.to_narrow ? ask_to_retain(usage, now) : Keep::tracked;
}

// What the change's redo took to send, or would have.
std::size_t cost_of_redo(const protocol::Change& change, const PageCache::Copy& copy) {
  const std::size_t sent = change.redo.size();
  return bytes_for_a_redo + (sent > 0 ? sent : bytes_of(count_of(change.objects), copy));
}

}  // namespace

void CachePolicy::on_use(PageId page, Copy& copy, Time now, bool late) {
  Usage& usage = copy.usage;
  cache_.newcomers().on_use(usage);
  usage.paid_notices = std::min(
      usage.paid_notices + (late ? notices_for_a_trip : notices_for_a_page), most_paid_notices);
  copy.referenced = usage.credit > 0;  // One use may be a glance.
  usage.unheeded = 0;
  if (usage.asked_to_retain < now - refusal_lasts) usage.refusals = 0;
  count_up(usage.credit, most_credit);
  count_up(usage.quiet_uses, long_streak);
  if (is_littered(copy) && may_narrow(copy, now)) plan_to_narrow(page, usage, now);
  if (copy.standing != Standing::unretained) return;
  neighbourhoods_.on_use(page, now);
  if (is_to_be_narrow(page, copy, now)) plan_to_narrow(page, usage, now);
  if (!usage.to_retain) consider_retaining(page, copy, usage.quiet_uses, now);
}

void CachePolicy::note_uses(const Footprint& footprint) {
  const auto note = [&](PageId page, const std::optional<Part>& part) {
    Copy* copy = part ? cache_.find(page) : nullptr;
    if (copy == nullptr) return;
    const bool more =
        std::exchange(copy->usage.read_more, false) || !copy->used.may_contain(part->used);
    if (copy->usage.credit > 1)
      neighbourhoods_.on_reread(page, footprint.key, more, footprint.began);
    copy->used.add(part->used);
  };
  for (const auto& [page, part] : footprint.seen) note(page, part);
  for (const auto& [page, hold] : footprint.holds) note(page, hold.part);
  cache_.newcomers().begin_round();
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
  UsedSerials wanted;
  wanted.add(request.objects);
  copy.usage.read_more |= !copy.used.may_contain(wanted);
}

void CachePolicy::consider_retaining(PageId page, Copy& copy, unsigned uses, Time now) {
  Usage& usage = copy.usage;
  usage.to_retain = deserves_retaining(page, copy, uses, now);
  if (usage.to_retain && to_retain_.size() < 16 * limits::upkeep_per_fetch) {
    to_retain_.push_back(page);
  }
}

bool CachePolicy::deserves_retaining(PageId page, const Copy& copy, unsigned uses, Time now) const {
  const Usage& usage = copy.usage;
  const unsigned recalls = usage.early_recalls > 1 ? usage.early_recalls : 0;  // One may be chance.
  const unsigned setbacks = std::min(usage.refusals + recalls, most_setbacks);
  if (uses < 2U << setbacks || is_to_be_narrow(page, copy, now)) return false;
  if (uses >= long_streak) return true;
  // Debt only delays it: nothing is earned until all that a transaction reads is retained.
  if (account_.in_debt() && uses < account_.uses_to_retain() << usage.refusals) return false;
  return !neighbourhoods_.is_restless(page, now) ||
         (account_.thrives() && !neighbourhoods_.is_worked_on(page, now));
}

bool CachePolicy::is_to_be_narrow(PageId page, const Copy& copy, Time now) const {
  return copy.usage.to_narrow ||
         (!copy.narrow && neighbourhoods_.is_interleaved(page) && may_narrow(copy, now));
}

void CachePolicy::plan_to_narrow(PageId page, Usage& usage, Time now) {
  usage.asked_to_narrow = now;
  if (!std::exchange(usage.to_narrow, true)) to_narrow_.push_back(page);
}

// One page at a time would take as long as it takes others to write each.
void CachePolicy::plan_to_narrow_around(PageId page, Time now) {
  probe<"neighbourhood found interleaved">();
  const PageId first = page / neighbours * neighbours;
  for (PageId next = first; next - first < neighbours; ++next) {
    Copy* copy = cache_.find(next);
    if (copy == nullptr || copy->usage.to_narrow || (copy->narrow && copy->tracked())) continue;
    if (may_narrow(*copy, now)) {
      plan_to_narrow(next, copy->usage, now);
      copy->usage.to_retain = !account_.in_debt();
    } else if (copy->standing == Standing::retained && copy->used.empty()) {
      if (!std::exchange(copy->usage.to_untrack, true)) to_untrack_.push_back(next);
    }
  }
}

void CachePolicy::narrow_planned(std::span<const protocol::PageRequest> named,
                                 CommitNumber horizon) {
  std::size_t room = limits::upkeep_per_fetch / 2;
  std::erase_if(to_narrow_, [&](PageId page) {
    if (room == 0) return false;
    Copy* copy = cache_.find(page);
    if (copy == nullptr || !copy->usage.to_narrow) return true;
    const auto is_whole = [&](const protocol::PageRequest& request) {
      return request.page == page && !request.part;
    };
    if (std::ranges::any_of(named, is_whole)) return false;
    --room;
    copy->usage.to_narrow = false;
    copy->usage.to_retain |= copy->standing == Standing::retained;
    copy->usage.to_retain &= cache_.narrow(page, *copy, horizon);
    copy->usage.strays = 0;
    return true;
  });
}

// Uses of the page would otherwise keep, and refresh, all that the copy has ever taken in.
bool CachePolicy::sheds(PageId page, const ObjectSet& changed, Copy& copy, Time now) {
  if (!copy.narrow || !copy.tracked() || has_read_any(changed, copy)) return false;
  probe<"unread objects shed">();
  if (copy.known.overlap(changed) && neighbourhoods_.is_settled(page)) last_shed_ = now;
  cache_.outdate(copy, changed);
  plan_to_narrow(page, copy.usage, now);
  return true;
}

bool CachePolicy::note_strays(const protocol::Change& change, Copy& copy, Time now) {
  if (copy.used.empty()) return false;
  const bool stray = is_stray(change.objects, copy);
  if (neighbourhoods_.on_notice(change.page, stray, now)) plan_to_narrow_around(change.page, now);
  if (!stray) return false;
  count_up(copy.usage.strays, notices_for_narrowing);
  if (copy.usage.strays == notices_for_narrowing && neighbourhoods_.is_settled(change.page) &&
      may_narrow(copy, now)) {
    plan_to_narrow(change.page, copy.usage, now);
  }
  return copy.usage.to_narrow;
}

bool CachePolicy::narrows_for(const protocol::Change& change, bool hit, Copy& copy, Time now) {
  // A recall has judged its own change. Where redo pays, an unread change costs less than a miss.
  const bool is_judged = !copy.usage.recalled && !wants_redo_of(change.page);
  if ((is_judged || !hit) && sheds(change.page, change.objects, copy, now)) {
    copy.usage.recalled = false;
    return true;
  }
  if (note_strays(change, copy, now)) return true;
  if (copy.usage.recalled || (is_judged && copy.narrow)) forget_reads(change.objects, copy);
  return false;
}

bool CachePolicy::is_cured_by_narrowing(const protocol::PageObjects& recall, const Copy& copy,
                                        Time now) const {
  if (copy.narrow || !(copy.usage.to_narrow || may_narrow(copy, now))) return false;
  // A program is likelier to look up other keys of a leaf than to read other objects of a page.
  const bool reads_the_same = is_tree_node(copy.image) ? neighbourhoods_.is_settled(recall.page)
                                                       : !neighbourhoods_.is_explored(recall.page);
  return reads_the_same && is_stray(recall.objects, copy);
}

bool CachePolicy::on_recall(const protocol::PageObjects& recall, Time now) {
  const PageId page = recall.page;
  Copy* copy = cache_.find(page);
  if (copy != nullptr && sheds(page, recall.objects, *copy, now)) {
    // One that keeps being taken in and shed again must not be retained for free.
    note_recall(copy->usage);
    const bool has_paid = copy->usage.early_recalls == 0;
    copy->usage.to_retain = has_paid && !account_.in_debt();
    return has_paid;
  }
  if (copy != nullptr && is_cured_by_narrowing(recall, *copy, now)) {
    neighbourhoods_.take_for_interleaved(page, now);
    count_up(copy->usage.strays, notices_for_narrowing);
    if (!copy->usage.to_narrow) plan_to_narrow_around(page, now);
    narrows_at_once_ = true;  // The answer then gives up the rest, before they are called back.
    return true;
  }
  // It crossed the eviction that narrowed it.
  if (copy != nullptr && copy->narrow && !copy->tracked() && is_stray(recall.objects, *copy)) {
    return true;
  }
  if (copy != nullptr) note_recall(copy->usage);
  // If a second writer has come to where one was at work, the other pages there would be called
  // back one by one.
  if (!neighbourhoods_.is_worked_on(page, now)) return false;
  const PageId first = page / neighbours * neighbours;
  if (to_release_.empty() || to_release_.back() != first) to_release_.push_back(first);
  return false;
}

void CachePolicy::on_change(const protocol::Change& change, Copy& copy, Time now) {
  cache_.newcomers().on_notice(copy.usage);
  const bool hit = copy.known.overlap(change.objects).has_value();
  if (narrows_for(change, hit, copy, now)) return;
  neighbourhoods_.on_change(change, now);
  Usage& usage = copy.usage;
  const unsigned quiet_uses = std::exchange(usage.quiet_uses, 0);
  const bool was_retained = std::exchange(usage.recalled, false);
  usage.to_retain = false;
  const bool too_many = count_notice(usage, hit, now);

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
  if (was_retained && account_.thrives()) consider_retaining(change.page, copy, quiet_uses, now);
}

void CachePolicy::on_merge(Copy& copy, Time now) {
  if (copy.standing == Standing::retained) copy.usage.refusals = 0;
  if (now >= copy.usage.busy_until) copy.usage.to_untrack = false;
}

void CachePolicy::on_newcomer(const protocol::PageReply& reply, Copy* copy, protocol::Key update) {
  Newcomers& newcomers = cache_.newcomers();
  if (copy != nullptr && (copy->usage.proven || is_tree_node(copy->image))) return;
  // N11: an update can read what it has not named only from a tracked copy.
  const bool is_guest = copy != nullptr && update != 0 && !newcomers.is_welcome(reply.page);
  if (is_guest) guests_.emplace_back(update, reply.page);
  newcomers.on_sighting(reply.page, reply.version,
                        copy != nullptr && !is_guest ? &copy->usage : nullptr);
}

void CachePolicy::dismiss_guests(protocol::Key update, CommitNumber horizon) {
  std::erase_if(guests_, [&](const auto& guest) {
    if (guest.first != update) return false;
    Copy* copy = cache_.find(guest.second);
    if (copy == nullptr || !copy->tracked()) return true;
    probe<"copy tracked for one update only">();
    untrack(guest.second, *copy, horizon);
    return true;
  });
}

// N18: the copy would come to hold what its session writes, unless it is evicted meanwhile.
void CachePolicy::on_commit(const PageRedo& redo, CommitNumber horizon, Time now) {
  Copy* copy = cache_.find(redo.page);
  if (copy == nullptr || copy->usage.lacked_since < now - lack_is_remembered) return;
  if (!copy->narrow || !copy->tracked()) return;
  if ((copy->usage.lacked & bits_of(redo.objects)) == 0 || copy->known.overlap(redo.objects))
    return;
  probe<"written glance kept out of a narrow copy">();
  copy->usage.to_retain |= copy->standing == Standing::retained;
  cache_.release(redo.page, *copy, horizon);
}

void CachePolicy::untrack(PageId page, Copy& copy, CommitNumber horizon) {
  copy.usage.credit = 0;
  cache_.newcomers().on_departure(page, copy.version, copy.usage);
  cache_.untrack(page, copy, horizon);
  refreshes_.cancel(page);
}

void CachePolicy::untrack_idle(CommitNumber horizon) {
  for (const PageId page : to_untrack_) {
    Copy& copy = *cache_.find(page);
    if (!std::exchange(copy.usage.to_untrack, false) || !copy.tracked()) continue;
    probe<"copy no longer worth tracking">();
    untrack(page, copy, horizon);
  }
  to_untrack_.clear();
  if (std::exchange(narrows_at_once_, false)) narrow_planned({}, horizon);
  for (const PageId first : std::exchange(to_release_, {})) {
    for (PageId page = first; page - first < neighbours; ++page) {
      Copy* copy = cache_.find(page);
      if (copy == nullptr || copy->standing != Standing::retained) continue;
      probe<"retained lock given up">();
      cache_.release(page, *copy, horizon);
    }
  }
}

// An object that the program seldom reads, beside some that it often does, may be another's. Its
// writer would call the copy back, with all the rest. One that was only outdated is held already.
bool CachePolicy::takes_in(const protocol::PageRequest& request, Copy& copy, Time now) {
  const ObjectSet lacking = request.objects.without(copy.known);
  if (lacking.empty() || copy.image.count_in(lacking) > 0) return true;
  // Without retained copies a mistake costs only notices, until it proves to be a common one.
  if (account_.in_debt() && last_shed_ < now - lack_is_remembered) return true;
  return neighbourhoods_.is_explored(request.page) || note_lack(copy.usage, bits_of(lacking), now);
}

Keep CachePolicy::keep_for(const protocol::PageRequest& request, Copy* copy, Time now,
                           bool in_use) {
  if (request.keep == Keep::no) return Keep::no;
  // A cache that is still filling is likely to be taking in what it will keep.
  const bool filling = cache_.has_room() && are_clustered(request.objects);
  const bool stays = !account_.in_debt() && (filling || (copy == nullptr && !request.part));
  if (copy == nullptr) return stays ? Keep::retained_if_quiet : Keep::tracked;
  if (refreshes_.on_miss(request)) neighbourhoods_.on_loss(request.page, now);
  Usage& usage = copy->usage;
  if (now < usage.busy_until) return Keep::no;
  // A transaction that comes back for the whole page is at work there.
  const bool may_glance = usage.credit > (in_use ? 1 : 0) && (request.part || !usage.read_more);
  if (copy->narrow && copy->tracked() && may_glance && !takes_in(request, *copy, now)) {
    probe<"glance kept out of a narrow copy">();
    return Keep::no;
  }
  // Once it has settled, a page that comes by two fetches of one transaction is mostly a glance.
  const bool counts = !in_use || (stays && !account_.has_settled());
  const unsigned uses = usage.quiet_uses + (counts ? 1 : 0);
  const bool retain = copy->standing != Standing::retained && !usage.to_narrow &&
                      (usage.to_retain || deserves_retaining(request.page, *copy, uses, now));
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
    if (copy->usage.to_narrow) continue;
    requests.push_back({to_retain_.back(), {}, true, ask_to_retain(copy->usage, now)});
  }
  add_confirmations(fetch, now);
}

void CachePolicy::add_confirmations(protocol::Fetch& fetch, Time now) {
  std::vector<protocol::PageRequest>& requests = fetch.upkeep;
  while (requests.size() < limits::upkeep_per_fetch) {
    const auto page = cache_.take_unconfirmed();
    if (!page) break;
    probe<"untracked copy confirmed">();
    Copy& copy = *cache_.find(*page);
    requests.push_back({*page, {}, true, wish_for(copy.usage, now)});
    // Much may have changed since it was stored, and each of those objects would take a round trip.
    if (copy.stored && copy.known.ranges().size() <= limits::narrow_ranges)
      requests.back().objects = copy.known;
    if (!copy.narrow || copy.usage.asked_to_narrow < now - between_narrowings) continue;
    // It has just been narrowed, and so will not take the notices that come with the reply.
    requests.back().objects = copy.known;
    if (is_tree_node(copy.image)) {
      for (protocol::Seek& seek : fetch.seeks) seek.whole_leaf = false;
    }
  }
}

}  // namespace strake::client

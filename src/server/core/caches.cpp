#include "core/caches.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/probe.hpp"

namespace strake::core {

Caches::Caches(const Settings& settings, Store& store, Sessions& sessions, CopyTable& copies,
               const Callbacks& callbacks)
    : settings_(settings),
      store_(store),
      sessions_(sessions),
      copies_(copies),
      callbacks_(callbacks),
      visible_(store.newest()),
      history_(settings.remembered_changes) {}

void Caches::set_visible(Snapshot state) {
  check(!visible_.expired() && !state.expired(), "the visible state never expires");
  visible_ = std::move(state);
  visible_.make_current();
}

void Caches::serve(Asker asker, const protocol::Fetch& fetch, const Snapshot& state, Time now) {
  protocol::Pages reply;
  reply.pages.reserve(fetch.pages.size());
  for (const protocol::PageRequest& request : fetch.pages) {
    reply.pages.push_back(page_reply(asker.session, request, fetch.bulk, state, now));
  }
  for (const auto [page, current_at] : fetch.confirm) {
    const bool current = store_.version(page, visible_) <= current_at;
    reply.confirmed.push_back(current ? track(page, asker.session, Use::first, now)
                                      : Standing::untracked);
  }
  sessions_.reply(asker, std::move(reply), {.pages_from = state, .bulk = fetch.bulk});
}

protocol::PageReply Caches::page_reply(SessionId session, const protocol::PageRequest& request,
                                       bool bulk, const Snapshot& state, Time now) {
  const PageId page = request.page;
  protocol::PageReply reply{.page = page, .version = store_.version(page, state)};
  const bool newest =
      state.commit() == visible_.commit() || reply.version == store_.version(page, visible_);
  const bool unchanged = request.current_at && reply.version <= *request.current_at;
  if (!unchanged) {
    // A bulk reader has not kept its copy at hand.
    auto changed =
        request.current_at && !bulk ? history_.since(page, *request.current_at) : std::nullopt;
    if (changed) probe<"copy refreshed by its changes">();
    reply.replaces = changed ? std::move(*changed) : ObjectSet::all();
    ++pages_sent_;
  }
  if (newest && !bulk) {  // C5
    reply.standing = track(page, session, use_of(request, unchanged), now);
  }
  return reply;
}

Caches::Use Caches::use_of(const protocol::PageRequest& request, bool unchanged) {
  if (!request.again) return unchanged ? Use::repeated : Use::first;
  const auto& ranges = request.objects.ranges();
  return ranges.size() == 1 && ranges[0].first == ranges[0].last ? Use::piecemeal : Use::first;
}

std::size_t Caches::outdate(PageId page, CommitNumber commit, SessionId writer, Time now) {
  SmallVector<Session*, 128> outdated;
  copies_.invalidate(page, {writer, now}, [&](SessionId id) {
    const Session* holder = outdated.emplace_back(sessions_.find(id));
    warm_one(holder->open);
    warm_one(holder->notices.changes);
  });
  for (Session* holder : outdated) {
    if (holder->open) holder->notices.changes.push_back({page, commit});
  }
  return outdated.size();
}

void Caches::prepare(PageId page, SessionId writer, Preparation& preparation, Time now) {
  ++steps_taken;
  const std::size_t cost = copies_.cost_of_invalidating(page, writer);
  if (preparation.steps_left + cost <= settings_.steps_per_turn) {
    preparation.steps_left += cost;
    return;
  }
  probe<"copies outdated early">();
  preparation.outdated[page] = outdate(page, visible_.commit() + 1, writer, now);
}

Standing Caches::publish(const PageRedo& redo, CommitNumber commit, SessionId writer,
                         const Preparation& preparation, Time now) {
  const std::size_t* early = find_in(preparation.outdated, redo.page);
  const std::size_t outdated =
      outdate(redo.page, commit, writer, now) + (early != nullptr ? *early : 0);
  if (outdated > 0) {
    history_.follow(redo.page, commit - 1);
    hot_pages_.note(redo.page, writer, outdated, now);
  }
  history_.record(redo.page, commit, writer, now, redo.changed());
  return copies_.standing(redo.page, writer);
}

std::optional<ObjectId> Caches::overwritten(std::span<const protocol::PageObjects> reads,
                                            CommitNumber horizon) const {
  for (const auto& [page, objects] : reads) {
    if (store_.version(page, visible_) <= horizon) continue;
    const auto serial = history_.since(page, horizon).value_or(ObjectSet::all()).overlap(objects);
    if (serial) return object_id(page, *serial);
  }
  return std::nullopt;
}

Standing Caches::track(PageId page, SessionId session, Use use, Time now) {
  // The last of the table is kept for those who write.
  if (copies_.nearly_full() && sessions_.find(session)->peer.role == Role::read_only) {
    return copies_.standing(page, session);
  }
  return copies_.track(page, session,
                       callbacks_.may_retain(page) && worth_retaining(page, session, use, now));
}

// Retaining saves the holder an exchange at each use, and costs the next writer a callback.
bool Caches::worth_retaining(PageId page, SessionId session, Use use, Time now) const {
  // S6: a holder that is slow to answer would hold up each write.
  if (const auto& slow = sessions_.find(session)->slow_callback;
      slow.recent(now) && slow.delay >= settings_.slow_answer) {
    const auto [writer, when] = copies_.last_writer(page);
    if (page == slow.page ||
        (writer != 0 && writer != session && now - when < Session::SlowCallback::memory))
      return false;
  }
  if (use == Use::piecemeal) return true;
  if (use == Use::first) {
    const auto [writer, when] = copies_.last_writer(page);
    if (writer != 0 && writer != session && now - when < settings_.neighbourhood_unrest)
      return false;
  }
  // A write now and then costs fewer messages in callbacks than its readers would spend asking.
  constexpr std::ptrdiff_t occasional = 2;
  return std::ranges::count_if(history_.of(page), [&](const ChangeHistory::Change& change) {
           return change.writer != session && now - change.when < settings_.page_unrest;
         }) <= occasional;
}

}  // namespace strake::core

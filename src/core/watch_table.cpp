#include "core/watch_table.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "base/probe.hpp"

namespace strake::core {
namespace {

// Sessions take turns at this many moments of an interval.
constexpr std::int64_t moments = 128;

std::size_t weight(const protocol::TakeWatch& request) {
  std::size_t ranges = request.files.size();
  for (const auto& [page, objects] : request.objects) {
    ranges += std::max<std::size_t>(objects.ranges().size(), 1);
  }
  return std::max<std::size_t>(ranges, 1);
}

template <class Index, class Predicate>
void unlist(Index& index, const typename Index::key_type& key, Predicate is_it) {
  auto& list = index[key];
  list.erase(std::remove_if(list.begin(), list.end(), is_it), list.end());
  if (list.empty()) index.erase(key);
}

// Calls `each(first, last)` for each run of serials that is in both sets.
template <class Each>
void intersect(const ObjectSet& one, const ObjectSet& other, Each each) {
  auto a = one.ranges().begin();
  auto b = other.ranges().begin();
  while (a != one.ranges().end() && b != other.ranges().end()) {
    const Serial first = std::max(a->first, b->first);
    const Serial last = std::min(a->last, b->last);
    if (first <= last) each(first, last);
    ++(a->last == last ? a : b);
  }
}

}  // namespace

std::optional<Failure> WatchTable::add(Session& session, protocol::TakeWatch request) {
  if (watches_.contains({session.id, request.key})) {
    return Failure{Cause::misuse, "that key already names a watch"};
  }
  // So that no change is told twice.
  std::vector<FileId>& files = request.files;
  std::ranges::sort(files);
  files.erase(std::ranges::unique(files).begin(), files.end());
  std::erase_if(request.objects, [&](const protocol::PageObjects& part) {
    const ExtentIndex extent = extent_of(part.page);
    return space_.exists(extent) && std::ranges::binary_search(files, space_[extent].file);
  });

  const std::size_t added = weight(request);
  if (session.watches >= limits::watches || session.watched + added > limits::watched) {
    return Failure{Cause::limit_exceeded,
                   fmt::format("a connection may have {} watches on {} objects and files; end some",
                               limits::watches, limits::watched)};
  }
  if (watched_ + added > settings_.watched) {
    return Failure{Cause::limit_exceeded,
                   "the server has no room to watch so many objects; watch whole files instead"};
  }
  ++session.watches;
  session.watched += added;
  watched_ += added;
  Watch& watch = watches_[{session.id, request.key}];
  watch = {&session, std::move(request)};
  for (const auto& [page, objects] : watch.request.objects) {
    pages_[page].push_back({&watch, objects});
  }
  for (const FileId file : watch.request.files) files_[file].push_back(&watch);
  return std::nullopt;
}

void WatchTable::remove(SessionId session, Key key) {
  const auto found = watches_.find({session, key});
  if (found == watches_.end()) return;
  const Watch& watch = found->second;
  for (const auto& [page, objects] : watch.request.objects) {
    unlist(pages_, page, [&](const Interest& interest) { return interest.watch == &watch; });
  }
  for (const FileId file : watch.request.files) {
    unlist(files_, file, [&](const Watch* other) { return other == &watch; });
  }
  const std::size_t removed = weight(watch.request);
  --watch.session->watches;
  watch.session->watched -= removed;
  watched_ -= removed;
  watches_.erase(found);
}

void WatchTable::remove_all(SessionId session) {
  for (auto watch = watches_.lower_bound({session, 0});
       watch != watches_.end() && watch->first.first == session;) {
    remove(session, (watch++)->first.second);
  }
}

void WatchTable::publish(const PageRedo& redo, CommitNumber commit, Time now) {
  if (watches_.empty()) return;
  const std::int64_t interval = now.time_since_epoch() / settings_.watch_interval;
  if (std::exchange(interval_, interval) != interval) notes_ = 0;

  if (const auto* interests = find_in(pages_, redo.page)) {
    for (const auto& [watch, objects] : *interests) note(*watch, redo, objects, commit, now);
  }
  if (const auto* watches = find_in(files_, space_[extent_of(redo.page)].file)) {
    for (Watch* watch : *watches) note(*watch, redo, redo.objects, commit, now);
  }
  for (const Watch* watch : std::exchange(lapsing_, {})) {
    probe<"watch lapsed at the server">();
    ++lapses_;
    watch->session->notices.lapsed.push_back(watch->request.key);
    remove(watch->session->id, watch->request.key);
  }
}

void WatchTable::note(Watch& watch, const PageRedo& redo, const ObjectSet& wanted,
                      CommitNumber commit, Time now) {
  intersect(redo.objects, wanted, [&](Serial first, Serial last) {
    if (std::exchange(watch.interval, interval_) != interval_) watch.notes = watch.changes = 0;
    const std::uint32_t count = last - first + 1;
    watch.session->notices.touches.push_back(
        {watch.request.key, commit, object_id(redo.page, first), count});
    watch.changes += count;
    ++watch.notes;
    ++notes_;
    send_soon(*watch.session, now);
    if (too_busy(watch) && std::ranges::count(lapsing_, &watch) == 0) lapsing_.push_back(&watch);
  });
}

// Once the interval's notes are spent, only a watch that has had more than its share loses.
bool WatchTable::too_busy(const Watch& watch) const {
  return watch.changes > limits::watch_backlog ||
         (notes_ > settings_.watch_notes && watch.notes * watches_.size() > settings_.watch_notes);
}

void WatchTable::send_soon(Session& session, Time now) {
  if (std::exchange(session.watch_due, true)) return;
  const Duration interval = settings_.watch_interval;
  const Time moment(interval_ * interval +
                    interval * static_cast<std::int64_t>(session.id % moments) / moments);
  due_.emplace(moment > now ? moment : moment + interval, session.id);
}

void WatchTable::on_timer(Time now) {
  for (; next_timer() <= now; due_.pop()) {
    Session* session = sessions_.find(due_.top().second);
    if (session == nullptr) continue;
    session->watch_due = false;
    if (!session->notices.touches.empty()) sessions_.notify(*session);
  }
}

}  // namespace strake::core

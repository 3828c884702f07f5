#include "core/watches/watch_table.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "base/probe.hpp"
#include "core/sessions/shares.hpp"

namespace strake::core {
namespace {

// Sessions take turns at this many moments, in the first third of an interval.
constexpr std::int64_t moments = 64;

std::uint64_t subject_of(FileId file) { return std::uint64_t{1} << 32 | fmt::underlying(file); }

bool is_in(const std::vector<FileId>& files, PageId page, const SpaceMap& space) {
  const ExtentIndex extent = extent_of(page);
  return space.exists(extent) && std::ranges::binary_search(files, space[extent].file);
}

// So that no change is told twice.
void drop_repeats(protocol::TakeWatch& request, const SpaceMap& space) {
  std::vector<FileId>& files = request.files;
  std::ranges::sort(files);
  files.erase(std::ranges::unique(files).begin(), files.end());
  std::erase_if(request.objects,
                [&](const protocol::PageObjects& part) { return is_in(files, part.page, space); });
}

std::size_t weight_of(const protocol::TakeWatch& request) {
  std::size_t ranges = request.files.size();
  for (const auto& [page, objects] : request.objects) {
    ranges += std::max<std::size_t>(objects.ranges().size(), 1);
  }
  return std::max<std::size_t>(ranges, 1);
}

// Calls `each(first, count)` for each run of serials that is in both.
template <class Each>
void intersect(const ObjectSet& set, ObjectSet::Range range, Each each) {
  const auto* run =
      std::ranges::lower_bound(set.ranges(), range.first, {}, &ObjectSet::Range::last);
  for (; run != set.ranges().end() && run->first <= range.last; ++run) {
    const Serial first = std::max(run->first, range.first);
    each(first, std::min(run->last, range.last) - first + 1);
  }
}

}  // namespace

WatchTable::WatchTable(const Settings& settings, Sessions& sessions, const SpaceMap& space)
    : settings_(settings), sessions_(sessions), space_(space) {}

std::optional<Failure> WatchTable::add(Session& session, protocol::TakeWatch request) {
  drop_repeats(request, space_);
  const std::size_t weight = weight_of(request);
  Watcher& watcher = watchers_.try_emplace(session.id, Watcher{&session}).first->second;
  if (watcher.watches.contains(request.key)) {
    return Failure{Cause::misuse, "that key already names a watch"};
  }
  if (watcher.watches.size() >= limits::watches || watcher.weight + weight > limits::watched) {
    return Failure{Cause::limit_exceeded,
                   fmt::format("a connection may have {} watches on {} objects and files; end some",
                               limits::watches, limits::watched)};
  }
  if (!make_room(watcher, weight)) {
    return Failure{Cause::limit_exceeded,
                   "the server has no room to watch so many objects; watch whole files instead"};
  }
  ++watches_;
  watcher.weight += weight;
  weight_ += weight;
  Watch& watch = watcher.watches[request.key] = {
      &watcher, request.key, weight,
      std::clamp(request.within, Duration(), settings_.watch_interval)};
  const auto follow = [&](Subject subject, ObjectSet objects) {
    watch.interests.push_back({&watch, subject, &topics_[subject], std::move(objects)});
  };
  for (auto& [page, objects] : request.objects) follow(page, std::move(objects));
  for (const FileId file : request.files) follow(subject_of(file), ObjectSet::all());
  for (Interest& interest : watch.interests) interest.topic->wait(&interest);
  watch.files = std::move(request.files);
  return std::nullopt;
}

bool WatchTable::make_room(const Watcher& requester, std::size_t weight) {
  const auto fits = [&] { return weight_ + weight <= settings_.watched; };
  if (fits()) return true;
  const auto use = [&](const Session& session) {
    const Watcher* watcher = find_in(watchers_, session.id);
    return watcher != nullptr ? watcher->weight : 0;
  };
  for (Session* session :
       who_gives_way(sessions_, {&requester.session->peer, requester.weight + weight, weight,
                                 weight_ + weight - settings_.watched, use})) {
    const auto& watches = watchers_.at(session->id).watches;
    while (!watches.empty() && !fits()) lapse(*session, watches.rbegin()->first);
  }
  return fits();
}

void WatchTable::lapse(Session& session, Key key) {
  probe<"watch lapsed at the server">();
  ++lapses_;
  session.mailbox().post_news({}, {key});
  sessions_.wake(session);
  remove(session.id, key);
}

void WatchTable::remove(SessionId session, Key key) {
  Watcher* watcher = find_in(watchers_, session);
  Watch* watch = watcher != nullptr ? find_in(watcher->watches, key) : nullptr;
  if (watch == nullptr) return;
  for (const Interest& interest : watch->interests) {
    if (interest.behind_from) {
      interest.topic->release(*interest.behind_from);
    } else {
      interest.topic->stop_waiting(&interest);
    }
    if (interest.topic->unread()) topics_.erase(interest.subject);
  }
  auto& behind = watcher->behind;
  behind.erase(std::ranges::remove(behind, watch).begin(), behind.end());
  --watches_;
  watcher->weight -= watch->weight;
  weight_ -= watch->weight;
  watcher->watches.erase(key);
}

void WatchTable::remove_all(SessionId session) {
  const Watcher* watcher = find_in(watchers_, session);
  if (watcher == nullptr) return;
  while (!watcher->watches.empty()) remove(session, watcher->watches.begin()->first);
  watchers_.erase(session);
}

void WatchTable::advance(Time now) {
  now_ = now;
  if (now - interval_ < settings_.watch_interval) return;
  interval_ = now;
  notes_ = 0;
  early_news_ = 0;
}

void WatchTable::recount(Watch& watch) const {
  if (std::exchange(watch.interval, interval_) != interval_) watch.notes = watch.early_news = 0;
}

void WatchTable::publish(const PageRedo& redo, CommitNumber commit, AuthorLabel& author_label,
                         Time now) {
  if (topics_.empty()) return;
  advance(now);
  for (const Subject subject :
       {Subject{redo.page}, subject_of(space_[extent_of(redo.page)].file)}) {
    if (Changes* topic = find_in(topics_, subject)) {
      topic->append(redo, commit, author_label.encoded(),
                    std::bind_front(&WatchTable::fall_behind, this));
    }
  }
}

void WatchTable::fall_behind(Interest& interest, Changes::Position position) {
  Watch& watch = *interest.watch;
  Watcher& watcher = *watch.watcher;
  interest.behind_from = position;
  watch.behind.push_back(&interest);
  if (watch.behind.size() > 1) return;
  watcher.behind.push_back(&watch);
  Time due = due_within(watcher, watch.within);
  if (due >= watcher.due) return;
  if (watch.within < settings_.watch_interval && !may_hurry(watch)) {
    due = due_within(watcher, settings_.watch_interval);
    if (due >= watcher.due) return;
  }
  watcher.due = due;
  watcher.session->mailbox().summon();
  due_.emplace(due, watcher.session->id);
}

Time WatchTable::due_within(const Watcher& watcher, Duration interval) const {
  const auto moment = static_cast<std::int64_t>(watcher.session->id % moments);
  return std::max(now_ + interval / 3 * moment / moments, watcher.told + interval);
}

bool WatchTable::may_hurry(Watch& watch) {
  recount(watch);
  const std::size_t most = settings_.early_news;
  if (early_news_ >= most && (watch.early_news + 1) * watches_ > most) return false;
  ++early_news_;
  ++watch.early_news;
  return true;
}

void WatchTable::send_news(SessionId session) {
  Watcher* watcher = topics_.empty() ? nullptr : find_in(watchers_, session);
  if (watcher != nullptr && watcher->due != never) send_news(*watcher);
}

void WatchTable::send_news(Watcher& watcher) {
  Session& session = *watcher.session;
  watcher.due = never;
  std::vector<protocol::Touch> touches;
  for (Watch* watch : std::exchange(watcher.behind, {})) {
    const std::size_t before = touches.size();
    if (catch_up(*watch, touches)) continue;
    touches.resize(before);
    lapse(session, watch->key);
  }
  if (touches.empty()) return;
  watcher.told = now_;
  session.mailbox().post_news(std::move(touches), {});
  sessions_.wake(session);
}

bool WatchTable::catch_up(Watch& watch, std::vector<protocol::Touch>& touches) {
  std::size_t notes = 0;
  for (const Interest* interest : watch.behind) {
    notes += interest->topic->since(*interest->behind_from).size();
  }
  recount(watch);
  watch.notes += notes;
  // Once the interval's notes are spent, only a watch that wants more than its share loses.
  const std::size_t most = settings_.watch_notes;
  if (notes_ + notes > most && watch.notes * watches_ > most) return false;
  notes_ += notes;

  const auto start = std::ssize(touches);
  std::size_t changes = 0;
  CommitNumber last = 0;
  for (Interest* interest : std::exchange(watch.behind, {})) {
    for (const Changes::Note& note : interest->topic->since(*interest->behind_from)) {
      if (note.blind) changes = limits::watch_backlog + 1;  // Only rereading can tell.
      if (changes > limits::watch_backlog) break;
      // The page may have joined one of the files since the watch began.
      if (interest->subject == note.page && is_in(watch.files, note.page, space_)) break;
      intersect(interest->objects, note.serials, [&](Serial first, std::uint32_t count) {
        const bool named = std::exchange(last, note.commit) == note.commit;
        touches.push_back({watch.key, note.commit, object_id(note.page, first), count,
                           named ? Buffer() : note.author});
        changes += count;
      });
    }
    interest->topic->release(*std::exchange(interest->behind_from, std::nullopt));
    interest->topic->wait(interest);
  }
  std::ranges::sort(std::span(touches).subspan(start), {}, [](const protocol::Touch& touch) {
    return std::pair(touch.commit, touch.first);
  });
  return changes <= limits::watch_backlog;
}

void WatchTable::on_timer(Time now) {
  advance(now);
  for (; next_timer() <= now; due_.pop()) {
    Watcher* watcher = find_in(watchers_, due_.top().second);
    if (watcher != nullptr && watcher->due <= now) send_news(*watcher);
  }
}

}  // namespace strake::core

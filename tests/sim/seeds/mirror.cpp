#include "sim/seeds/mirror.hpp"

#include <fmt/format.h>

namespace strake::sim {
namespace {

constexpr Duration longest_catching_up = 60s;

std::string copy_of(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace

void Mirror::follow_while(const std::function<bool()>& goes_on) {
  while (goes_on()) {
    try {
      step();
      if (dice_.percent(20)) {
        stop();
        world_.scheduler().sleep(dice_.scale(habits_.longest_pause, 10 * habits_.longest_pause));
      }
    } catch (const Error& error) {
      world_.scheduler().trace("{} stops: {}", machine().name(), error.what());
      stop();
    }
    Connection* const connection = station_.route.connection();
    if (connection != nullptr && dice_.percent(5)) connection->sever(to_client, /*tell=*/true);
    pause();
  }
  stop();
}

void Mirror::catch_up(Database& witness) {
  const TrailPosition end = witness.position();
  const Duration deadline = world_.scheduler().now() + longest_catching_up;
  const auto is_behind = [&] {
    return position_.history != end.history || position_.commit < end.commit;
  };
  hurries_ = true;
  while (is_behind() && world_.scheduler().now() < deadline) step();
  hurries_ = false;
  stop();
  if (is_behind()) {
    complaints.push_back(fmt::format("stays at {}, though the trail ends at {}",
                                     position_.to_string(), end.to_string()));
  } else if (objects_ != scan(witness)) {
    complaints.push_back(fmt::format("differs from the database at {}", position_.to_string()));
  }
}

void Mirror::step() {
  if (!database_) {
    database_.emplace(world_.connect(station_, {.cache_bytes = dice_.scale(1, limits::mib),
                                                .timeout = hurries_ ? 30s : 3s,
                                                .prefers_standby = habits_.prefers_standby}));
  }
  try {
    if (habits_.watches) return listen();
    position_ ? list_commits() : begin_again();
  } catch (const TrailGap& gap) {
    world_.scheduler().trace("{} begins again: {}", machine().name(), gap.what());
    begin_again();
  } catch (const HistoryDiscarded& error) {
    if (database_->position().history == position_.history)
      complaints.push_back(fmt::format("is refused in its own history: {}", error.what()));
    begin_again();
  } catch (const NotFound&) {  // A watched file has been dropped.
    files_.clear();
    position_ = {};
  }
}

void Mirror::list_commits() {
  const TrailPage page = database_->commits(position_, {}, dice_.scale(1, 100));
  std::vector<Change> changes;
  for (const TrailEntry& entry : page.entries) {
    if (!entry.emptied_files.empty()) return begin_again();
    for (const ObjectId id : entry.objects) changes.push_back({entry.position.commit, id});
  }
  take(changes, page.next);
}

void Mirror::listen() {
  if (files_.empty()) {
    files_ = database_->view([&](View& view) {
      std::vector<FileId> some;
      for (const auto& [name, file] : view.files()) {
        if (some.empty() || dice_.percent(50)) some.push_back(file);
      }
      return some;
    });
  }
  if (!watch_) {
    watch_is_plain_ = !position_;
    const auto within = std::chrono::milliseconds(dice_.below(3) * 100);
    watch_.emplace(database_->watch({}, files_, {.within = within, .after = position_}));
  }
  const News news = watch_->next(std::chrono::milliseconds(hurries_ ? 500 : dice_.below(300)));
  if (!news.position) complaints.emplace_back("has news with no position");
  if (std::ranges::any_of(news.authors, &Author::own)) complaints.emplace_back("owns a commit");
  if (news.reread && !watch_is_plain_) ++forced_rereads;
  news.reread || !position_ ? read_everything(news.position) : take(news.changes, news.position);
}

void Mirror::begin_again() {
  if (position_) ++forced_rereads;
  watch_.reset();
  read_everything(database_->position());
}

void Mirror::read_everything(const TrailPosition& position) {
  pause();
  objects_ = scan(*database_);
  position_ = position;
  Stretch& stretch = stretches.emplace_back(Stretch{position, position, {}});
  for (const auto& [id, bytes] : objects_) stretch.known.insert(id);
  world_.scheduler().trace("{} has read all, after {}", machine().name(), position.to_string());
}

// The view is later than the position, as in any real mirror.
void Mirror::take(const std::vector<Change>& changes, const TrailPosition& position) {
  pause();
  using Found = std::map<ObjectId, std::optional<std::string>>;
  const Found found = changes.empty() ? Found() : database_->view([&](View& view) {
    Found read;
    for (const Change& change : changes) {
      const std::optional<Bytes> bytes = view.find(change.object);
      read[change.object] = bytes ? std::optional(copy_of(*bytes)) : std::nullopt;
    }
    return read;
  });
  for (const auto& [id, bytes] : found) {
    objects_.erase(id);
    if (bytes) objects_[id] = *bytes;
  }
  for (const auto [commit, id] : changes) {
    const bool is_new = stretches.back().told.emplace(commit, id).second;
    if (!is_new || commit <= position_.commit || commit > position.commit)
      complaints.push_back(fmt::format("is told of commit {} twice, or out of turn", commit));
  }
  if (position.history == position_.history && position.commit < position_.commit)
    complaints.push_back(fmt::format("is sent back to {}", position.to_string()));
  stretches.back().to = position_ = position;
}

Mirror::Objects Mirror::scan(Database& database) const {
  return database.view([&](View& view) {
    Objects all;
    for (const auto& [name, file] : view.files()) {
      if (!files_.empty() && std::ranges::count(files_, file) == 0) continue;
      for (const auto& [id, bytes] : view.scan(file)) all[id] = copy_of(bytes);
    }
    return all;
  });
}

void Mirror::pause() {
  if (!hurries_)
    world_.scheduler().sleep(dice_.scale(habits_.longest_pause / 10, habits_.longest_pause));
}

void Mirror::stop() {
  watch_.reset();
  database_.reset();
}

}  // namespace strake::sim

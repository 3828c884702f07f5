#include "sim/seeds/surveyor.hpp"

#include "base/containers.hpp"

namespace strake::sim {
namespace {

constexpr std::size_t survey_objects = 240;  // About 50 pages.
constexpr unsigned steps_after_a_failure = 5;

std::string survey_text(Dice& dice) {
  const std::size_t size = dice.percent(5) ? dice.scale(3000, 150'000) : 1500;
  const std::string word = fmt::format("{:x} ", dice.next());
  std::string text;
  while (text.size() < size) text += word;
  return text.substr(0, size);
}

}  // namespace

// One view, and what it has done so far.
struct Surveyor::Visit {
  const State& state;
  View view;
  std::optional<Scan<Entry>> scan{};
  ObjectId scanned{};  // The last that the scan gave.
  ObjectId last_read{};
  bool failed = false;
};

void Surveyor::start() {
  scrubbing_.emplace();
  station_ = &world_.add_workstation("surveyor");
  const client::Settings settings{.account = "surveyor",
                                  .cache_bytes = dice_.scale(1, 4 * limits::mib),
                                  .timeout = dice_.percent(30) ? 3s : 30s};
  Database database = world_.connect(*station_, settings);
  try {
    write_states(database);
  } catch (const LimitExceeded&) {
    return;  // The plan leaves no room for revisions.
  }
  running_ = true;
  const auto shared = std::make_shared<std::optional<Database>>(std::move(database));
  world_.scheduler().spawn(station_->machine, [this, shared] {
    while (crew_.has_work()) visit(shared->value());
    station_->interrupted = false;
    shared->reset();
    running_ = false;
  });
}

void Surveyor::await_end() {
  if (world_.scheduler().wait_until([this] { return !running_; }, 10min)) return;
  crew_.history().emplace_back(history::Complaint{"the surveyor hangs though the faults are over"});
}

void Surveyor::write_states(Database& database) {
  Objects objects;
  database.update([&](Transaction& txn) {
    file_ = txn.create_file("survey");
    objects.clear();
    for (std::size_t i = 0; i < survey_objects; ++i) {
      std::string text = survey_text(dice_);
      const ObjectId id = txn.create(file_, bytes_of(text));
      objects[id] = std::move(text);
    }
  });
  for (const auto& [id, text] : objects) ids_.push_back(id);
  for (const char* name : {"first survey", "second survey"}) {
    states_.push_back({database.create_revision(name), objects});
    for (auto& [id, text] : objects) {
      if (dice_.percent(50)) text = survey_text(dice_);
    }
    const ObjectId erased = any_object();
    const bool erases = objects.erase(erased) > 0;
    database.update([&](Transaction& txn) {
      if (erases) txn.erase(erased);
      for (const auto& [id, text] : objects) {
        if (text != states_.back().objects.at(id)) txn.write(id, bytes_of(text));
      }
    });
  }
  states_.push_back({std::nullopt, std::move(objects)});
}

void Surveyor::visit(Database& database) {
  Scheduler& scheduler = world_.scheduler();
  const State& state = dice_.pick(states_);
  std::optional<Visit> visit;
  unsigned left = dice_.between(10, 100);
  for (; left > 0 && crew_.has_work(); --left) {
    scheduler.sleep(dice_.scale(1ms, 200ms));
    if (dice_.percent(15)) disturb();
    try {
      if (!visit) {
        visit.emplace(Visit{
            state, state.revision ? database.begin_view(*state.revision) : database.begin_view()});
      }
      act(database, *visit);
    } catch (const Corrupt& error) {
      scheduler.trace("the surveyor will try again: {}", error.what());
    } catch (const Error& error) {
      scheduler.trace("the surveyor's view has failed: {}", error.what());
      if (!visit) continue;
      if (!error.retryable()) complain(*visit, error.what());
      if (!std::exchange(visit->failed, true)) left = steps_after_a_failure;
    }
  }
}

void Surveyor::act(Database& database, Visit& visit) {
  if (visit.failed || dice_.percent(30)) return step_scan(visit);
  if (dice_.percent(10)) return compare(visit);
  if (dice_.percent(15)) return read_range(visit);
  if (dice_.percent(10)) return visit.view.release();
  if (dice_.percent(25)) return visit.view.prefetch(std::array{visit.last_read});
  if (dice_.percent(20)) {
    try {  // Another view of the connection, as for a window.
      database.view(
          [&](View& window) { window.prefetch(std::span(ids_).first(dice_.below(ids_.size()))); });
    } catch (const Error& error) {
      world_.scheduler().trace("the surveyor's window stays blank: {}", error.what());
    }
    return;
  }
  read(visit, any_object());
}

// Programs often read an object twice, or the one that they read before a pause.
void Surveyor::read(Visit& visit, ObjectId id) {
  for (const ObjectId each : {std::exchange(visit.last_read, id), id, id}) {
    if (each == ObjectId{}) continue;
    const std::optional<Bytes> found = visit.view.find(each);
    const std::string* right = find_in(visit.state.objects, each);
    if (right != nullptr ? found && text_of(*found) == *right : !found) continue;
    complain(visit, fmt::format("o{:x} had other bytes", fmt::underlying(each)));
  }
}

void Surveyor::read_range(Visit& visit) {
  const ObjectId id = any_object();
  const std::string* right = find_in(visit.state.objects, id);
  if (right == nullptr) return;
  const std::size_t offset = dice_.below(right->size());
  std::vector<std::byte> part(right->size() - offset);
  std::ignore = visit.view.read_range(id, offset, part);
  if (text_of(part) != std::string_view(*right).substr(offset)) {
    complain(visit, fmt::format("a part of o{:x} had other bytes", fmt::underlying(id)));
  }
}

void Surveyor::step_scan(Visit& visit) {
  if (!visit.scan) {
    visit.scanned = dice_.percent(50) ? ObjectId{} : any_object();
    visit.scan = visit.view.scan(file_, visit.scanned);
  }
  for (auto steps = dice_.scale(1, 60); steps > 0; --steps) {
    const Entry* entry = visit.scan->next();
    if (visit.failed) return complain(visit, "a scan went on after the view had failed");
    const auto right = visit.state.objects.upper_bound(visit.scanned);
    if (entry == nullptr && right == visit.state.objects.end()) return visit.scan.reset();
    if (entry == nullptr || right == visit.state.objects.end() || entry->id != right->first ||
        text_of(entry->bytes) != right->second) {
      complain(visit, fmt::format("a scan went wrong after o{:x}", fmt::underlying(visit.scanned)));
      return visit.scan.reset();
    }
    visit.scanned = entry->id;
  }
}

void Surveyor::compare(Visit& visit) {
  const State& other = states_.at(dice_.below(states_.size() - 1));
  std::vector<ObjectId> right;
  std::ranges::copy_if(ids_, std::back_inserter(right), [&](ObjectId id) {
    const std::string* before = find_in(other.objects, id);
    const std::string* after = find_in(visit.state.objects, id);
    return before != nullptr && after != nullptr ? *before != *after : before != after;
  });
  std::vector<ObjectId> listed;
  for (const Difference& change : visit.view.changes(other.revision.value(), file_)) {
    listed.push_back(change.object);
  }
  if (listed != right) complain(visit, "a comparison listed other objects");
}

// Soon, and so perhaps within a call.
void Surveyor::disturb() {
  const bool interrupts = dice_.percent(15);
  station_->machine.post(dice_.scale(1us, 5ms), [this, interrupts] {
    if (!running_) return;
    if (interrupts) {
      station_->interrupted = true;
      station_->machine.post(dice_.scale(100us, 50ms), [this] { station_->interrupted = false; });
      return;
    }
    std::vector<Route*> routes{&station_->route};
    for (const auto& [address, route] : station_->routes) routes.push_back(route);
    for (Route* route : routes) {
      if (route->connection() == nullptr) continue;
      for (const Direction direction : {to_server, to_client})
        route->connection()->sever(direction, true);
    }
  });
}

ObjectId Surveyor::any_object() { return dice_.pick(ids_); }

void Surveyor::complain(const Visit& visit, std::string_view what) {
  const std::string name = visit.state.revision ? visit.state.revision->name : "the present";
  crew_.history().emplace_back(
      history::Complaint{fmt::format("in the surveyor's view of {}: {}", name, what)});
}

}  // namespace strake::sim

#pragma once
#include <future>

#include <strake/strake.hpp>

#include "sim/world.hpp"

namespace strake::sim {

// Long enough for every message that is not held to arrive and be answered, and much shorter than
// any patience or lease.
inline constexpr Duration moment = 4ms;

// A call that is running on another thread.
template <class T>
class Pending {
 public:
  Pending(Scheduler& scheduler, std::future<T> result)
      : scheduler_(scheduler), result_(std::move(result)) {}

  [[nodiscard]] bool done() const { return result_.wait_for(0s) == std::future_status::ready; }
  [[nodiscard]] bool done_within(Duration limit) const {
    return scheduler_.wait_until([this] { return done(); }, limit);
  }
  // Waits for the result, or throws what the call threw.
  T get() {
    if (!done_within(1h)) throw std::logic_error("a call never returned");
    return result_.get();
  }
  // Waits, and says whether the call threw Conflict.
  [[nodiscard]] bool conflicts() {
    try {
      get();
      return false;
    } catch (const Conflict&) {
      return true;
    }
  }

 private:
  Scheduler& scheduler_;
  std::future<T> result_;
};

inline std::string get(View& view, ObjectId id) { return std::string(text_of(view.read(id))); }
inline void set(Transaction& txn, ObjectId id, std::string_view text) {
  txn.write(id, bytes_of(text));
}

// A client in a scripted test. Objects hold text.
class Actor {
 public:
  Actor(World& world, std::string name, std::size_t cache_bytes = limits::mib)
      : Actor(world, std::move(name), {.cache_bytes = cache_bytes, .timeout = 60s}) {}
  Actor(World& world, std::string name, client::Settings settings)
      : scheduler_(world.scheduler()),
        station(world.add_workstation(std::move(name))),
        db(world.connect(station, std::move(settings))) {}
  Actor(const Actor&) = delete;
  Actor& operator=(const Actor&) = delete;
  ~Actor();  // Waits for its threads.

  // Starts `call` on a thread of its own, and gives it a moment.
  template <class Call>
  auto start(Call call) {
    auto task = std::make_shared<std::packaged_task<decltype(call())()>>(std::move(call));
    Pending pending(scheduler_, task->get_future());
    threads_.push_back(scheduler_.spawn(station.machine, [task] { (*task)(); }));
    scheduler_.sleep(moment);
    return pending;
  }
  Pending<CommitNumber> start_commit(Transaction& txn);
  Pending<std::string> start_read(ObjectId id);
  Pending<void> start_write(ObjectId id, std::string text);

  // Each is a whole transaction, rerun if need be.
  std::string read(ObjectId id);
  void write(std::initializer_list<ObjectId> ids, std::string_view text);
  void increment(ObjectId id);

  // Reads the objects until it needs no message to do so, which leaves its read lease fresh.
  void retain(const std::vector<ObjectId>& ids);
  // One exchange that involves no page.
  void exchange() const { (void)db.status_json(); }

  void hold(Direction direction) { station.route.hold(direction); }
  void isolate();
  void rejoin();
  // Breaks its connection, and only the end that `told` leads to sees that.
  void reset(Direction told);

 private:
  Scheduler& scheduler_;
  std::vector<std::shared_ptr<Task>> threads_;

 public:
  Workstation& station;
  Database db;
};

}  // namespace strake::sim

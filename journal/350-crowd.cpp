// The experiment of entry 350. Build it with tests/rules/{stage,actor}.cpp, and have the linker
// wrap tree::delegate, so that upkeep has threads of its own in the simulator.
#include <fmt/format.h>
#include <deque>
#include <random>
#include <strake/waits.hpp>
#include "rules/stage.hpp"
#include "tree/rebalancer.hpp"
std::function<void(std::function<void()>)> spawner;
int live = 0;
extern "C" void
__wrap__ZN6strake4tree8delegateERKSt10shared_ptrINS_6client6ClientEESt6vectorINS0_13RebalanceTaskESaIS8_EE(
    const std::shared_ptr<strake::client::Client>& c, std::vector<strake::tree::RebalanceTask> t) {
  using namespace strake::tree;
  if (t.empty()) return;
  if (!spawner) {
    rebalance(*c, t);
    return;
  }
  if (std::ranges::any_of(t, &RebalanceTask::urgent)) t = rebalance(*c, t);
  if (t.empty()) return;
  ++live;
  spawner([c, t]() mutable {
    for (int i = 0; i < 14 && !t.empty(); ++i) {
      if (i == 0)
        t = rebalance(*c, t);
      else
        for (auto& one : std::exchange(t, {}))
          for (auto& l : rebalance(*c, {one})) t.push_back(l);
      if (!t.empty()) c->back_off(i + 4);
    }
    --live;
  });
}
namespace strake::sim {
int K(const char* n, int d) {
  const char* v = getenv(n);
  return v ? atoi(v) : d;
}
ServerOptions opts() {
  ServerOptions o;
  o.store = StoreOptions{};
  o.store.memory_bytes = 1024 * limits::mib;
  o.store.segment_bytes = 16 * limits::mib;
  o.maintainers = 3;
  o.maintenance_interval = 5ms;
  o.store.min_tail_bytes = 256 * limits::mib;
  return o;
}
struct Crowd : Stage {
  Crowd() : Stage(opts()) {}
};
TEST_F(Crowd, Run) {
  const int clients = K("CLIENTS", 300), rate = K("RATE", 4000), parts = K("PARTS", 10),
            own = K("OWN", 200), mask = K("MASK", 14), batch = K("BATCH", 0), crew = K("CREW", 0);
  const Duration span = K("MS", 1000) * 1ms;
  std::array<IndexId, 4> ix;
  struct P {
    std::uint64_t serial;
  };
  auto hash = [](std::uint64_t x) {
    x *= 0x9e3779b97f4a7c15;
    x ^= x >> 32;
    x *= 0xd6e8feb86659fd93;
    return x ^ x >> 32;
  };
  auto key = [&](int i, int n, std::uint64_t s) {
    if (i == 0) return fmt::format("B/{:09}-{:08x}", n, hash(s) >> 32);
    if (i == 1) return fmt::format("{:016x}{:08x}", hash(n + hash(s)), n);
    if (i == 2) return fmt::format("{:016x}{:08x}", s, n);
    return fmt::format("type{}/{:016x}{:08x}", std::countr_zero(hash(n) | 32), s, n);
  };
  Actor loader(world, "loader", 256 * limits::mib);
  for (int i = 0; i < 4; ++i)
    if (mask >> i & 1)
      loader.db.update([&](Transaction& t) {
        ix[i] = t.create_index(std::to_string(i));
        std::vector<std::string> ks;
        for (int n = 0; n < clients * own; ++n) ks.push_back(key(i, n, hash(n) >> 50));
        std::ranges::sort(ks);
        for (auto& k : ks) t.bind(ix[i], k, p);
      });
  std::vector<ObjectId> objs = loader.db.update([&](Transaction& t) {
    std::vector<ObjectId> v;
    for (int i = 0; i < 5000; ++i) v.push_back(t.create(file, bytes_of(std::string(500, 'x'))));
    return v;
  });
  std::vector<std::uint64_t> serial(clients * own);
  for (int n = 0; n < clients * own; ++n) serial[n] = hash(n) >> 50;
  server.slowest_disk_operation = K("DISK", 600) * 1us;
  std::deque<Actor> actors;
  std::vector<std::shared_ptr<Task>> tasks;
  for (int c = 0; c < clients; ++c) {
    auto& r = actors.emplace_back(world, fmt::format("c{}", c), 256 * limits::kib).station.route;
    r.least_delay = 30us;
    r.most_delay = K("DELAY", 90) * 1us;
  }
  spawner = [&](auto f) { scheduler.spawn(*scheduler.current_task()->machine, f); };
  const Duration t0 = now();
  std::vector<double> lat, rd, cm, lk;
  long runs = 0, edits = 0;
  double upk = 0;
  for (int c = 0; c < clients; ++c)
    tasks.push_back(scheduler.spawn(actors[c].station.machine, [&, c] {
      std::mt19937_64 r(c);
      std::exponential_distribution<double> gap(double(rate) / clients);
      for (Duration at = t0;;) {
        at += Duration(long(gap(r) * 1e9));
        if (at > t0 + span || now() > t0 + 2 * span) return;
        if (at > now()) pass(at - now());
        std::set<int> ns;
        while (int(ns.size()) < parts) ns.insert(c * own + r() % own);
        std::map<int, std::uint64_t> fresh;
        Duration b = now(), body{};
        const ObjectId mine = objs[r() % objs.size()];
        std::vector<ObjectId> seen;
        for (int i = 0; i < crew; ++i) seen.push_back(objs[r() % objs.size()]);
        actors[c].db.update([&](Transaction& t) {
          ++runs;
          if (crew) {
            t.prefetch(seen);
            for (auto o : seen) t.read(o);
            t.write(mine, t.read(mine));
          }
          for (int n : ns) {
            fresh[n] = now().count();
            if (!batch)
              for (int i = 0; i < 4; ++i)
                if (mask >> i & 1) {
                  t.unbind(ix[i], key(i, n, serial[n]));
                  t.bind(ix[i], key(i, n, fresh[n]), p);
                }
          }
          if (batch)
            for (int i = 0; i < 4; ++i)
              if (mask >> i & 1) {
                std::vector<std::string> o, w;
                for (int n : ns)
                  o.push_back(key(i, n, serial[n])), w.push_back(key(i, n, fresh[n]));
                t.lookup_many(ix[i], o);
                for (auto& k : o) t.unbind(ix[i], k);
                std::vector<Binding<ObjectId>> bs;
                for (auto& k : w) bs.push_back({k, p});
                t.bind_many(ix[i], bs);
              }
          body = now() - b;
        });
        const Waits w = last_waits();
        for (auto [n, s] : fresh) serial[n] = s;
        ++edits;
        upk += std::max(0.0, (now() - b - w.reading - w.committing).count() / 1e6);
        if (at > t0 + span / 2) {
          lat.push_back((now() - at).count() / 1e6);
          rd.push_back(body.count() / 1e6);
          cm.push_back((now() - b - body).count() / 1e6);
          lk.push_back(w.locks.count() / 1e6);
        }
      }
    }));
  if (K("STALL", 0)) {
    pass(200ms);
    stall_disk();
    pass(K("STALL", 0) * 1ms);
    resume_disk();
  }
  for (auto& t : tasks)
    while (!t->done()) pass(10ms);
  scheduler.wait_until([&] { return live == 0; }, 1h);
  spawner = {};
  auto show = [](const char* n, std::vector<double>& v) {
    std::ranges::sort(v);
    fmt::print("{} {:.1f}/{:.1f}/{:.1f}/{:.1f}  ", n, v[v.size() / 2], v[v.size() * 9 / 10],
               v[v.size() * 99 / 100], v.back());
  };
  show("R lat", lat);
  show("body", rd);
  show("commit", cm);
  double trips = 0, bytes = 0;
  for (auto& a : actors)
    trips += a.db.counters().round_trips, bytes += a.db.counters().bytes_received;
  auto s = status()["counters"];
  fmt::print(
      "\nR edits {} reruns {} trips {:.1f} KB {:.1f} upkeep_ms {:.2f} commits {} locks/edit {} "
      "deadlocks {} overr {}\n",
      edits, runs - edits, trips / edits, bytes / edits / 1e3, upk / edits, s["commits"].dump(),
      s["locks_granted"].get<long>() / edits, s["deadlocks"].dump(), s["overrulings"].dump());
}
}  // namespace strake::sim

// Crowds in one index, through update() with default options: none may fail, and the index must end right.
#include <strake/strake.hpp>
#include <atomic>
#include <map>
#include <set>
#include <mutex>
#include <random>
#include <thread>
#include <unistd.h>
using namespace strake; using namespace std::chrono_literals; using Clock = std::chrono::steady_clock; using u64 = uint64_t;
int main(int, char** a) { Database db = Database::connect(a[1]); int bugs = 0; std::mutex mu;
  for (std::string what : {"batches", "bind_many", "append", "queue", "stack"}) { IndexId ix = db.update([&](Transaction& t) { return t.create_index(what); }); std::map<std::string, int> net; std::atomic<u64> next = 1e9, runs = 0, done = 0, slowest = 0, failed = 0; std::vector<std::thread> ts; auto end = Clock::now() + 3s;
    for (int i = 0; i < 16; ++i) ts.emplace_back([&, i] { Database d = Database::connect(a[1]); std::mt19937_64 g(i);
      while (Clock::now() < end) { std::vector<std::string> ks; bool takes = (what == "queue" || what == "stack") && i % 2, random = what[0] == 'b'; if (!takes) for (int j = random ? 1000 : 5; j--;) ks.push_back(std::to_string(random ? g() : next++) + std::string(30, 'k')); auto start = Clock::now();
        try { d.update([&](Transaction& t) { ++runs;
#if __has_include(<strake/strake.h>)
            if (what == "bind_many") { std::vector<Binding<ObjectId>> b; for (auto& k : ks) b.push_back({k, ObjectId{1}}); return t.bind_many(ix, b); }
#define SCAN t.scan(ix, {}, what == "stack" ? Order::descending : Order::ascending)
#else
#define SCAN t.scan(ix)
#endif
            if (!takes) { for (auto& k : ks) t.bind(ix, k, ObjectId{1}); return; } ks.clear(); for (auto& e : SCAN) { ks.emplace_back(e.key); if (ks.size() == 8) break; } for (auto& k : ks) t.unbind(ix, k); });
          ++done; std::lock_guard l(mu); for (auto& k : ks) net[k] += takes ? -1 : 1; } catch (const Error& e) { if (!failed++) puts(e.what()); } slowest = std::max<u64>(slowest, (Clock::now() - start) / 1ms); } });
    for (auto& t : ts) t.join(); std::erase_if(net, [](auto& p) { return !p.second; }); bool same = net == db.view([&](View& v) { std::map<std::string, int> m; for (auto& e : v.scan(ix)) m[std::string(e.key)]++; return m; });
    printf("%s: %lu updates in %lu runs, slowest %lu ms, %lu failed, %s\n", what.c_str(), done.load(), runs.load(), slowest.load(), failed.load(), same ? "right" : "WRONG"); bugs += failed || !same; }
  printf("%s\n", bugs ? "BUG" : "OK"); return bugs != 0; }

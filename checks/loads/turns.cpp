// Connections that have been fighting over a counter then only READ it in updates. That may not fail.
#include <strake/strake.hpp>
#include <atomic>
#include <cstring>
#include <map>
#include <mutex>
#include <thread>
#include <unistd.h>
using namespace strake; using namespace std::chrono_literals; using Clock = std::chrono::steady_clock;
int main(int, char** a) { Database db = Database::connect(a[1]); ObjectId x, y[8]; std::map<std::string, int> seen; std::mutex mu; int bugs = 0;
  db.update([&](Transaction& t) { x = t.create(t.create_file("f"), bytes_of("0")); FileId g = t.create_file("g"); for (auto& o : y) o = t.create(g, bytes_of("0")); });
  auto bump = [&](Transaction& t) { auto n = std::stol(std::string(text_of(t.read(x)))); usleep(300); t.write(x, bytes_of(std::to_string(n + 1))); };
  for (std::string what : {"nested read", "two open", "claimed read", "inner bump", "view inside"}) { std::vector<std::thread> ts; auto end = Clock::now() + 3s; std::atomic<long> slowest = 0;
    for (int i = 0; i < 8; ++i) ts.emplace_back([&, i] { Database d = Database::connect(a[1]); 
      while (Clock::now() < end) { if (what == "claimed read" && i == 0) { usleep(100000); Claim c = d.claim(x); usleep(30000); continue; }
        try { for (int j = 0; j < 3; ++j) d.update(bump); } catch (const Claimed&) {} if (i >= 4) continue;
        std::string r = "ok"; auto start = Clock::now(); auto copy = [&](Transaction& t) { t.write(y[i], t.read(x)); };
        try { if (what == "nested read") d.update([&](Transaction& t) { t.read(x); d.update(copy); });
          if (what == "two open") { Transaction p = d.begin(), q = d.begin(); p.read(x); q.read(x); }
          if (what == "claimed read") d.update(copy);
          if (what == "inner bump") d.update([&](Transaction& t) { t.write(y[i], t.read(y[i])); d.update(bump); });
          if (what == "view inside") d.update([&](Transaction& t) { bump(t); d.view([&](View& v) { v.read(x); }); });
        } catch (const Conflict&) { r = "Conflict"; } catch (const Error& e) { r = std::string("BAD ") + e.what(); }
        slowest = std::max<long>(slowest, (Clock::now() - start) / 1ms); std::lock_guard l(mu); ++seen[r]; } });
    for (auto& t : ts) t.join(); for (auto& [r, n] : seen) printf("%s: %d x %s (slowest %ld ms)\n", what.c_str(), n, r.c_str(), slowest.load()), bugs += r.starts_with("BAD"); seen.clear(); }
  printf("%s\n", bugs ? "BUG" : "OK"); return bugs != 0; }

// Idle and frozen caches, watches that are never asked, and connections that come and go, beside a writer: is memory flat?
#include <strake/strake.hpp>
#include <fstream>
#include <random>
#include <thread>
#include <atomic>
#include <unistd.h>
using namespace strake; using namespace std::chrono_literals; using Clock = std::chrono::steady_clock;
long rss(std::string p) { long a, b; std::ifstream("/proc/" + p + "/statm") >> a >> b; return b / 256; }
int main(int, char** a) { Database db = Database::connect(a[1]); std::vector<ObjectId> ids(200000); FileId f;
  db.update([&](Transaction& t) { f = t.create_file("f"); for (auto& o : ids) o = t.create(f, bytes_of(std::string(16, 0))); });
  std::vector<Database> idle; for (int i = 0; i < 40; ++i) { idle.push_back(Database::connect(a[1])); for (int j = 0; j < 3; ++j) idle.back().view([&](View& v) { v.prefetch(ids); for (size_t k = 0; k < ids.size(); k += 50) v.read(ids[k]); }); }
  Watch w = idle[0].watch(f); std::atomic<bool> stop = false; std::atomic<long> n = 0, c = 0;
  std::thread churn([&] { std::mt19937 g; while (!stop) { Database d = Database::connect(a[1]); Watch x = d.watch(f, {0ms}); d.view([&](View& v) { for (int j = 0; j < 20; ++j) v.read(ids[g() % ids.size()]); }); ++c; } });
  std::thread writer([&] { std::mt19937 g; while (!stop) { db.update([&](Transaction& t) { for (int j = 0; j < 200; ++j) t.write(ids[g() % ids.size()], bytes_of(std::string(16, g()))); }); ++n; } });
  for (int i = 0; i < 10; ++i) { sleep(5); printf("%ld commits, %ld connections: server %ld MB, clients %ld MB\n", n.load(), c.load(), rss(a[3]), rss("self")); } stop = true; churn.join(); writer.join();
  int stale = 0; auto all = [&](Database& d) { return d.view([&](View& v) { std::string s; for (auto o : ids) s += text_of(v.read(o)); return s; }); }; Database fresh = Database::connect(a[1]); auto truth = all(fresh); for (auto& d : idle) stale += all(d) != truth;
  printf("%d stale caches\n", stale); return stale != 0; }

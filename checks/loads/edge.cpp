// edge URL MODE CASE : the new calls at their extremes.
#include <strake/strake.hpp>
#include <algorithm>
#include <cstring>
#include <fstream>
#include <random>
#include <thread>
#include <unistd.h>
using namespace strake; using u64 = uint64_t; using namespace std::chrono_literals; using Clock = std::chrono::steady_clock;
long rss() { long a, b; std::ifstream("/proc/self/statm") >> a >> b; return b / 256; }
int wrong; std::string url; std::mt19937_64 g(1);
template <class F> void run(const char* name, size_t cache, F f) { Database db = Database::connect(url, {.cache_bytes = cache}); auto t = Clock::now(); std::string r;
  try { r = f(db); } catch (const Error& e) { r = std::string("THROWS ") + typeid(e).name() + " " + e.what(); } auto c = db.counters();
  printf("%-38s %6.2f s %5lu trips %8lu KB in, cached %6lu KB, rss %4ld MB: %s\n", name, (Clock::now() - t) / 1ms / 1e3, c.round_trips, c.bytes_received >> 10, c.cached_bytes >> 10, rss(), r.c_str()); fflush(stdout); }
std::string S(u64 n) { return std::to_string(n); }
ObjectId word(Bytes b, size_t i) { ObjectId x; memcpy(&x, b.data() + 8 * i, 8); return x; }
int main(int, char** a) { url = a[1]; std::string which = a[3]; constexpr size_t BIG = 256 << 20;
  if (which == "follow") { const u64 N = 300000; std::vector<ObjectId> ids(N), large; ObjectId fan, tofat; std::vector<u64> order(N);
    run("load", BIG, [&](Database& db) { FileId f = db.update([](Transaction& t) { return t.create_file("f"); });
      db.update([&](Transaction& t) { for (auto& i : ids) i = t.reserve(f, 200); }); for (u64 i = 0; i < N; ++i) order[i] = i; std::ranges::shuffle(order, g);
      db.update([&](Transaction& t) { for (u64 i = 0; i < N; ++i) { ObjectId w[25]{}; w[0] = ids[order[(i + 1) % N]]; t.create_at(ids[order[i]], std::as_bytes(std::span(w))); }
        fan = t.create(f, std::as_bytes(std::span(ids))); }); db.update([&](Transaction& t) { large.clear(); for (int i = 0; i < 40; ++i) large.push_back(t.create(f, bytes_of(std::string(3 << 20, 'a' + i)))); tofat = t.create(f, std::as_bytes(std::span(large))); }); return ""; });
    ObjectId head = ids[order[0]]; auto walk = [&](View& v, u64 n) { ObjectId o = head; for (u64 i = 0; i < n; ++i) { o = word(v.read(o), 0); if (o != ids[order[(i + 1) % N]]) { ++wrong; return std::string("WRONG"); } } return S(n); };
    run("chain 60, unasked", BIG, [&](Database& db) { return db.view([&](View& v) { return walk(v, 60); }); });
    run("chain 60, hint", BIG, [&](Database& db) { return db.view([&](View& v) { v.prefetch(std::array{head}, Follow{}); return walk(v, 60); }); });
    run("chain 3000, hint, no cache", 0, [&](Database& db) { return db.view([&](View& v) { v.prefetch(std::array{head}, Follow{}); return walk(v, 3000); }); });
    run("chain 3000, hint, update", BIG, [&](Database& db) { return db.update([&](Transaction& v) { v.prefetch(std::array{head}, Follow{}); return walk(v, 3000); }); });
    run("whole cycle, unasked", BIG, [&](Database& db) { return db.view([&](View& v) { return walk(v, N + 5); }); });
    for (size_t cache : {BIG, size_t(1 << 20)}) run("whole cycle, unlimited hint", cache, [&](Database& db) { return db.view([&](View& v) { v.prefetch(std::array{head}, Follow{.bytes = SIZE_MAX}); return walk(v, N + 5); }); });
    run("whole cycle, update that writes", BIG, [&](Database& db) { return db.update([&](Transaction& v) { auto r = walk(v, N + 5); v.write(head, v.read(head)); return r; }); });
    run("cycle with release, 1 MB cache", 1 << 20, [&](Database& db) { return db.view([&](View& v) { ObjectId o = head; long m = 0; for (u64 i = 0; i < 100000; ++i) { o = word(v.read(o), 0); if (i % 100 == 0) v.release(), m = std::max(m, rss()); } return "peak " + S(m); }); });
    for (Follow f : {Follow{0, 0}, Follow{0, SIZE_MAX}, Follow{1, 1}, Follow{}, Follow{1, SIZE_MAX}}) for (ObjectId o : {fan, tofat}) run((S(f.depth) + "/" + S(f.bytes) + (o == fan ? " fan" : " fat")).c_str(), BIG, [&](Database& db) { return db.view([&](View& v) { v.prefetch(std::array{o, o, ObjectId{}, ObjectId{~0ull}}, f); return S(v.size(o)); }); });
    run("hint from all", BIG, [&](Database& db) { return db.view([&](View& v) { v.prefetch(ids, Follow{}); v.prefetch({}, Follow{}); return walk(v, N); }); });
    run("hint from all, update", BIG, [&](Database& db) { return db.update([&](Transaction& v) { v.prefetch(ids, Follow{}); return walk(v, N); }); });
    run("hint from junk", BIG, [&](Database& db) { std::vector<ObjectId> j(200000); for (auto& x : j) x = ObjectId{g()}; return db.view([&](View& v) { v.prefetch(j, Follow{}); return walk(v, 3); }); });
    run("hint from junk, update", BIG, [&](Database& db) { std::vector<ObjectId> j(200000); for (auto& x : j) x = ObjectId{g()}; return db.update([&](Transaction& v) { v.prefetch(j, Follow{}); v.write(head, v.read(head)); return walk(v, 3); }); });
  }
  if (which == "keys") { IndexId ix; const u64 N = 400000; std::vector<std::string> ks; for (u64 i = 0; i < N; ++i) ks.push_back(S(g())); auto val = [](std::string_view k) { return ObjectId{std::hash<std::string_view>()(k) | 1}; };
    auto bs = [&](std::span<const std::string> k) { std::vector<Binding<ObjectId>> b; for (auto& s : k) b.push_back({s, val(s)}); return b; };
    auto look = [&](View& v, std::span<const std::string> k) { auto f = v.lookup_many(ix, k); u64 n = 0; for (size_t i = 0; i < k.size(); ++i) if (f[i]) { ++n; if (*f[i] != val(k[i])) ++wrong; } return S(n) + " found"; }; std::span<const std::string> all(ks);
    run("bind 200000 new", BIG, [&](Database& db) { db.update([&](Transaction& t) { t.bind_many(ix = t.create_index("i"), bs(all.first(200000))); }); return ""; });
    run("bind 1000 more", BIG, [&](Database& db) { db.update([&](Transaction& t) { t.bind_many(ix, bs(all.subspan(200000, 1000))); }); return ""; });
    run("bind 99000 more, no cache", 0, [&](Database& db) { db.update([&](Transaction& t) { t.bind_many(ix, bs(all.subspan(201000, 99000))); }); return ""; });
    for (size_t cache : {BIG, size_t(0)}) { run("look up 1", cache, [&](Database& db) { return db.view([&](View& v) { return look(v, all.first(1)); }); });
      run("look up 1000", cache, [&](Database& db) { return db.view([&](View& v) { return look(v, all.first(1000)); }); });
      run("look up all (300000)", cache, [&](Database& db) { return db.view([&](View& v) { return look(v, all); }); });
      run("look up all in an update", cache, [&](Database& db) { return db.update([&](Transaction& v) { return look(v, all); }); });
      for (Order o : {Order::ascending, Order::descending}) run("scan", cache, [&](Database& db) { return db.view([&](View& v) { u64 n = 0; for (auto& e : v.scan(ix, {}, o)) n += e.id == val(e.key); return S(n); }); }); }
    auto refused = [&](const char* name, std::vector<std::string> k) { run(name, BIG, [&](Database& db) { return db.update([&](Transaction& t) { std::string r = "accepted"; try { t.bind_many(ix, bs(k)); } catch (const Error& e) { r = std::string(e.what()).substr(0, 80); } if (t.lookup(ix, k[0])) ++wrong, r += " BUT BOUND"; return r; }); }); };
    refused("duplicate in the call", {"a", "b", "a"}); refused("too long", {"a", std::string(1025, 'x')}); { std::vector<std::string> k(ks.begin() + 300000, ks.end()); k.push_back(ks[0]); refused("last of 100000 is taken", k); k.back() = k[0]; refused("last of 100000 repeats", k); }
    { std::vector<std::string> k; for (u64 i = 0; i < 140000; ++i) k.push_back(S(g()) + std::string(1000, 'x')); refused("past 128 MiB", k); }
    run("look up odd", BIG, [&](Database& db) { return db.view([&](View& v) { look(v, {}); std::vector<std::string> k(5000, ks[0]); k.push_back(""); return look(v, k); }); });
    run("look up too long", BIG, [&](Database& db) { return db.view([&](View& v) { std::vector<std::string> k{ks[0], std::string(5000, 'x')}; return look(v, k); }); });
    run("look up too long singly", BIG, [&](Database& db) { return db.view([&](View& v) { return S(!!v.lookup(ix, std::string(5000, 'x'))); }); });
    run("no such index, no keys", BIG, [&](Database& db) { return db.view([&](View& v) { return S(v.lookup_many(IndexId{999999}, all.first(0)).size()); }); });
    run("no such index", BIG, [&](Database& db) { return db.view([&](View& v) { return S(v.lookup_many(IndexId{999999}, all.first(3)).size()); }); });
    run("unbind while descending", BIG, [&](Database& db) { return db.update([&](Transaction& t) { u64 n = 0; for (auto& e : t.scan(ix, {}, Order::descending)) { std::string k(e.key); t.unbind(ix, k); if (++n % 1000 == 0) t.bind(ix, "0" + k, val("0" + k)); } return S(n); }); });
    for (int i = 0; i < 2; ++i) run("scan what is left (300)", BIG, [&](Database& db) { return db.view([&](View& v) { u64 n = 0; for (auto& e : v.scan(ix, {}, Order::descending)) n += e.id == val(e.key); return S(n); }); });
  }
  printf("%d wrong\n", wrong); return wrong != 0; }

// Notices of whole pages: 400 caches hold pages of which one commit writes every second object. Readers must see one state, the right one.
#include <strake/strake.hpp>
#include <atomic>
#include <cstring>
#include <map>
#include <mutex>
#include <random>
#include <thread>
#include <unistd.h>
using namespace strake; using namespace std::chrono_literals; using Clock = std::chrono::steady_clock; using u64 = uint64_t;
u64 num(Bytes b) { u64 x; memcpy(&x, b.data(), 8); return x; } Bytes B(const u64& x) { return std::as_bytes(std::span(&x, 1)); }
int main(int, char** a) { Database db = Database::connect(a[1]); constexpr u64 N = 1400; std::vector<ObjectId> ids(N); std::mutex mu; std::atomic<u64> acked = 0, wrong = 0, bumps = 0, views = 0, lost = 0; std::atomic<bool> stop = false;
  db.update([&](Transaction& t) { FileId f = t.create_file("f"); for (auto& o : ids) o = t.create(f, B(0)); });
  std::vector<Database> holders; for (int i = 0; i < 400; ++i) holders.push_back(Database::connect(a[1])); std::map<u64, u64> bulk{{0, 0}}; std::vector<std::pair<u64, u64>> saves; std::vector<std::thread> ts;
  for (int i = 0; i < 6; ++i) ts.emplace_back([&, i] { Database d = Database::connect(a[1]); std::vector<std::thread> us; for (int k = 0; k < 2; ++k) us.emplace_back([&, k] { std::mt19937 g(i * 2 + k);
    while (!stop) try { u64 least = acked, seen = ~0ull; auto look = [&](View& v) { for (int j = 1 + g() % 4; j--;) { u64 x = num(v.read(ids[g() % N & ~1])); if (x < least || (seen != ~0ull && x != seen)) ++wrong, printf("WRONG read %lu after %lu, least %lu\n", x, seen, least); seen = x; if (g() % 3 == 0) usleep(g() % 30000); } };
      if (g() % 3 == 0) { View v = d.begin_view(); look(v); look(v); ++views; continue; }
      Transaction t = d.begin(); bool early = g() % 2; if (early) look(t); ObjectId o = ids[g() % N | 1]; t.write(o, B(num(t.read(o)) + 1)); if (!early || g() % 2) look(t); u64 c = t.commit(); ++bumps; std::lock_guard l(mu); saves.push_back({c, seen});
    } catch (const Conflict&) { ++lost; } }); for (auto& u : us) u.join(); });
  u64 v = 0; for (auto end = Clock::now() + 25s; Clock::now() < end;) { for (int r = 0; r < 2; ++r) for (auto& h : holders) h.view([&](View& w) { w.prefetch(ids); if (num(w.read(ids[0])) != v || num(w.read(ids[N - 2])) != v) ++wrong; });
    ++v; bulk[*db.update_numbered([&](Transaction& t) { for (u64 i = 0; i < N; i += 2) t.write(ids[i], B(v)); }).commit] = v; acked = v; }
  stop = true; for (auto& t : ts) t.join(); for (auto [c, seen] : saves) if (std::prev(bulk.lower_bound(c))->second != seen) ++wrong, printf("WRONG commit %lu read %lu\n", c, seen);
  u64 sum = db.view([&](View& w) { u64 s = 0; for (u64 i = 1; i < N; i += 2) s += num(w.read(ids[i])); return s; }); wrong += sum != bumps;
  printf("%lu pages, %lu wide commits, %lu small (sum %lu), %lu lost, %lu views: %lu wrong\n", ((u64)ids.back() >> 32) - ((u64)ids[0] >> 32) + 1, v, bumps.load(), sum, lost.load(), views.load(), wrong.load()); return wrong != 0; }

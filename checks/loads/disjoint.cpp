// Each thread uses only its own objects and keys, which share pages with others' and refer to them. None may ever lose.
#include <strake/strake.hpp>
#include <atomic>
#include <cstring>
#include <map>
#include <mutex>
#include <random>
#include <thread>
#include <unistd.h>
using namespace strake; using namespace std::chrono_literals; using Clock = std::chrono::steady_clock; using u64 = uint64_t;
int main(int, char** a) { Database db = Database::connect(a[1]); constexpr u64 T = 8, N = 3200; std::vector<ObjectId> ids(N); IndexId ix; FileId f; std::map<std::string, int> seen; std::mutex mu; int bugs = 0;
  auto body = [&](std::mt19937& g, u64 n) { std::vector<ObjectId> w(n); for (int j = 0; j < 3; ++j) w[j] = ids[g() % N]; return std::string((char*)w.data(), n * 8); };
  db.update([&](Transaction& t) { std::mt19937 g; f = t.create_file("f"); ix = t.create_index("i"); for (auto& o : ids) o = t.create(f, bytes_of(std::string(200, 0))); for (u64 i = 0; i < N; ++i) t.write(ids[i], bytes_of(body(g, 25))), t.bind(ix, std::to_string(i), ids[i]); });
  for (std::string what : {"read", "prefetch", "follow", "keys", "many keys", "large", "create"}) for (bool nested : {false, true}) { std::vector<std::thread> ts; auto end = Clock::now() + 1500ms;
    for (u64 i = 0; i < T; ++i) ts.emplace_back([&, i] { std::mt19937 g(i); Database d = Database::connect(a[1], {.cache_bytes = i % 4 == 0 ? 0ul : i % 4 == 1 ? 100000 : 1 << 28});
      auto work = [&](Transaction& t, u64 half) { std::vector<u64> is; std::vector<ObjectId> os; std::vector<std::string> ks; u64 at = g() % N; for (u64 j = 1 + g() % 12, near = g() % 2; j--;) is.push_back(((near ? at += 16 : g()) % N) / 16 * 16 + i * 2 + half), os.push_back(ids[is.back()]), ks.push_back(std::to_string(is.back()));
        if (what == "prefetch") t.prefetch(os);
#if __has_include(<strake/strake.h>)
        if (what == "follow") t.prefetch(os, Follow{.depth = 3}); if (what == "many keys") t.lookup_many(ix, ks);
#endif
        for (size_t j = 0; j < os.size(); ++j) { if (what.ends_with("keys")) { t.lookup(ix, ks[j]); if (g() % 2) t.rebind(ix, ks[j], ObjectId{g()}); continue; } t.read(os[j]); if (what == "create" && j == 0) t.erase(t.create_near(os[j], bytes_of("x"))), t.create_near(os[j], bytes_of("y")); if (g() % 2) t.write(os[j], bytes_of(body(g, what == "large" && g() % 2 ? 600 : 25))); } };
      while (Clock::now() < end) { std::string r = "ok";
        try { if (nested) { int runs = 0; d.update([&](Transaction& t) { ++runs; work(t, 0); int in = 0; d.update([&](Transaction& u) { ++in; work(u, 1); }); if (in > 1) r = "BAD inner rerun"; }); if (runs > 1) r = "BAD rerun"; }
          else { Transaction t = d.begin(); work(t, g() % 2); if (g() % 10 == 0) usleep(60000); t.commit(); } }
        catch (const Error& e) { r = "BAD "; for (const char* c = e.what(); *c; ++c) if (!isdigit(*c)) r += *c; } std::lock_guard l(mu); ++seen[r]; } });
    for (auto& t : ts) t.join(); for (auto& [r, n] : seen) printf("%s%s: %d x %s\n", what.c_str(), nested ? " nested" : "", n, r.c_str()), bugs += r.starts_with("BAD"); seen.clear(); }
  printf("%s\n", bugs ? "BUG" : "OK"); return bugs != 0; }

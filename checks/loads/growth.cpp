// growth URL MODE CASE: a fixed working set, used over and over for some seconds beside a writer of its neighbours. Memory should be flat.
#include <strake/strake.hpp>
#include <atomic>
#include <cstring>
#include <fstream>
#include <random>
#include <thread>
#include <csignal>
#include <sys/wait.h>
#include <unistd.h>
using namespace strake; using namespace std::chrono_literals; using Clock = std::chrono::steady_clock;
long rss() { long a, b; std::ifstream("/proc/self/statm") >> a >> b; return b / 256; }
int main(int, char** a) { std::vector<ObjectId> ids(8000), mine, theirs; IndexId ix; FileId f; std::vector<std::string> keys; int bugs = 0;
  { Database db = Database::connect(a[1]); db.update([&](Transaction& t) { f = t.create_file("f"); ix = t.create_index("i"); ObjectId w[25]{}; for (auto& i : ids) i = t.create(f, std::as_bytes(std::span(w)));
      for (size_t i = 0; i < ids.size(); ++i) { w[0] = ids[(i + 400) % ids.size()]; t.write(ids[i], std::as_bytes(std::span(w))); t.bind(ix, std::to_string(i), ids[i]); } }); }
  for (size_t i = 0; i < ids.size(); ++i) { if (i % 20 == 0) mine.push_back(ids[i]), keys.push_back(std::to_string(i)); if (i % 2) theirs.push_back(ids[i]); }
  pid_t writer = fork(); if (!writer) { Database db = Database::connect(a[1]); std::mt19937 g; for (;;) db.update([&](Transaction& t) { for (int j = 0; j < 40; ++j) t.write(theirs[g() % theirs.size()], bytes_of(std::string(200, g()))); t.rebind(ix, std::to_string(g() % 4000 * 2 + 1), ObjectId{g()}); }); }
  for (std::string kind : {"view", "update"}) for (std::string what : {"read", "prefetch", "follow", "lookup"}) for (size_t cache : {size_t(256) << 20, size_t(100000)}) { fflush(stdout);
    if (pid_t p = fork()) { int s; waitpid(p, &s, 0); bugs += s != 0; continue; }
    Database db = Database::connect(a[1], {.cache_bytes = cache}); std::atomic<bool> stop = false; long first = 0, last = 0, n = 0;
    std::thread other([&] { std::mt19937 g; while (!stop) db.view([&](View& v) { v.read(ids[g() % ids.size()]); }); });
    auto body = [&](View& v) { for (auto end = Clock::now() + 2s; Clock::now() < end; ++n) {
        if (what == "prefetch") v.prefetch(mine);
#if __has_include(<strake/strake.h>)
        if (what == "follow") v.prefetch(mine, Follow{});
#endif
        if (what == "lookup") for (auto& k : keys) v.lookup(ix, k); else for (auto i : mine) v.read(i); if (!first) first = rss(); usleep(500); } last = rss(); };
    try { if (kind == "view") db.view(body); else db.update(body); } catch (const Error& e) { puts(e.what()); } stop = true; other.join();
    printf("%s %s cache %zu: %ld passes, %ld -> %ld MB\n", kind.c_str(), what.c_str(), cache, n, first, last); fflush(stdout); _exit(last > first + 30); }
  kill(writer, SIGKILL); printf("%s: %d cases grow\n", bugs ? "BUG" : "OK", bugs); return bugs != 0; }

// One view walks a chain whose links lie at random. How much memory does it take, and how long with a hint?
// Arguments after the usual two: OBJECTS WORDS [hint|random]
#include <strake/strake.hpp>
#include <algorithm>
#include <cstring>
#include <fstream>
#include <random>
#include <sys/wait.h>
#include <unistd.h>
using namespace strake; using namespace std::chrono_literals;
long rss() { long a, b; std::ifstream("/proc/self/statm") >> a >> b; return b / 256; }
int main(int n, char** a) { const size_t N = atol(a[3]), words = atol(a[4]); const std::string how = n > 5 ? a[5] : "";
  if (fork() == 0) { { Database db = Database::connect(a[1]); std::vector<ObjectId> ids(N), w(words); FileId f = db.update([](Transaction& t) { return t.create_file("f"); });
    db.update([&](Transaction& t) { for (auto& i : ids) i = t.create(f, std::as_bytes(std::span(w))); }); std::ranges::shuffle(ids, std::mt19937(1));
    db.update([&](Transaction& t) { t.prefetch(ids); for (size_t i = 0; i < N; ++i) { w[0] = ids[(i + 1) % N]; t.write(ids[i], std::as_bytes(std::span(w))); } t.bind("head", ids[0]); }); } _exit(0); }
  wait(nullptr); Database db = Database::connect(a[1]); const long before = rss(); auto start = std::chrono::steady_clock::now();
  const long grew = db.view([&](View& v) { ObjectId o = *v.lookup("head");
#if __has_include(<strake/strake.h>)
    if (how == "hint") v.prefetch(std::array{o}, Follow{.bytes = SIZE_MAX});
#endif
    for (size_t i = 0; i < N; ++i) memcpy(&o, v.read(o).data(), 8);
    return rss() - before; });
  const long data = N * (words * 8 + 8) >> 20; const bool bug = grew > 4 * data + 20;
  printf("%s: %zu objects, %ld MB: the view grew the process by %ld MB, in %.2f s\n", bug ? "BUG" : "OK", N, data, grew, (std::chrono::steady_clock::now() - start) / 1ms / 1e3); return bug; }

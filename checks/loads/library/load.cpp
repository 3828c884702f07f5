// load URL DIR SEED SECONDS THREADS CACHE_BYTES PROFILE : random transactions, recorded in DIR.
#include "load_common.hpp"
#include <atomic>
#include <fcntl.h>
#include <mutex>
#include <random>
#include <sys/mman.h>
#include <thread>
#include <utility>
#include <poll.h>
#include <unistd.h>
using namespace strake;
struct Slot { std::atomic<u64> v; };
constexpr u64 POOL = 600;
struct Shared { std::atomic<u64> ids[POOL], files[4], indexes[4], extent_file[1 << 20]; } *sh;
std::string url, dir; u64 until; int profile; size_t cache; bool ballast; FileId ballast_file; std::string zeros;
std::atomic<u64> commits, views, aborts;
[[noreturn]] void bad(const std::string& s) { printf("BAD %s\n", s.c_str()); fflush(stdout); _exit(9); }
struct Worker {
  Database& db; Database& other; std::mt19937_64 g; int fd; std::vector<Op> ops; std::vector<u64> mine;
  std::vector<std::pair<Bytes, u64>> held; std::vector<std::pair<Savepoint, u64>> saves; u64 lastfile = 0, lastindex = 0;
  u64 R(u64 n) { return g() % n; }
  void put(Head h, const std::vector<Op>& o) {
    h.ops = o.size(); std::string s((char*)&h, sizeof h); s.append((const char*)o.data(), o.size() * sizeof(Op));
    if (write(fd, s.data(), s.size()) != (ssize_t)s.size()) _exit(2);
  }
  u64 ref = 0;
  u64 id() { if (ref && R(4)) return std::exchange(ref, 0); if (!mine.empty() && R(3) == 0) return mine[R(mine.size())]; u64 v = sh->ids[R(profile == 3 ? 12 : R(2) ? POOL : 40)]; return v ? v : 77ull << 50; }
  u64 file() { if (lastfile && R(2)) return lastfile; u64 v = sh->files[R(4)]; return v ? v : 999999; }
  u64 index() { if (R(6) == 0) return 0; if (lastindex && R(2)) return lastindex; return sh->indexes[R(4)]; }
  u64 len() {
    u64 x = R(1000); if (profile == 1) x = x * 8 / 10;
    if (x < 40) return 0; if (x < 500) return R(300); if (x < 600) return 200; if (x < 800) return 1900 + R(300);
    if (x < 900) return R(9000); if (x < 960) return 65536 * (1 + R(2)) - 1 + R(3); if (x < 997 || profile != 2) return R(200000);
    return (4 << 20) - 65536 + R(3) * 65536 - 1 + R(3);
  }
  u64 k() { return profile == 3 ? 512 + R(48) : R(profile == 1 ? 8192 : 4096); }
  template <class F> u64 op(Op o, F f) {
    try { o.r = f(); o.status = OK; } catch (const NotFound&) { o.status = NF; } catch (const AlreadyExists&) { o.status = AE; }
    catch (const LimitExceeded&) { if (!ballast) throw; o.status = LIM; }
    catch (const Misuse& e) { if (o.code != PATCH) bad(std::string("misuse ") + e.what()); o.status = MIS; }
    ops.push_back(o); return o.status == OK ? o.r : 0;
  }
  void made(u64 i, u64 f) { if (!i) return; mine.push_back(i); sh->extent_file[i >> 40] = f; if (R(2)) sh->ids[R(profile == 3 ? 100 : R(8) ? POOL : 40)] = i; }
  u64 keep(Bytes b) { if (b.size() >= 24) { u64 w[2]; memcpy(w, b.data(), 16); if (w[1] == w[0] + 1 && sh->extent_file[w[0] >> 40 & 0xfffff]) ref = w[0]; } if ((uintptr_t)b.data() % 8) bad("unaligned"); u64 h = hash(text_of(b)); held.push_back({b, h}); return h; }
  void still() { for (auto [b, h] : held) if (hash(text_of(b)) != h) bad("Bytes changed"); held.clear(); }
  template <class S> u64 keys(View& v, S s, u64 most) { u64 h = 0;
    for (auto& e : s) { if (R(200) == 0) { still(); v.release(); } h = mix(h ^ hash(e.key)) + (u64)e.id; if (--most == 0) break; } return h; }
  void read_op(View& v, Transaction* t) {
    u64 x = R(100), i = id(), n = R(4); ObjectId o{i}; if (profile == 1 && R(3)) x = 64 + R(30);
    if (x < 30) op({READ, i}, [&] { if (t && R(4) == 0) return keep(t->read_for_update(o)); if (R(2)) return keep(v.read(o));
      auto b = v.find(o); if (!b) throw NotFound("", o); return keep(*b); });
    else if (x < 36) op({SIZE, i}, [&] { if (!v.contains(o)) throw NotFound("", o); return v.size(o); });
    else if (x < 46) { u64 off = R(2) ? R(300) : len(), l = len(); op({RANGE, i, off, l}, [&] { std::string s(l, 0);
      s.resize(v.read_range(o, off, std::as_writable_bytes(std::span(s)))); return hash(s); }); }
    else if (x < 50) { std::vector<ObjectId> l; for (u64 j = R(30); j--;) l.push_back(ObjectId{id()}); if (R(2)) v.prefetch(l); else v.prefetch(l, Follow{.depth = (uint32_t)R(9), .bytes = R(2) ? R(5000) : 1 << 20}); }
    else if (x < 55) { still(); v.release(); }
    else if (x < 58) { if (t && R(3)) return; u64 f = file(), most = R(2) ? 1 + R(50) : 1 << 30; u64 after = R(2) ? 0 : i; op({SCAN, f, most, after}, [&] { u64 h = 0, m = most;
      for (auto& e : v.scan(FileId(f), ObjectId{after})) { if (R(50) == 0) { still(); v.release(); }
        if (R(10) == 0 && text_of(v.read(e.id)) != text_of(e.bytes)) bad("scan and read differ");
        h = mix(h ^ hash(text_of(e.bytes))) + (u64)e.id; if (--m == 0) break; } return h; }); }
    else if (x < 61) { if (u64 f = op({FILEOF, n}, [&] { return (u64)v.file(key(n + 1)).value_or(FileId{}); })) sh->files[n] = lastfile = f; }
    else if (x < 64) { if (u64 f = op({INDEXOF, n}, [&] { return (u64)v.index(key(n + 1)).value_or(IndexId{}); })) sh->indexes[n] = lastindex = f; }
    else if (x < 70) { u64 ix = index(); std::vector<u64> qs; std::vector<std::string> ks; for (u64 j = R(R(20) ? 20 : 1500); j--;) { qs.push_back(k()); ks.push_back(key(qs.back())); }
      try { auto f = ix ? v.lookup_many(IndexId(ix), ks) : v.lookup_many(ks); if (f.size() != ks.size()) bad("lookup_many size");
        for (size_t j = 0; j < f.size(); ++j) ops.push_back({LOOKUP, ix, qs[j], 0, 0, OK, (u64)f[j].value_or(ObjectId{})}); }
      catch (const NotFound&) { ops.push_back({LOOKUP, ix, 0, 0, 0, NF}); } }
    else if (x < 84) { u64 ix = index(), q = k(); op({LOOKUP, ix, q}, [&] { return (u64)(ix ? v.lookup(IndexId(ix), key(q)) : v.lookup(key(q))).value_or(ObjectId{}); }); }
    else if (x < 94) { u64 ix = index(), a = k(), b = R(4) ? a + R(t ? 40 : 900) : R(2) ? k() : ~0ull, most = R(2) || t ? 1 + R(30) : 1 << 30;
      KeyRange r{key(a)}; if (b != ~0ull) r.before = key(b);
      if (R(2)) op({KDESC, ix, a, b, most}, [&] { return keys(v, ix ? v.scan(IndexId(ix), r, Order::descending) : v.names(r, Order::descending), most); }); else
      op({KSCAN, ix, a, b, most}, [&] { return keys(v, ix ? v.scan(IndexId(ix), r) : v.names(r), most); }); }
    else if (x < 98) { u64 ix = index(), a = k(), l = R(2) ? 3 + R(2) : R(1025); auto r = KeyRange::prefix(key(a).substr(0, l));
      op({PSCAN, ix, a, l, 300}, [&] { return keys(v, ix ? v.scan(IndexId(ix), r) : v.names(r), 300); }); }
    else if (x < 99) op({FILES}, [&] { return keys(v, v.files({.before = "ballast"}), 99); });
    else op({INDEXES}, [&] { return keys(v, v.indexes(), 99); });
  }
  void key_op(Transaction& t, u64 c, u64 ix, u64 q) {
    u64 val = g() | 1; auto s = key(q); IndexId I{(uint32_t)ix}; ObjectId o{val};
    op({c, ix, q, val}, [&] { if (c == BIND) ix ? t.bind(I, s, o) : t.bind(s, o); else if (c == REBIND) ix ? t.rebind(I, s, o) : t.rebind(s, o);
      else ix ? t.unbind(I, s) : t.unbind(s); return 0; });
  }
  void write_op(Transaction& t, std::optional<Upload>& up, u64 useed, u64 ulen) {
    u64 x = R(1000), i = id(), n = R(4), seed = g() >> 8, l = len(), f = file(); ObjectId o{i};
    if (R(2)) seed = 1ull << 63 | R(128) << 56 | id() << 8 >> 8;
    if (profile == 1 && R(3)) x = 640 + R(260);
    auto B = [&, s = std::string()]() mutable { s = data(seed, l); return bytes_of(s); };
    if (up && R(3) == 0) {
      u64 s = ~0ull; if (R(2)) { s = saves.size(); saves.push_back({t.savepoint(), ops.size()}); ops.push_back({SAVE}); }
      if (R(2)) made(op({CREATE, f, useed, ulen}, [&] { return (u64)t.create(FileId(f), *up); }), f);
      else op({WRITE, i, useed, ulen}, [&] { t.write(o, *up); return 0; });
      if (ops.back().status == OK && s != ~0ull && R(2)) { t.roll_back(saves[s].first); ops.push_back({BACK, saves[s].second}); }
      else if (ops.back().status == OK) up.reset();
    }
    else if (x < 90) made(op({CREATE, f, seed, l}, [&] { return (u64)t.create(FileId(f), B()); }), f);
    else if (x < 160) { u64 r = op({NEAR, i, seed, l}, [&] { return (u64)t.create_near(o, B()); }); if (r) made(r, sh->extent_file[i >> 40]); }
    else if (x < 190) made(op({RESERVE, f}, [&] { return (u64)t.reserve(FileId(f), R(2) ? 0 : l); }), f);
    else if (x < 290) { if (i != 77ull << 50) op({AT, i, seed, l, sh->extent_file[i >> 40]}, [&] { t.create_at(o, B()); return 0; }); }
    else if (x < 430) op({WRITE, i, seed, l}, [&] { t.write(o, B()); return 0; });
    else if (x < 540) { u64 off = R(300); if (R(3)) { u64 z = op({SIZE, i}, [&] { return t.size(o); }); off = R(2) && z < 400000 ? z : R(z + 2); }
      op({PATCH, i, seed, l, off}, [&] { t.patch(o, off, B()); return 0; }); }
    else if (x < 640) { op({ERASE, i}, [&] { t.erase(o); return 0; }); mine.push_back(i); }
    else if (x < 690) { u64 ix = index(), a = k(), m = 1 + R(profile == 3 ? 6 : R(8) ? 8 : 600), step = R(2) ? 1 : 1 + R(30), val = g() >> 1 | 1; std::vector<std::string> ks; std::vector<Binding<ObjectId>> bs;
      if (R(2)) for (u64 j = 0; j < m; ++j) key_op(t, UNBIND, ix, a + j * step);
      for (u64 j = 0; j < m; ++j) ks.push_back(key(a + j * step)); for (auto& s : ks) bs.push_back({s, ObjectId{val}}); std::shuffle(bs.begin(), bs.end(), g);
      op({BMANY, ix, a, val, m << 32 | step}, [&] { ix ? t.bind_many(IndexId(ix), bs) : t.bind_many(bs); return 0; }); }
    else if (x < 860) key_op(t, BIND + R(3), index(), k());
    else if (x < 900) { u64 ix = index(), a = k(), c = R(2) ? UNBIND : BIND + R(2); for (u64 j = 0, m = R(profile == 3 ? 16 : R(8) ? 40 : 700); j < m; ++j) key_op(t, c, ix, a + j); }
    else if (x < 935) { saves.push_back({t.savepoint(), ops.size()}); ops.push_back({SAVE}); }
    else if (x < 970) { if (saves.empty()) return; saves.resize(R(saves.size()) + 1); t.roll_back(saves.back().first); ops.push_back({BACK, saves.back().second}); }
    else if (x < 983) { if (u64 r = op({CFILE, n}, [&] { return (u64)t.create_file(key(n + 1)); })) sh->files[n] = lastfile = r; }
    else if (x < 996) { if (u64 r = op({CINDEX, n}, [&] { return (u64)t.create_index(key(n + 1)); })) sh->indexes[n] = lastindex = r; }
    else if (x < 998) { if (R(3) == 0) op({DFILE, n}, [&] { t.drop_file(key(n + 1)); return 0; }); }
    else if (R(4) == 0) op({DINDEX, n}, [&] { t.drop_index(key(n + 1)); return 0; });
  }
  void nap() { if (!ballast && R(300) == 0) usleep(R(60000)); }
  void one() {
    ops.clear(); mine.clear(); held.clear(); saves.clear(); lastfile = lastindex = 0;
    Head h{VIEW}; bool sent = false; u64 mode = R(10);
    try {
      if (mode < 3) {
        h.begin = now_ns(); View v = db.begin_view();
        for (u64 j = 1 + R(15); j--;) { read_op(v, nullptr); nap();
          if (R(40) == 0) { still(); View w = (R(2) ? other : db).begin_view(v.share()); v = std::move(w); } }
        still(); ++views;
      } else if (mode < 6 && !ballast) {  // Through update(), whose reruns lock what they lost. The checker asks about lost runs.
        std::optional<Upload> none; const u64 seed = g();
        db.update([&](Transaction& t) {
          ops.clear(); mine.clear(); held.clear(); saves.clear(); lastfile = lastindex = 0; g.seed(seed);
          h = {SENT}; h.begin = now_ns(); h.id = t.id();
          try { for (u64 j = 1 + R(6); j--;) if (R(3) == 0) read_op(t, &t); else write_op(t, none, 0, 0); }
          catch (const Error&) { h.type = ABORTED; h.end = now_ns(); put(h, ops); ops.clear(); throw; }
          still(); h.end = now_ns(); put(h, ops); ops.clear(); });
        h.end = now_ns(); h.commit = db.outcome(h.id).commit.value(); h.type = RESULT; put(h, ops); ++commits; return;
      } else {
        std::optional<Upload> up; u64 useed = g() >> 8 | 1, ulen = 0;
        if (profile == 2 && R(ballast ? 8 : 60) == 0) { ulen = R(3) ? (2 << 20) * (1 + R(2)) - 1 + R(3) : R(6 << 20); up = db.upload(); auto s = data(useed, ulen);
          try { for (u64 at = 0; at < ulen;) { u64 m = std::min(ulen - at, R(3 << 20)); up->append(bytes_of(s).subspan(at, m)); at += m; } }
          catch (const NotFound&) { return; } }
        h.type = ABORTED; h.begin = now_ns(); Transaction t = db.begin(); h.id = t.id();
        // Ballast leaves the update only a little of its 128 MiB, so that calls fail half-way.
        std::vector<ObjectId> weights;
        if (ballast && R(4) == 0) for (u64 n : {u64(96 << 20), (32 << 20) - 42000 - R(R(2) ? 60000 : 900000)}) weights.push_back(t.create(ballast_file, bytes_of(zeros).first(n)));
        for (u64 j = weights.empty() ? 1 + R(R(5) ? 6 : 40) : 150; j--;) {
          const bool had = up.has_value(); const size_t before = ops.size();
          if ((mode == 6 && R(2)) || R(3) == 0) read_op(t, &t); else write_op(t, up, useed, ulen);
          // An upload may have been discarded after a lost session, so its NotFound tells nothing.
          if (had && ops.size() > before && ops.back().b == useed && ops.back().status == NF) ops.pop_back();
          nap();
        }
        still();
        for (ObjectId w : weights) t.erase(w);
        if (R(20)) { h.type = SENT; h.end = now_ns(); put(h, ops); sent = true; h.commit = t.commit(); ++commits; }
      }
    } catch (const OutcomeUnknown&) { if (sent) return;
    } catch (const Claimed&) { ++aborts;
    } catch (const Error& e) { if (!e.retryable()) bad(std::string(typeid(e).name()) + " " + e.what()); ++aborts; }
    h.end = now_ns(); if (sent) { h.type = RESULT; ops.clear(); }
    if (sent || !ops.empty()) put(h, ops);
  }
  // Nobody may change or erase an object while a connection that writes nothing has claimed it.
  void claim(Database& own) {
    try { const ObjectId i{id()}; const u64 session = own.counters().sessions; Claim c = own.claim(i);
      const auto look = [&] { return own.view([&](View& v) { auto b = v.find(i); return b ? hash(text_of(*b)) : 1; }); };
      const u64 first = look(); usleep(R(30000)); const u64 second = look(); (void)own.status_json();
      if (first != second && c.held() && own.counters().sessions == session) bad("a claimed object changed");
    } catch (const NotFound&) {} catch (const Claimed&) {} catch (const Unavailable&) {}
    usleep(50000);
  }
  // Watches the current files for a while. Each stretch without `reread` is one record.
  void watch() {
    std::vector<FileId> fs; std::vector<ObjectId> os; std::vector<Op> o;
    if (u64 f = sh->files[R(4)]) { fs.push_back(FileId(f)); o.push_back({0, f}); }
    for (int j = 0; j < 30; ++j) { u64 i = id(); os.push_back(ObjectId{i}); o.push_back({1, i}); }
    try { Watch w = db.watch(os, fs, {.within = std::chrono::milliseconds(R(2) ? 0 : R(300))}); Head h{WATCH}; h.begin = now_ns();
      for (u64 end = now_ns() + 1500000000; now_ns() < end;) { News n = w.next(std::chrono::milliseconds(R(100))); if (n.reread) break;
        for (auto c : n.changes) o.push_back({2, (u64)c.object, c.commit});
        if (n.changes.empty()) continue;
        ops.clear(); held.clear(); Head v{VIEW}; v.begin = now_ns(); v.commit = n.changes.back().commit; auto i = n.changes.back().object;
        try { View x = db.begin_view(); op({READ, (u64)i}, [&] { return hash(text_of(x.read(i))); }); v.end = now_ns(); put(v, ops); } catch (const Error&) {}
      }
      h.end = now_ns(); put(h, o);
    } catch (const NotFound&) { usleep(10000); } catch (const Unavailable&) {}
  }
};
int main(int, char** a) {
  url = a[1]; dir = a[2]; u64 seed = atoll(a[3]); until = now_ns() + atof(a[4]) * 1e9; int n = atoi(a[5]); cache = atoll(a[6]); profile = atoi(a[7]) % 10; ballast = atoi(a[7]) >= 10;
  int f = open((dir + "/shared").c_str(), O_RDWR | O_CREAT, 0600); if (ftruncate(f, sizeof(Shared))) return 2;
  sh = (Shared*)mmap(0, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED, f, 0);
  Database db = Database::connect(url, {.cache_bytes = cache}), other = Database::connect(url, {.cache_bytes = 1 << 24});
  if (ballast) { zeros.resize(96 << 20); ballast_file = db.update([](Transaction& t) { auto f = t.file("ballast"); return f ? *f : t.create_file("ballast"); }); }
  std::vector<std::thread> ts;
  for (int i = 0; i <= n + 1; ++i) ts.emplace_back([&, i] {
    Worker w{db, other, std::mt19937_64(seed * 100 + i), open((dir + "/rec." + std::to_string(seed) + "." + std::to_string(i)).c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600)};
    while (now_ns() < until) i == n ? w.watch() : i > n ? w.claim(other) : w.one(); });
  for (auto& t : ts) t.join();
  printf("done %lu commits, %lu views, %lu failures\n", commits.load(), views.load(), aborts.load());
}

// graph setup|run|check URL DIR ... : linked objects on shared pages, an index, watches and claims.
// Every value is a unique token (0 is absent). `check` rebuilds each item's history from commit numbers.
#include <strake/strake.hpp>
#include <algorithm>
#include <atomic>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <random>
#include <set>
#include <thread>
#include <unordered_map>
#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <unistd.h>
using namespace strake; using u64 = uint64_t; using namespace std::chrono_literals;
u64 now() { timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000ull + t.tv_nsec; }
u64 mix(u64 x) { x += 0x9e3779b97f4a7c15; x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9; x = (x ^ x >> 27) * 0x94d049bb133111eb; return x ^ x >> 31; }
constexpr u64 PER = 1000, K = 20000;
struct Shared { u64 n, index, writes, big; std::atomic<u64> stop, last; u64 files[1000], ids[1000 * PER]; } *sh;
u64 N; std::string url, dir; std::unordered_map<u64, u64> number;
void bad(const std::string& s) { printf("BAD pid %d at %.3f: %s\n", getpid(), now() / 1e9, s.c_str()); fflush(stdout); }
u64 ref(u64 i, u64 t, int j) { u64 h = mix(t * 3 + j + i * 977); return j == 0 ? (i + 1 + h % 60) % N : j == 1 ? h % N : h % 400; }
u64 length(u64 i, u64 t) { u64 h = mix(t ^ i << 20), x = h % 1000; h >>= 10; return 8 * (x < sh->big ? 260 + h % (h % 7 ? 2000 : 40000) : x < 700 ? 25 : x < 980 ? 6 + h % 50 : 6 + h % 250); }
std::string body(u64 i, u64 t) { std::vector<u64> w(length(i, t) / 8); w[0] = i; w[1] = t; for (int j = 0; j < 3; ++j) w[2 + j] = sh->ids[ref(i, t, j)];
  for (size_t j = 5; j < w.size(); ++j) w[j] = j % 16 == 5 ? mix(t + j) : i + j; return std::string((char*)w.data(), w.size() * 8); }
u64 token(u64 i, Bytes b) { u64 t = 0; if (b.size() >= 16) memcpy(&t, b.data() + 8, 8); if (text_of(b) != body(i, t)) bad("mixed bytes in object " + std::to_string(i)); return t; }
std::string key(u64 k) { char s[16]; snprintf(s, 16, "%06lu", k); return s + std::string(mix(k) % 8 ? 10 : 300, 'k'); }
enum : u64 { VIEW, FAILED, SENT, ACK, WATCH };
struct Item { u64 at, token; };  // The top bit of `at` marks a write.
constexpr u64 W = 1ull << 63;
struct Head { u64 type, count, begin, end, commit, tag; TransactionId id; };
std::mutex mu; std::map<std::string, u64> errors;
void note(const Error& e) { std::string s = std::string(typeid(e).name()).substr(8) + " "; for (const char* c = e.what(); *c && s.size() < 110; ++c) if (!isdigit(*c)) s += *c;
  if (!e.retryable() && !dynamic_cast<const OutcomeUnknown*>(&e) && !dynamic_cast<const Claimed*>(&e) && !dynamic_cast<const ClaimLost*>(&e)) bad(s + e.what());
  if (dynamic_cast<const Conflict*>(&e)) s = "Conflict"; if (dynamic_cast<const Claimed*>(&e)) s = "Claimed";
  std::lock_guard l(mu); ++errors[s]; }
struct Worker {
  Database& db; std::mt19937_64 g; int fd; std::atomic<u64>& alive; std::vector<Item> items; std::map<u64, u64> own; u64 home = 0, tag = 0;
  u64 R(u64 n) { return g() % n; }
  u64 pick() { static const u64 span = getenv("SPAN") ? atoll(getenv("SPAN")) : 0; if (span) return R(span); u64 x = R(10); return x < 2 ? R(400) : x < 8 ? (home + R(300)) % N : R(N); }
  ObjectId id(u64 i) { return ObjectId{sh->ids[i]}; }
  void put(Head h, const std::vector<Item>& v) { h.count = v.size(); h.tag = tag; std::string s((char*)&h, sizeof h); s.append((char*)v.data(), v.size() * sizeof(Item)); if (write(fd, s.data(), s.size()) != (ssize_t)s.size()) _exit(2); }
  u64 saw(u64 at, u64 t) { alive = now(); if (auto o = own.find(at); o == own.end()) items.push_back({at, t}); else if (o->second != t) bad("did not read its own write"); return t; }
  u64 get(View& v, u64 i) { auto b = v.find(id(i)); return saw(i, b ? token(i, *b) : 0); }
  void reads(View& v, bool update) {
    static const bool light = getenv("SPAN"); u64 x = light && R(5) ? R(20) : R(100), i = pick(); IndexId ix{(uint32_t)sh->index}; tag = tag * 100 + x;
    if (x < 20) for (u64 j = 1 + R(6); j--;) get(v, pick());
    else if (x < 50) { if (R(3) == 0) v.prefetch(std::array{id(i)}, Follow{.depth = (uint32_t)R(12), .bytes = R(4) ? R(30000) : 1 << 20});
      for (u64 j = R(update ? 12 : 60), way = R(3); j--;) i = ref(i, get(v, i), way < 2 ? way : R(3)); }
    else if (x < 58) for (u64 j = R(update ? 20 : 200); j--;) get(v, (i + j) % N);
    else if (x < 68) { std::vector<u64> is; std::vector<ObjectId> l; for (u64 j = R(40); j--;) is.push_back(pick()), l.push_back(id(is.back())); v.prefetch(l); for (u64 j : is) if (R(3)) get(v, j); }
    else if (x < 72) { if (update && R(10)) return; u64 f = i / PER, from = R(2) ? 0 : R(PER), most = R(2) ? PER : 1 + R(100); std::vector<u64> sorted(sh->ids + f * PER, sh->ids + (f + 1) * PER); std::ranges::sort(sorted);
      bool whole = true; for (auto& e : v.scan(FileId(sh->files[f]), ObjectId{from ? sorted[from - 1] : 0})) { for (; from < PER && sorted[from] < (u64)e.id; ++from) saw(number.at(sorted[from]), 0);
        if (from == PER || sorted[from] != (u64)e.id) return bad("scan out of order"); u64 j = number.at(sorted[from++]); saw(j, token(j, e.bytes)); if (!--most) { whole = false; break; } }
      if (whole) for (; from < PER; ++from) saw(number.at(sorted[from]), 0); }
    else if (x < 76) { if (!v.contains(id(i))) saw(i, 0); else { u64 w[2]; v.read_range(id(i), 0, std::as_writable_bytes(std::span(w))); saw(i, w[1]); if (v.size(id(i)) != length(i, w[1])) bad("size"); } }
    else if (x < 84) { u64 k = i % K; saw(N + k, (u64)v.lookup(ix, key(k)).value_or(ObjectId{})); }
    else if (x < 90) { std::vector<u64> ks; std::vector<std::string> s; for (u64 j = R(update ? 8 : 80); j--;) ks.push_back(pick() % K), s.push_back(key(ks.back())); auto f = v.lookup_many(ix, s); for (size_t j = 0; j < ks.size(); ++j) saw(N + ks[j], (u64)f.at(j).value_or(ObjectId{})); }
    else if (x < 97) { if (update && R(4)) return; long a = i % K, b = std::min(K, a + R(R(8) ? 100 : 3000)), d = R(2) ? 1 : -1, at = d > 0 ? a : b - 1, end = d > 0 ? b : a - 1;
      for (auto& e : v.scan(ix, {key(a), key(b)}, d > 0 ? Order::ascending : Order::descending)) { long k = atol(std::string(e.key).c_str()); if (k < a || k >= b || (k - at) * d < 0) return bad("keys out of order");
        for (; at != k; at += d) saw(N + at, 0); saw(N + k, (u64)e.id); at += d; }
      for (; at != end; at += d) saw(N + at, 0); }
    else v.release();
  }
  void writes(Transaction& t) {
    u64 x = R(100), i = pick(), v = g() >> 1 | 1; IndexId ix{(uint32_t)sh->index};
    if (x < 70) { u64 old = 1; if (x < 8) { try { t.write(id(i), bytes_of(body(i, v))); own[i] = v; return; } catch (const NotFound&) { old = saw(i, 0); } }
      else if (x < 16) { try { old = saw(i, token(i, t.read_for_update(id(i)))); } catch (const NotFound&) { old = saw(i, 0); } } else old = get(t, i);
      if (!old) t.create_at(id(i), bytes_of(body(i, v))); else if (R(12) == 0) t.erase(id(i)), v = 0; else t.write(id(i), bytes_of(body(i, v))); own[i] = v; }
    else if (x < 88) { u64 k = i % K; if (R(2)) t.rebind(ix, key(k), ObjectId{v}), own[N + k] = v; else try { t.unbind(ix, key(k)); own[N + k] = 0; } catch (const NotFound&) { saw(N + k, 0); } }
    else { std::vector<std::string> s; u64 a = R(2) ? R(K) : i % K; for (u64 k = a, e = std::min(K, a + R(R(6) ? 10 : 500)); k < e; ++k) s.push_back(key(k)); auto f = t.lookup_many(ix, s); std::vector<Binding<ObjectId>> bs; bool add = R(2);
      for (size_t j = 0; j < s.size(); ++j) { u64 old = saw(N + a + j, (u64)f[j].value_or(ObjectId{})); if (add && !old) bs.push_back({s[j], ObjectId{v}}), own[N + a + j] = v; if (!add && old) t.unbind(ix, s[j]), own[N + a + j] = 0; }
      t.bind_many(ix, bs); }
  }
  void send(Head& h) { for (auto [at, t] : own) items.push_back({at | W, t}); h.type = SENT; h.end = now(); put(h, items); items.clear(); }
  void ack(Head h, u64 c) { h.type = ACK; h.commit = c; h.end = now(); put(h, {}); }
  void fresh() { items.clear(); own.clear(); tag = 0; alive = now(); }
  void view(bool lengthy, u64 least = 0, u64 first = 0) { fresh(); Head h{VIEW}; h.commit = least; h.begin = now();
    try { View v = db.begin_view(); if (least) get(v, first); u64 end = now() + R(12000) * 1000000;
      for (u64 j = 1 + R(4); lengthy ? now() < end && !sh->stop : j--;) { reads(v, false); if (lengthy) { usleep(R(40000)); if (R(30) == 0) v = db.begin_view(v.share()); } else if (R(100) == 0) usleep(R(30000)); } }
    catch (const Error& e) { note(e); } h.end = now(); put(h, items); }
  void update() { Head h{FAILED}; u64 seed = g(), next = g();
    auto f = [&](Transaction& t) { fresh(); g.seed(seed); h.type = FAILED; h.id = t.id();
      try { for (u64 j = R(3); j--;) reads(t, true); for (u64 j = R(12) ? 1 + R(3) : 0; j--;) { writes(t); if (R(4) == 0) reads(t, true); } if (R(200) == 0) usleep(R(80000)); }
      catch (const Error& e) { note(e); h.end = now(); put(h, items); throw; } send(h); };
    try { h.begin = now(); if (R(2)) { auto n = db.update_numbered(f); if (!n.commit) bad("no number"); ack(h, n.commit.value_or(0)); }
      else { Transaction t = db.begin(); f(t); try { ack(h, t.commit()); } catch (const Error& e) { if (e.retryable()) ack(h, 0); throw; } } }
    catch (const Error& e) { note(e); } g.seed(next); }
  // Claims, reads in a view, thinks, and saves blindly. The read must still hold at the commit.
  void claim() { fresh(); u64 i = R(2) ? 400 + R(100) : pick(); usleep(20000); Head h{FAILED};
    try { Claim c = db.claim(id(i)); u64 old = db.view([&](View& v) { auto b = v.find(id(i)); return b ? token(i, *b) : 0; }); usleep(R(R(4) ? 20000 : 1500000)); if (R(3) == 0) (void)c.held();
      if (!old) return; auto n = db.update_numbered([&](Transaction& t) { fresh(); tag = 7777777; h.id = t.id(); h.begin = now(); u64 v = g() >> 1 | 1; t.write(id(i), bytes_of(body(i, v))); saw(i, old); own[i] = v; send(h); }); ack(h, n.commit.value_or(0)); }
    catch (const NotFound&) {} catch (const Error& e) { note(e); } }
  // Each stretch without `reread` is one record. The last watch must hear of the final commit.
  void watch() { fresh(); std::set<u64> covered{0}; std::vector<ObjectId> os{id(0)}; std::vector<FileId> fs; for (int j = R(60); j--;) { u64 i = pick(); covered.insert(i); os.push_back(id(i)); }
    if (R(2)) { u64 f = pick() / PER; fs.push_back(FileId(sh->files[f])); for (u64 j = 0; j < PER; ++j) covered.insert(f * PER + j); }
    try { Watch w = db.watch(os, fs, {.within = std::chrono::milliseconds(R(2) ? 0 : R(300))}); const bool polls = R(2); Head h{WATCH}; std::vector<Item> told; u64 heard = 0, waited = 0;
      auto start = [&] { h.begin = now(); heard = 0; told.clear(); for (u64 i : covered) told.push_back({i | W, 0}); }; start(); bool late = sh->stop;
      for (u64 end = now() + R(20000) * 1000000; sh->stop ? !late && (!sh->last || heard < sh->last) : now() < end;) { alive = now();
        if (sh->last && !waited) waited = now(); if (waited && now() - waited > 25e9) { bad("a watch never heard of the last commit"); break; }
        if (polls) { pollfd p{w.descriptor(), POLLIN}; if (poll(&p, 1, 200) <= 0) continue; } News n = w.next(polls ? 0ms : 100ms);
        if (n.reread) { { std::lock_guard l(mu); ++errors["reread"]; } put(h, told); start(); late = sh->stop; }
        for (auto c : n.changes) { told.push_back({number.at((u64)c.object), heard = c.commit}); if (n.author(c).commit != c.commit || n.author(c).label.empty()) bad("author"); }
        if (!n.changes.empty() && R(3) == 0) view(false, heard, told.back().at); }
      put(h, told); } catch (const Error& e) { note(e); } }
};
struct Txn { Head h; std::vector<Item> items; u64 acked = ~0ull; std::string file; bool wrote = false, refused = false; };
int check(Database& db) {
  std::vector<Txn> all; u64 wrong = 0, asked = 0, reads = 0, commits = 0, told = 0, saves = 0, longest = 0;
  auto blame = [&](Txn& t, const std::string& why) { if (++wrong < 8) printf("WRONG %s: type %lu commit %lu tag %lu at %.3f..%.3f in %s\n", why.c_str(), t.h.type, t.h.commit, t.h.tag, t.h.begin / 1e9, t.h.end / 1e9, t.file.c_str()); };
  { Txn t{{VIEW}}; t.file = "final"; t.h.begin = now(); db.view([&](View& v) { t.items.clear(); std::vector<u64> s(N + K); for (u64 f = 0; f < N / PER; ++f) for (auto& e : v.scan(FileId(sh->files[f]))) { u64 i = number.at((u64)e.id); s[i] = token(i, e.bytes); }
      for (auto& e : v.scan(IndexId(sh->index))) s[N + atol(std::string(e.key).c_str())] = (u64)e.id; for (u64 i = 0; i < N + K; ++i) t.items.push_back({i, s[i]}); }); t.h.end = now(); all.push_back(t); }
  for (auto& e : std::filesystem::directory_iterator(dir)) if (e.path().filename().string().starts_with("rec.")) { std::ifstream in(e.path(), std::ios::binary);
    for (Txn t; in.read((char*)&t.h, sizeof t.h);) { t.file = e.path().filename(); t.items.resize(t.h.count); if (!in.read((char*)t.items.data(), t.h.count * sizeof(Item))) break;
      if (t.h.type == ACK) { all.back().acked = t.h.end; all.back().h.commit = t.h.commit; all.back().refused = !t.h.commit; } else all.push_back(t); } }
  std::vector<std::vector<Item>> history(N + K); for (u64 i = 0; i < N + K; ++i) history[i].push_back({0, i < N});
  std::vector<std::pair<u64, u64>> acks, sends; std::map<u64, Txn*> order;
  for (Txn& t : all) if (t.h.type == SENT) { for (auto& i : t.items) t.wrote |= i.at >> 63;
    if (t.wrote && (!t.h.commit || mix(t.h.end) % 20 == 0)) { ++asked; u64 c = db.outcome(t.h.id).commit.value_or(0); if (t.acked != ~0ull && c != t.h.commit) blame(t, "outcome differs from what was told"); t.h.commit = c; }
    if (t.wrote && t.h.commit) { ++commits; saves += t.h.tag == 7777777; if (!order.emplace(t.h.commit, &t).second) blame(t, "number used twice"); acks.push_back({t.acked, t.h.commit}); sends.push_back({t.h.end, t.h.commit}); } }
  for (auto [c, t] : order) for (auto& i : t->items) if (i.at & W) history[i.at ^ W].push_back({c, i.token});
  for (auto* v : {&acks, &sends}) { std::ranges::sort(*v); for (size_t i = 1; i < v->size(); ++i) (*v)[i].second = std::max((*v)[i].second, (*v)[i - 1].second); }
  auto at = [](auto& v, u64 time) { auto i = std::ranges::lower_bound(v, std::pair(time, u64(0))); return i == v.begin() ? 0 : i[-1].second; };
  if (getenv("PLANT")) for (Txn& t : all) if (t.h.type == VIEW && t.items.size() > 3 && t.file != "final" && t.items[0].token > 1) { t.items[0].token = 1; break; }
  for (Txn& t : all) {
    if (t.h.type == WATCH) { std::vector<std::pair<u64, u64>> got, want; for (auto& i : t.items) if (!(i.at & W)) got.push_back({i.token, sh->ids[i.at]}); if (got.empty()) continue; told += got.size();
      // A commit is required if it was sent after the stretch began. An erase of what it revived is no change.
      u64 from = std::min(got[0].first, at(sends, t.h.begin) + 1); for (auto& i : t.items) if (i.at & W) { auto& h = history[i.at ^ W]; for (size_t j = 1; j < h.size(); ++j) if (h[j].at >= from && h[j].at <= got.back().first) {
        std::pair c(h[j].at, sh->ids[i.at ^ W]); if (h[j].token || h[j - 1].token || std::ranges::binary_search(got, c)) want.push_back(c); } }
      std::ranges::sort(want); if (got != want) { auto [x, y] = std::ranges::mismatch(got, want); blame(t, "watch told " + std::to_string(x == got.end() ? 0 : x->first) + " wanted " + std::to_string(y == want.end() ? 0 : y->first) + " place " + std::to_string(x - got.begin())); } continue; }
    u64 lo = at(acks, t.h.begin), hi = at(sends, t.h.end); if (t.h.type == VIEW) lo = std::max(lo, t.h.commit); if (t.acked != ~0ull) longest = std::max(longest, t.acked - t.h.begin);
    if (t.wrote && t.h.commit) { if (t.h.commit <= lo) blame(t, "real-time order"); lo = hi = t.h.commit - 1; } else if (t.h.tag == 7777777) continue;
    std::vector<std::pair<u64, u64>> fits{{lo, hi}}, next; size_t n = 0;
    for (auto& i : t.items) { if (i.at & W) continue; ++reads; ++n; auto& h = history[i.at]; next.clear();
      for (auto [a, b] : fits) for (auto j = std::ranges::upper_bound(h, a, {}, &Item::at) - 1; j != h.end() && j->at <= b; ++j) if (j->token == i.token) next.push_back({std::max(a, j->at), j + 1 == h.end() ? b : std::min(b, j[1].at - 1)});
      if (next.empty()) { std::string s = "read " + std::to_string(n) + "/" + std::to_string(t.items.size()) + " of item " + std::to_string(i.at) + (i.token ? "" : " (absent)") + " does not fit " + std::to_string(fits[0].first) + ".." + std::to_string(fits.back().second) + " (window " + std::to_string(lo) + ".." + std::to_string(hi) + "); it held in";
        for (size_t j = 0; j < h.size() && s.size() < 400; ++j) if (h[j].token == i.token) s += " " + std::to_string(h[j].at) + ".." + (j + 1 < h.size() ? std::to_string(h[j + 1].at - 1) : ""); blame(t, s); break; } fits.swap(next); } }
  printf("%zu records, %lu commits (%lu claimed saves), %lu reads, %lu outcomes asked, %lu changes told, longest update %.1f s: %lu wrong\n", all.size(), commits, saves, reads, asked, told, longest / 1e9, wrong); return wrong != 0;
}
int main(int, char** a) {
  std::string mode = a[1]; url = a[2]; dir = a[3]; int f = open((dir + "/shared").c_str(), O_RDWR | O_CREAT, 0600); if (ftruncate(f, sizeof(Shared))) return 2;
  sh = (Shared*)mmap(0, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED, f, 0); N = sh->n;
  auto connect = [&](size_t cache, int ms = 30000) { for (;;) try { return Database::connect(url, {cache, std::chrono::milliseconds(ms), "p" + std::to_string(getpid())}); } catch (const Unavailable&) {} };
  if (mode == "setup") { Database db = connect(1 << 28); N = sh->n = atoll(a[4]); sh->writes = atoll(a[5]); sh->big = atoll(a[6]);
    for (u64 k = 0; k < N / PER; ++k) db.update([&](Transaction& t) { FileId x = t.create_file(key(k)); sh->files[k] = (u64)x; for (u64 j = 0; j < PER; ++j) sh->ids[k * PER + j] = (u64)t.create(x, bytes_of(std::string(200, 0))); });
    for (u64 k = 0; k < N / PER; ++k) db.update([&](Transaction& t) { for (u64 i = k * PER; i < (k + 1) * PER; ++i) t.write(ObjectId{sh->ids[i]}, bytes_of(body(i, 1))); });
    sh->index = (u64)db.update([](Transaction& t) { return t.create_index("keys"); }); return 0; }
  for (u64 i = 0; i < N; ++i) number[sh->ids[i]] = i;
  if (mode == "check") { Database db = connect(1 << 20); return check(db); }
  auto record = [&](std::string name) { return open((dir + "/rec." + name).c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600); };
  if (mode == "stop") { sh->stop = 1; sleep(1); Database db = connect(0); std::atomic<u64> x; Worker w{db, {}, record("stop"), x}; Head h{};
    for (;;) try { auto n = db.update_numbered([&](Transaction& t) { w.fresh(); h.begin = now(); h.id = t.id(); if (w.get(t, 0)) t.write(w.id(0), bytes_of(body(0, 3))); else t.create_at(w.id(0), bytes_of(body(0, 3))); w.own[0] = 3; w.send(h); }); w.ack(h, sh->last = *n.commit); return 0; } catch (const Claimed&) { usleep(100000); } }
  u64 seed = atoll(a[4]); std::string roles = a[5]; Database db = connect(atoll(a[6]), atoi(a[7])); u64 pause = atoll(a[8]); std::vector<std::thread> ts; std::vector<std::atomic<u64>> alive(roles.size()); std::atomic<size_t> done = 0;
  for (size_t i = 0; i < roles.size(); ++i) alive[i] = now(), ts.emplace_back([&, i] { std::optional<Database> own; if (roles[i] == 'c') own = connect(1 << 20);
    Worker w{own ? *own : db, std::mt19937_64(seed * 100 + i), record(std::to_string(getpid()) + "." + a[6] + "." + roles + "." + std::to_string(i)), alive[i]}; w.home = w.R(4) * 700;
    while (!sh->stop) { if (w.R(300) == 0) w.home = w.R(2) ? w.R(4) * 700 : w.R(N); char r = roles[i];
      if (r == 'w') w.watch(); else if (r == 'c') w.claim(); else if (r == 'l') w.view(true); else if (r == 'm' && w.R(100) < sh->writes) w.update(); else w.view(false); if (pause) usleep(w.R(pause)); } alive[i] = 0; ++done; });
  while (done < roles.size()) { usleep(200000); for (size_t i = 0; i < roles.size(); ++i) if (u64 t = alive[i]; t && now() > t + 45e9) { bad(std::string("no progress for 45 s in role ") + roles[i]); alive[i] = 0; } }
  for (auto& t : ts) t.join(); for (auto& [s, n] : errors) printf("ERR %lu %s\n", n, s.c_str());
}

// check URL DIR : replays the committed transactions in commit order against a model. Every other
// transaction (view, aborted, read-only) must fit one state within its real-time window. Checks the
// watches' news, that no id is used twice, and at last the live database against the model.
#include "load_common.hpp"
#include <algorithm>
#include <filesystem>
#include <fstream>
#include <functional>
#include <list>
#include <map>
#include <set>
using namespace strake;
struct Txn { Head h; std::vector<Op> ops; u64 acked = ~0ull, lo = 0, hi = 0; bool wrote = false; size_t best = 0; Op want{}; };
struct Obj { std::string s; u64 h; };
using P = std::shared_ptr<Obj>;
P mk(std::string s) { u64 h = hash(s); return std::make_shared<Obj>(Obj{std::move(s), h}); }
using Keys = std::map<std::string, u64>;
std::map<u64, std::map<u64, P>> byfile; std::map<u64, u64> extent; std::map<u64, std::shared_ptr<Keys>> trees{{0, std::make_shared<Keys>()}};
Keys files, indexes; std::set<u64> live, ever, touched; std::vector<std::function<void()>> undo; std::set<u64> erased;
template <class M, class K, class V> void setv(M& m, K k, std::optional<V> v) {
  auto i = m.find(k); std::optional<V> old; if (i != m.end()) old = i->second;
  undo.push_back([&m, k, old] { if (old) m[k] = *old; else m.erase(k); });
  if (v) m[k] = *v; else m.erase(k);
}
void mark(std::set<u64>& s, u64 k, bool in) { if (s.contains(k) == in) return; undo.push_back([&s, k, in] { if (in) s.erase(k); else s.insert(k); }); if (in) s.insert(k); else s.erase(k); }
void back(size_t n) { for (; undo.size() > n; undo.pop_back()) undo.back()(); }
P get(u64 i) { auto e = extent.find(i >> 40); if (e == extent.end()) return {}; auto& m = byfile[e->second]; auto o = m.find(i); return o == m.end() ? P() : o->second; }
void put(u64 i, P p) { setv(byfile[extent.at(i >> 40)], i, p ? std::optional(p) : std::nullopt); mark(touched, i, true); }
u64 walk(Keys& m, std::string from, std::optional<std::string> before, std::string prefix, u64 most) { u64 h = 0;
  for (auto i = m.lower_bound(from); i != m.end() && (!before || i->first < *before) && i->first.starts_with(prefix); ++i) { h = mix(h ^ hash(i->first)) + i->second; if (--most == 0) break; } return h; }
u64 refused = 0;
bool run(Txn& t, bool real) {
  std::map<u64, size_t> saves; erased.clear(); touched.clear();
  for (size_t n = 0; n < t.ops.size(); ++n) {
    const Op& o = t.ops[n]; u64 st = OK, r = 0; P p; std::optional<u64> none;
    auto fresh = [&](u64 f) { r = o.r; if (o.status != OK) return false; if (extent.try_emplace(r >> 40, f).first->second != f || (real && ever.contains(r))) r = ~0ull; return r == o.r; };
    auto tree = [&]() -> Keys* { auto i = trees.find(o.a); if (i == trees.end()) { st = NF; return nullptr; } return i->second.get(); };
    auto have = [&] { p = get(o.a); if (!p) st = NF; return !!p; };
    if (o.status == LIM) { refused += real; continue; }  // The call is to have changed nothing.
    switch (o.code) {
      case CFILE: if (files.contains(key(o.a + 1))) st = AE; else { r = o.r; setv(files, key(o.a + 1), std::optional(r)); mark(live, r, true); } break;
      case DFILE: if (!files.contains(key(o.a + 1))) st = NF; else { u64 f = files[key(o.a + 1)]; setv(files, key(o.a + 1), none); mark(live, f, false);
        while (!byfile[f].empty()) put(byfile[f].begin()->first, {}); } break;
      case FILEOF: r = files.contains(key(o.a + 1)) ? files[key(o.a + 1)] : 0; break;
      case INDEXOF: r = indexes.contains(key(o.a + 1)) ? indexes[key(o.a + 1)] : 0; break;
      case CREATE: if (!live.contains(o.a)) st = NF; else if (fresh(o.a)) put(r, mk(data(o.b, o.c))); break;
      case RESERVE: if (!live.contains(o.a)) st = NF; else { r = o.r; if (o.status == OK) extent.try_emplace(r >> 40, o.a); } break;
      case NEAR: if (!get(o.a) && !(erased.contains(o.a) && live.contains(extent[o.a >> 40]))) st = NF; else if (fresh(extent[o.a >> 40])) put(r, mk(data(o.b, o.c))); break;
      case AT: if (!live.contains(o.d)) st = NF; else if (get(o.a)) st = AE; else { extent.try_emplace(o.a >> 40, o.d); put(o.a, mk(data(o.b, o.c))); } break;
      case WRITE: if (have()) put(o.a, mk(data(o.b, o.c))); break;
      case PATCH: if (have()) { if (o.d > p->s.size()) st = MIS; else { auto s = p->s; s.resize(std::max<u64>(s.size(), o.d + o.c)); s.replace(o.d, o.c, data(o.b, o.c)); put(o.a, mk(s)); } } break;
      case ERASE: if (have()) { put(o.a, {}); mark(erased, o.a, true); } break;
      case READ: if (have()) r = p->h; break;
      case SIZE: if (have()) r = p->s.size(); break;
      case RANGE: if (have()) r = hash(std::string_view(p->s).substr(std::min<u64>(o.b, p->s.size()), o.c)); break;
      case SCAN: if (!live.contains(o.a)) st = NF; else { u64 m = o.b; for (auto& [i, q] : byfile[o.a]) { if (i <= o.c) continue; r = mix(r ^ q->h) + i; if (--m == 0) break; } } break;
      case CINDEX: if (indexes.contains(key(o.a + 1))) st = AE; else if (o.status == OK) { r = o.r; setv(indexes, key(o.a + 1), std::optional(r)); setv(trees, r, std::optional(std::make_shared<Keys>())); } break;
      case DINDEX: if (!indexes.contains(key(o.a + 1))) st = NF; else { setv(trees, indexes[key(o.a + 1)], std::optional<std::shared_ptr<Keys>>()); setv(indexes, key(o.a + 1), none); } break;
      case BIND: case REBIND: if (auto m = tree()) { if (o.code == BIND && m->contains(key(o.b))) st = AE; else setv(*m, key(o.b), std::optional(o.c)); } break;
      case UNBIND: if (auto m = tree()) { if (!m->contains(key(o.b))) st = NF; else setv(*m, key(o.b), none); } break;
      case LOOKUP: if (auto m = tree()) { auto i = m->find(key(o.b)); r = i == m->end() ? 0 : i->second; } break;
      case KSCAN: if (auto m = tree()) r = walk(*m, key(o.b), o.c == ~0ull ? std::nullopt : std::optional(key(o.c)), "", o.d); break;
      case PSCAN: if (auto m = tree()) { auto s = key(o.b).substr(0, o.c); r = walk(*m, s, {}, s, o.d); } break;
      case BMANY: if (auto m = tree()) { u64 n = o.d >> 32, s = (uint32_t)o.d; for (u64 j = 0; j < n; ++j) if (m->contains(key(o.b + j * s))) st = AE; if (st == OK) for (u64 j = 0; j < n; ++j) setv(*m, key(o.b + j * s), std::optional(o.c)); } break;
      case KDESC: if (auto m = tree()) { u64 most = o.d; auto from = key(o.b); for (auto i = o.c == ~0ull ? m->end() : m->lower_bound(key(o.c)); i != m->begin();) { --i; if (i->first < from) break; r = mix(r ^ hash(i->first)) + i->second; if (--most == 0) break; } } break;
      case FILES: r = walk(files, "", {}, "", 99); break;
      case INDEXES: r = walk(indexes, "", {}, "", 99); break;
      case SAVE: saves[n] = undo.size(); break;
      case BACK: back(saves.at(o.a)); break;
    }
    if (st != o.status || (st == OK && r != o.r)) { if (n >= t.best) { t.best = n; t.want = {o.code, 0, 0, 0, 0, st, r}; } if (!real) { back(0); return false; } undo.clear(); return false; }
  }
  if (real) undo.clear(); else back(0);
  return true;
}
int wrong = 0;
void blame(const char* why, Txn& t) { if (++wrong > 6) return;
  printf("WRONG: %s; type %lu commit %lu window %lu..%lu; op %zu should give status %lu result %lu\n", why, t.h.type, t.h.commit, t.lo, t.hi, t.best, t.want.status, t.want.r);
  for (size_t n = t.best > 25 ? t.best - 25 : 0; n <= t.best && n < t.ops.size(); ++n) { auto& o = t.ops[n]; printf("   %zu: op %lu %lu %lu %lu %lu -> %lu %lu\n", n, o.code, o.a, o.b, o.c, o.d, o.status, o.r); } }
int main(int, char** a) {
  Database db = Database::connect(a[1]); std::list<Txn> all; u64 asked = 0, nops = 0, longest = 0;
  for (auto& e : std::filesystem::directory_iterator(a[2])) { if (!e.path().filename().string().starts_with("rec.")) continue;
    std::ifstream in(e.path(), std::ios::binary);
    for (Txn t; in.read((char*)&t.h, sizeof t.h);) { t.ops.resize(t.h.ops); if (!in.read((char*)t.ops.data(), t.h.ops * sizeof(Op))) break;
      if (t.h.type == RESULT) { all.back().acked = t.h.end; all.back().h.commit = t.h.commit; } else all.push_back(t); } }
  std::map<u64, Txn*> order; std::vector<Txn*> rest, watches; std::vector<std::pair<u64, u64>> acks, sends;
  for (Txn& t : all) { if (t.h.type == WATCH) { watches.push_back(&t); continue; } nops += t.ops.size();
    longest = std::max(longest, (t.acked == ~0ull ? t.h.end : t.acked) - t.h.begin);
    if (t.h.type == SENT && t.acked == ~0ull) { ++asked; t.h.commit = db.outcome(t.h.id).commit.value_or(0); }
    for (auto& o : t.ops) t.wrote |= o.status == OK && (o.code <= DFILE || o.code == BMANY || o.code == CREATE || o.code == NEAR || (o.code >= AT && o.code <= ERASE) || o.code == CINDEX || o.code == DINDEX || (o.code >= BIND && o.code <= UNBIND));
    if (t.h.type == SENT && t.h.commit && t.wrote) { if (!order.emplace(t.h.commit, &t).second) blame("two commits with one number", t); acks.push_back({t.acked, t.h.commit}); sends.push_back({t.h.end, t.h.commit}); }
    else rest.push_back(&t); }
  for (auto* v : {&acks, &sends}) { std::ranges::sort(*v); for (size_t i = 1; i < v->size(); ++i) (*v)[i].second = std::max((*v)[i].second, (*v)[i - 1].second); }
  auto at = [](auto& v, u64 time) { auto i = std::ranges::lower_bound(v, std::pair(time, u64(0))); return i == v.begin() ? 0 : i[-1].second; };
  for (Txn* t : rest) { t->lo = at(acks, t->h.begin); t->hi = at(sends, t->h.end); if (t->h.type == VIEW) t->lo = std::max(t->lo, t->h.commit); }
  std::ranges::sort(rest, {}, &Txn::lo); std::list<Txn*> pending; size_t next = 0; u64 stale = 0; std::map<u64, std::set<u64>> writes;
  auto settle = [&](u64 c) { for (; next < rest.size() && rest[next]->lo <= c; ++next) pending.push_back(rest[next]);
    pending.remove_if([&](Txn* t) { if (run(*t, false)) return true; if (t->hi > c) return false;
      // A transaction that did not commit may have read an older state; that is only counted.
      if (t->h.type == VIEW || t->h.commit) blame("no state in its window fits", *t); else { ++stale; if (getenv("STRICT")) blame("aborted, and no state fits", *t); } return true; }); };
  settle(0);
  for (auto [c, t] : order) { if (at(acks, t->h.begin) >= c) blame("ordered before an earlier commit", *t);
    if (!run(*t, true)) blame("committed, but differs from the model", *t);
    for (u64 i : touched) if (get(i)) ever.insert(i);
    writes[c] = touched; settle(c); }
  u64 told = 0;
  for (Txn* w : watches) { std::set<u64> os; u64 f = 0; std::vector<std::pair<u64, u64>> got, want;
    for (auto& o : w->ops) if (o.code == 0) f = o.a; else if (o.code == 1) os.insert(o.a); else got.push_back({o.b, o.a});
    if (got.empty()) continue; told += got.size();
    u64 from = std::min(got[0].first, at(sends, w->h.begin) + 1);
    for (auto i = writes.lower_bound(from); i != writes.end() && i->first <= got.back().first; ++i) for (u64 id : i->second) if (os.contains(id) || extent[id >> 40] == f) want.push_back({i->first, id});
    // Dropping a file leaves out nothing that the model touched, so the lists must be equal.
    if (got != want) { auto [x, y] = std::ranges::mismatch(got, want); if (++wrong < 6) printf("WRONG: watch told %lu/%lu, model %lu/%lu\n", x == got.end() ? 0 : x->first, x == got.end() ? 0 : x->second, y == want.end() ? 0 : y->first, y == want.end() ? 0 : y->second); } }
  db.view([&](View& v) { for (auto& [name, f] : files) { auto m = byfile[f].begin();
      for (auto& e : v.scan(FileId(f))) { if (m == byfile[f].end() || m->first != (u64)e.id || m->second->s != text_of(e.bytes)) { ++wrong; puts("WRONG: final file"); return; } ++m; }
      if (m != byfile[f].end()) { ++wrong; puts("WRONG: final file is short"); } }
    for (auto& [ix, m] : trees) { Keys k; for (auto& e : ix ? v.scan(IndexId(ix)) : v.names()) k[std::string(e.key)] = (u64)e.id; if (k != *m) { ++wrong; puts("WRONG: final index"); } } });
  printf("%zu commits, %zu other transactions (%lu aborted ones fit no state in their window), %lu calls, %lu refused half-way, %lu outcomes asked, %lu changes told, longest %.1f s: %d wrong\n", order.size(), rest.size(), stale, nops, refused, asked, told, longest / 1e9, wrong);
  return wrong != 0;
}

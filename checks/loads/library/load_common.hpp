// Shared by load.cpp and check.cpp: test data, hashes and the record's format.
#pragma once
#include <strake/strake.hpp>
#include <cstring>
#include <string>
#include <vector>
#include <time.h>
using u64 = std::uint64_t;
inline u64 now_ns() { timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000ull + t.tv_nsec; }
inline u64 mix(u64 x) { x += 0x9e3779b97f4a7c15; x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9; x = (x ^ x >> 27) * 0x94d049bb133111eb; return x ^ x >> 31; }
// Seeds that are multiples of 4 give nearly constant bytes, so that rewrites become patches.
inline std::string data(u64 seed, u64 n) {
  std::string s(n, 'x');
  if (seed >> 63) { for (u64 i = 0; i + 8 <= n; i += 8) { u64 v = i < 24 ? (seed << 8 >> 8) + i / 8 : mix(seed + i); memcpy(&s[i], &v, 8); } return s; }
  if (seed % 4 == 0) { if (n) s[mix(seed) % n] = char(seed >> 2); return s; }
  for (u64 i = 0; i < n; i += 8) { u64 v = mix(seed + i); memcpy(&s[i], &v, std::min<u64>(8, n - i)); }
  return s;
}
inline u64 hash(std::string_view s) { return std::hash<std::string_view>()(s) ^ s.size(); }
// Key number k. Shapes: short, long with a shared prefix, long with a shared suffix, odd bytes.
inline std::string key(u64 k) {
  std::string be; for (int i = 3; i >= 0; --i) be += char(k >> (8 * i));
  if (k == 0) return "";
  switch ((k >> 9) % 4) {
    case 0: return be;
    case 1: return be.substr(0, 3) + std::string(1020, '\xff') + be.substr(3);
    case 2: return be + std::string(mix(k) % 1021, '\0');
    default: return be.substr(0, 3) + std::string(200, '\0') + be.substr(3) + std::string(k % 3, '\0');
  }
}
enum Code : u64 { CFILE, DFILE, FILEOF, CREATE, NEAR, RESERVE, AT, WRITE, PATCH, ERASE, READ, SIZE, RANGE, SCAN,
  CINDEX, DINDEX, INDEXOF, BIND, REBIND, UNBIND, LOOKUP, KSCAN, PSCAN, FILES, INDEXES, SAVE, BACK, BMANY, KDESC };
enum Status : u64 { OK, NF, AE, MIS, LIM };
struct Op { u64 code, a, b, c, d, status, r; };
enum Type : u64 { VIEW, ABORTED, SENT, RESULT, NEWS, WATCH };
// SENT is written before commit() and RESULT after it.
struct Head { u64 type, ops, begin, end, commit; strake::TransactionId id; };

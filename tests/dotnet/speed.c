/* Times the main calls, as Speed.cs does from C#. It prints the best of several rounds, in
 * nanoseconds. */
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#include <strake/strake.h>

enum { PARTS = 10000, ROUNDS = 7, SAVES = 200, COPIES = 10 };

static strake_db* db;
static strake_file_id file, spare;
static strake_index_id part_numbers;
static strake_object_id ids[PARTS], found[PARTS], drawing;
static char names[PARTS][16], small[64], large[1 << 20], room[sizeof large];
static strake_bytes keys[PARTS];

static void must(strake_code code) {
  if (code == STRAKE_OK) return;
  fprintf(stderr, "%s\n", strake_last_error()->message);
  exit(1);
}

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

typedef void (*work)(strake_txn* txn);

static strake_code as_body(strake_txn* txn, void* step) {
  (*(work*)step)(txn);
  return STRAKE_OK;
}

static void viewing(work step) { must(strake_view(db, NULL, as_body, &step)); }

static void updating(work step) { must(strake_update(db, NULL, as_body, &step, NULL)); }

static void aborting(work step) {
  strake_txn* txn;
  must(strake_begin(db, &txn));
  step(txn);
  strake_close(txn);
}

static void load(strake_txn* txn) {
  char name[64];
  snprintf(name, sizeof name, "%f", now());
  must(strake_create_file(txn, strake_text(name), &file));
  must(strake_create_file(txn, (strake_bytes){name, strake_text(name).size + 1}, &spare));
  must(strake_create_index(txn, strake_text(name), &part_numbers));
  for (size_t i = 0; i < sizeof large; ++i) large[i] = (char)rand();
  must(strake_create(txn, spare, (strake_bytes){large, sizeof large}, &drawing));
  for (int i = 0; i < PARTS; ++i) {
    snprintf(names[i], sizeof names[i], "part %05d", i);
    keys[i] = strake_text(names[i]);
    must(strake_create(txn, file, (strake_bytes){small, sizeof small}, &ids[i]));
  }
}

static void bind_keys(strake_txn* txn) {
  must(strake_index_bind_many(txn, part_numbers, keys, PARTS, ids));
}

static void read_first(strake_txn* txn) {
  strake_bytes bytes;
  must(strake_read(txn, ids[0], &bytes));
}

static void read_all(strake_txn* txn) {
  strake_bytes bytes;
  for (int i = 0; i < PARTS; ++i) must(strake_read(txn, ids[i], &bytes));
}

static void copy_out(strake_txn* txn) {
  size_t size;
  for (int i = 0; i < COPIES; ++i)
    must(strake_read_range(txn, drawing, 0, room, sizeof room, &size));
}

static void look_up_each(strake_txn* txn) {
  for (int i = 0; i < PARTS; ++i) must(strake_index_lookup(txn, part_numbers, keys[i], &found[i]));
}

static void look_up_all(strake_txn* txn) {
  must(strake_index_lookup_many(txn, part_numbers, keys, PARTS, found));
}

static void drain(strake_scan* scan) {
  const strake_entry* entry;
  do {
    must(strake_scan_next(scan, &entry));
  } while (entry != NULL);
}

static void scan_file(strake_txn* txn) {
  strake_scan* scan;
  must(strake_scan_file(txn, file, &scan));
  drain(scan);
}

static void scan_index(strake_txn* txn) {
  strake_scan* scan;
  must(strake_scan_index(txn, part_numbers, NULL, &scan));
  drain(scan);
}

static void create_all(strake_txn* txn) {
  for (int i = 0; i < PARTS; ++i) {
    must(strake_create(txn, spare, (strake_bytes){small, sizeof small}, &found[i]));
  }
}

static void write_small(strake_txn* txn) {
  ++small[0];
  must(strake_write(txn, ids[0], (strake_bytes){small, sizeof small}));
}

static void create_large(strake_txn* txn) {
  must(strake_create(txn, spare, (strake_bytes){large, sizeof large}, &found[0]));
}

/* A round is so many transactions, each of so many calls. The first half second is not counted. */
static void measure(const char* what, void (*run)(work), work step, int transactions, int calls) {
  double best = 1e9;
  const double warm = now() + 0.5;
  for (int rounds = 0; rounds < ROUNDS;) {
    const double began = now();
    for (int i = 0; i < transactions; ++i) run(step);
    const double took = now() - began;
    if (began < warm) continue;
    if (took < best) best = took;
    ++rounds;
  }
  printf("%s\t%.0f\n", what, best * 1e9 / transactions / calls);
}

int main(void) {
  must(strake_connect(getenv("STRAKE_URL"), NULL, &db));
  updating(load);
  updating(bind_keys);
  measure("Read 64 bytes", viewing, read_all, 1, PARTS);
  measure("Copy out 1 MiB", viewing, copy_out, 1, COPIES);
  measure("View with one read", viewing, read_first, PARTS, 1);
  measure("Look up a key", viewing, look_up_each, 1, PARTS);
  measure("Look up 10,000 keys, each", viewing, look_up_all, 1, PARTS);
  measure("Scan a file, each object", viewing, scan_file, 1, PARTS);
  measure("Scan an index, each key", viewing, scan_index, 1, PARTS);
  measure("Create 64 bytes", aborting, create_all, 1, PARTS);
  measure("Save 64 bytes", updating, write_small, SAVES, 1);
  measure("Save 1 MiB", updating, create_large, 1, 1);
  return strake_close(db);
}

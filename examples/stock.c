/* Keeps counts of parts by name, through the C interface.
 *
 *   stock PART AMOUNT   adds to the count, or takes from it, but never goes below zero
 *   stock               lists the counts
 */
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

#include <strake/strake.h>

/* Our own code, which a body returns to abort. */
#define TOO_FEW (-1)

/* Passes a failure on to the library, which reruns the body if that may help. */
#define TRY(call)                         \
  do {                                    \
    const strake_code tried = (call);     \
    if (tried != STRAKE_OK) return tried; \
  } while (0)

struct Movement {
  const char* part;
  int64_t amount;
  int64_t count; /* Afterwards. Each run sets it, and only the last one counts. */
};

static strake_code read_count(strake_txn* txn, strake_object_id id, int64_t* count) {
  size_t copied = 0;
  *count = 0;
  return strake_read_range(txn, id, 0, count, sizeof *count, &copied);
}

static strake_code move(strake_txn* txn, void* context) {
  struct Movement* movement = context;
  const strake_bytes part = strake_text(movement->part);
  const strake_bytes count = {&movement->count, sizeof movement->count};
  strake_file_id file = 0;
  strake_index_id index = 0;
  strake_object_id id = 0;

  TRY(strake_file(txn, strake_text("stock"), &file));
  if (file == 0) TRY(strake_create_file(txn, strake_text("stock"), &file));
  TRY(strake_index(txn, strake_text("stock"), &index));
  if (index == 0) TRY(strake_create_index(txn, strake_text("stock"), &index));

  TRY(strake_index_lookup(txn, index, part, &id));
  movement->count = 0;
  if (id != 0) TRY(read_count(txn, id, &movement->count));
  movement->count += movement->amount;
  if (movement->count < 0) return TOO_FEW;

  if (id != 0) return strake_write(txn, id, count);
  TRY(strake_create(txn, file, count, &id));
  return strake_index_bind(txn, index, part, id);
}

static strake_code print_counts(strake_txn* view) {
  strake_index_id index = 0;
  strake_scan* scan = NULL; /* It is closed with the view. */
  TRY(strake_index(view, strake_text("stock"), &index));
  if (index == 0) return STRAKE_OK;
  TRY(strake_scan_index(view, index, NULL, &scan));
  for (;;) {
    const strake_entry* entry = NULL;
    int64_t count = 0;
    TRY(strake_scan_next(scan, &entry));
    if (entry == NULL) return STRAKE_OK;
    TRY(read_count(view, entry->id, &count));
    printf("%.*s %" PRId64 "\n", (int)entry->bytes.size, (const char*)entry->bytes.data, count);
  }
}

/* A single attempt, since a rerun would print again. */
static strake_code list(strake_db* db) {
  strake_txn* view = NULL;
  TRY(strake_begin_view(db, NULL, &view));
  const strake_code code = print_counts(view);
  strake_close(view);
  return code;
}

static strake_code change(strake_db* db, struct Movement movement) {
  TRY(strake_update(db, NULL, move, &movement, NULL));
  printf("%s %" PRId64 "\n", movement.part, movement.count);
  return STRAKE_OK;
}

int main(int argc, char** argv) {
  const char* url = getenv("STRAKE_URL"); /* NOLINT(concurrency-mt-unsafe): no threads yet. */
  char* end = NULL;
  const int64_t amount = argc == 3 ? strtoll(argv[2], &end, 10) : 0;
  const int is_amount =
      argc == 3 && end != argv[2] && *end == '\0' && amount >= INT32_MIN && amount <= INT32_MAX;
  if (url == NULL || (argc != 1 && !is_amount)) {
    fputs("usage: STRAKE_URL=... stock [PART AMOUNT]\n", stderr);
    return 2;
  }

  const strake_options options = {.size = sizeof options, .label = "stock"};
  strake_db* db = NULL;
  strake_code code = strake_connect(url, &options, &db);
  if (code == STRAKE_OK)
    code = is_amount ? change(db, (struct Movement){argv[1], amount, 0}) : list(db);
  if (code != STRAKE_OK) {
    fprintf(stderr, "%s\n", code == TOO_FEW ? "there are too few" : strake_last_error()->message);
  }
  strake_close(db);
  return code == STRAKE_OK ? 0 : 1;
}

/* The calls from C. run.py describes the arguments and the output. */
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include <strake/strake.h>

static const char *url, *after;
static strake_file_id file;
static strake_commit_number last;
static strake_options options = {.size = sizeof options};
static strake_db* db;
static strake_object_id* ids;
static size_t id_count;
static uint64_t answer;

/* No fault or rival is expected, so any failure ends the program. */
static void must(strake_code code) {
  if (code == STRAKE_OK) return;
  fprintf(stderr, "%s\n", strake_last_error()->message);
  exit(1);
}

static uint64_t nanoseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (uint64_t)now.tv_sec * 1000000000 + (uint64_t)now.tv_nsec;
}

static uint64_t weight_of(strake_bytes part) { return *(const uint64_t*)part.data; }

/* With a context, it also lists the ids. */
static strake_code roll_up(strake_txn* txn, void* listing) {
  strake_scan* scan;
  const strake_entry* part;
  must(strake_scan_file(txn, file, &scan));
  while (must(strake_scan_next(scan, &part)), part) {
    answer += weight_of(part->bytes);
    if (!listing) continue;
    if (id_count % 1024 == 0 && !(ids = realloc(ids, (id_count + 1024) * sizeof *ids))) abort();
    ids[id_count++] = part->id;
  }
  return strake_close(scan);
}

static strake_code read_each(strake_txn* txn, void* editing) {
  for (size_t i = 0; i < id_count; ++i) {
    strake_bytes part;
    must(strake_read(txn, ids[i], &part));
    if (editing) {
      const uint64_t weight = weight_of(part) + 1;
      must(strake_patch(txn, ids[i], 0, (strake_bytes){&weight, sizeof weight}));
    } else {
      answer += weight_of(part);
    }
  }
  return STRAKE_OK;
}

static void sum_commits(strake_object_id object, const char* from) {
  char next[128];
  snprintf(next, sizeof next, "%s", from);
  for (int more = 1; more;) {
    strake_trail_page* page;
    const strake_trail_entry* entry;
    const strake_trail_info* info;
    must(object ? strake_history(db, object, next, 0, &page)
                : strake_commits(db, next, NULL, 0, 0, &page));
    while (must(strake_trail_page_next(page, &entry)), entry) answer += entry->commit;
    must(strake_trail_page_info(page, &info));
    snprintf(next, sizeof next, "%s", info->next);
    more = info->more;
    must(strake_close(page));
  }
}

static void call_position(void) {
  char* position;
  must(strake_position(db, &position));
  answer = strtoull(strrchr(position, '-') + 1, NULL, 10);
  strake_free(position);
}

static void call_history(void) { sum_commits(ids[0], ""); }
static void call_commits(void) { sum_commits(0, after); }

static void call_watch(void) {
  const strake_watch_options what = {
      .size = sizeof what, .files = &file, .file_count = 1, .after = after};
  strake_watch* watch;
  must(strake_begin_watch(db, &what, &watch));
  for (strake_commit_number heard = 0; heard < last;) {
    const strake_news* news;
    must(strake_watch_next(watch, 10000, &news));
    if (news->count == 0) break;
    for (size_t i = 0; i < news->count; ++i) answer += heard = news->changes[i]->commit;
  }
  must(strake_close(watch));
}

static void call_revision(void) {
  strake_revision revision = {.name = strake_text("issued")};
  strake_revision_list* list;
  const strake_revision_info* info;
  must(strake_create_expiring_revision(db, revision.name, 3600000, &revision.id));
  must(strake_drop_revision(db, &revision));
  must(strake_revisions(db, &list));
  while (must(strake_revisions_next(list, &info)), info) ++answer;
  must(strake_close(list));
}

static void call_read(void) { must(strake_view(db, NULL, read_each, NULL)); }
static void call_scan(void) { must(strake_view(db, NULL, roll_up, NULL)); }

static void call_edit(void) {
  must(strake_update(db, NULL, read_each, ids, NULL));
  answer = id_count;
}

static void call_open(void) {
  strake_db* fresh;
  must(strake_connect(url, &options, &fresh));
  must(strake_view(fresh, NULL, roll_up, NULL));
  must(strake_close(fresh));
}

static const struct {
  const char* name;
  void (*run)(void);
} calls[] = {{"position", call_position}, {"history", call_history},   {"commits", call_commits},
             {"watch", call_watch},       {"revision", call_revision}, {"read", call_read},
             {"scan", call_scan},         {"edit", call_edit},         {"open", call_open}};

int main(int count, char** words) {
  if (count != 9) return 2;
  void (*timed)(void) = NULL;
  for (size_t i = 0; i < sizeof calls / sizeof *calls; ++i) {
    if (strcmp(calls[i].name, words[1]) == 0) timed = calls[i].run;
  }
  if (!timed) return 2;
  url = words[2];
  file = (strake_file_id)strtoul(words[4], NULL, 10);
  after = words[5];
  last = strtoull(words[6], NULL, 10);
  options.prefer_standby = *words[7] != 0;
  options.cache_folder = words[8];

  must(strake_connect(url, NULL, &db));
  if (timed != call_open) must(strake_view(db, NULL, roll_up, &ids));

  const uint64_t until = nanoseconds() + (uint64_t)(strtod(words[3], NULL) * 1e9);
  for (int round = 0; round < 2 || nanoseconds() < until; ++round) {
    answer = 0;
    const uint64_t began = nanoseconds();
    timed();
    printf("%" PRIu64 " %" PRIu64 "\n", nanoseconds() - began, answer);
  }
  return strake_close(db);
}

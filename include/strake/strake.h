/* The Strake client library in C99, for C and for any language that can call it. Each function does
 * what its namesake in the C++ headers does, and fails as that does. docs/c.md is the introduction.
 *
 * Codes      A function returns STRAKE_OK or says what went wrong, and strake_last_error() says
 *            more. Nothing is thrown. Results come through the last arguments, and a handle or
 *            number among them is zero after a failure.
 *
 * Arguments  are copied or done with when the call returns. No pointer may be null unless its
 *            comment says so, or the size or count that goes with it is zero.
 *
 * Handles    are not addresses. One that is null, closed or of another kind gives STRAKE_MISUSE.
 *            End each with strake_close(), in any order. That alone accepts null.
 *
 * Threads    Any number may use a database at once. Any other handle is for one call at a time, and
 *            a transaction counts as one with its scans: a second call gets STRAKE_MISUSE. But any
 *            thread may close any handle at any time, unless it was only lent to a callback.
 *
 * Forks      In a child, the parent's handles give STRAKE_MISUSE, and closing them harms nothing.
 *
 * Growth     Structs gain fields only at their ends. In one that begins with `size`, set that to
 *            its sizeof and zero the rest: a zero field means the default, and a null pointer means
 *            all the defaults. The library's own structs come by pointer, and never in arrays.
 */
#ifndef STRAKE_STRAKE_H
#define STRAKE_STRAKE_H
/* NOLINTBEGIN(modernize-*,readability-identifier-naming): this is C. */

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Values */

typedef uint64_t strake_object_id; /* Zero is no object. */
typedef uint32_t strake_file_id;   /* Zero is no file. */
typedef uint32_t strake_index_id;  /* Zero is no index. */
typedef uint64_t strake_commit_number;

/* An object's contents, a name or a key. Any bytes, with no terminator. */
typedef struct strake_bytes {
  const void* data;
  size_t size;
} strake_bytes;

/* A transaction's id, as the text that C++, Python and `strake outcome` use. It is terminated. */
typedef struct strake_txn_id {
  char text[96];
} strake_txn_id;

/* The bytes of a string, without its terminator. Null is no bytes. */
strake_bytes strake_text(const char* text);
/* The library's, such as "1.2.3". */
const char* strake_version(void);
/* Frees a string that a `char**` argument was given. It may be null. */
void strake_free(char* text);

/* Errors */

/* One of the following, whose numbers never change. Negative ones are left for your callbacks. */
typedef int32_t strake_code;

enum {
  STRAKE_OK = 0,
  STRAKE_CONFLICT = 1,
  STRAKE_NOT_FOUND = 2,
  STRAKE_CLAIMED = 3,
  STRAKE_CLAIM_LOST = 4,
  STRAKE_UNAVAILABLE = 5,
  STRAKE_OUTCOME_UNKNOWN = 6,
  STRAKE_SNAPSHOT_EXPIRED = 7,
  STRAKE_ALREADY_EXISTS = 8,
  STRAKE_LIMIT_EXCEEDED = 9,
  STRAKE_STORAGE_FULL = 10,
  STRAKE_CORRUPT = 11,
  STRAKE_DENIED = 12,
  STRAKE_HISTORY_DISCARDED = 13,
  STRAKE_MISUSE = 14,
  STRAKE_NO_MEMORY = 15,
  STRAKE_OTHER_ERROR = 16, /* Such as a failed system call, or a callback that threw. */
  STRAKE_CANCELLED = 17,
  STRAKE_TRAIL_GAP = 18
};

/* Its strings are never null, and are empty where they do not apply. */
typedef struct strake_error {
  strake_code code;
  int32_t retryable;       /* Nothing took effect, and the same transaction may yet succeed. */
  const char* message;     /* Says what to do next. */
  strake_object_id object; /* For STRAKE_CONFLICT, _NOT_FOUND, _CLAIMED and _CLAIM_LOST. */
  const char* holder;      /* For STRAKE_CLAIMED. */
  const char* txn_id;      /* For STRAKE_OUTCOME_UNKNOWN. */
  const char* position;    /* For STRAKE_TRAIL_GAP: where to go on. */
} strake_error;

/* The last failure on this thread, which lasts until the next. Never null. */
const strake_error* strake_last_error(void);

/* Handles */

typedef struct strake_db strake_db;
typedef struct strake_txn strake_txn; /* A view or an update. Writing in a view is STRAKE_MISUSE. */
typedef struct strake_scan strake_scan;
typedef struct strake_upload strake_upload;
typedef struct strake_claim strake_claim;
typedef struct strake_check_out_list strake_check_out_list;
typedef struct strake_revision_list strake_revision_list;
typedef struct strake_trail_page strake_trail_page;
typedef struct strake_watch strake_watch;
typedef struct strake_cancellation strake_cancellation;

/* Ends a handle of any kind, or does nothing with null. A transaction aborts unless it has
 * committed, and its scans are closed with it. A claim ends as a Claim that is destroyed: if it was
 * lost, later claims of its objects keep its check. It cancels any call that is using the handle,
 * and waits at most 0.25 s for the server. It fails only for a handle that is closed already, or
 * that a callback was lent.
 *
 * Closing a database also cancels every call, then or later, on the handles that came from it.
 * Those are still to be closed, and the connection ends with the last. */
strake_code strake_close(void* handle);

/* Cancelling
 *
 * A cancelled call returns STRAKE_CANCELLED at once, or within 0.1 s if it was waiting. It has
 * committed nothing: one that had sent its commit gives STRAKE_OK or STRAKE_OUTCOME_UNKNOWN
 * instead. A transaction or upload whose wait was cancelled has failed. */

/* Closing it cancels the calls of every thread that obeys it, then or later. */
strake_code strake_new_cancellation(strake_cancellation** cancellation);
/* Holds for this thread's calls until it obeys another, or null for none. */
void strake_obey(strake_cancellation* cancellation);

/* Connections */

typedef struct strake_options {
  size_t size;
  size_t cache_bytes;
  uint64_t timeout_ms;
  const char* label;
  uint64_t prefer_standby;  /* Any number but zero. The connection then only has views. */
  const char* cache_folder; /* UTF-8, on Windows too. */
} strake_options;

strake_code strake_connect(const char* url, const strake_options* options, strake_db** db);

typedef struct strake_counters {
  size_t size;
  uint64_t page_hits;
  uint64_t page_misses;
  uint64_t messages_sent;
  uint64_t messages_received;
  uint64_t bytes_received;
  uint64_t callbacks;
  uint64_t sessions;
  uint64_t cached_bytes;
  uint64_t restores;
  uint64_t round_trips;
} strake_counters;

strake_code strake_get_counters(strake_db* db, strake_counters* counters);
/* Free it with strake_free(). */
strake_code strake_status_json(strake_db* db, char** json);

/* Running transactions */

/* The body of a transaction. It runs on the calling thread, perhaps several times, and is lent
 * `txn` until it returns. It returns STRAKE_OK, the code of a call that failed, or a negative code
 * of its own. It must return: no longjmp, exception or panic may leave it. */
typedef strake_code (*strake_body)(strake_txn* txn, void* context);

typedef struct strake_revision {
  strake_bytes name;
  uint32_t id; /* Zero for whichever has the name. */
} strake_revision;

typedef struct strake_view_options {
  size_t size;
  const char* token;               /* From strake_share(), to read that state. */
  const strake_revision* revision; /* To read that instead. */
} strake_view_options;

typedef struct strake_update_options {
  size_t size;
  const char* txn_id; /* From strake_new_txn_id(). It covers every rerun. */
  const char* label;
} strake_update_options;

/* These run `body`, and run it again whenever the transaction has lost a conflict, its connection
 * or its snapshot, whatever `body` returned. Otherwise a code from `body` other than STRAKE_OK
 * ends the transaction and is returned. An update commits, and settles a lost acknowledgement: so
 * it takes effect once if it returns STRAKE_OK, and else not at all, unless the code is
 * STRAKE_OUTCOME_UNKNOWN. If its `body` returns that code, it gives STRAKE_MISUSE instead.
 * `context` is only passed on. It and `commit` may be null. That gets zero if the number is not
 * known, as from strake_outcome. */
strake_code strake_view(strake_db* db, const strake_view_options* options, strake_body body,
                        void* context);
strake_code strake_update(strake_db* db, const strake_update_options* options, strake_body body,
                          void* context, strake_commit_number* commit);

/* Single attempts, which the caller commits, closes and reruns. */
strake_code strake_begin_view(strake_db* db, const strake_view_options* options, strake_txn** txn);
strake_code strake_begin(strake_db* db, strake_txn** txn);
/* `commit` may be null. After either of these, the handle is still to be closed. */
strake_code strake_commit(strake_txn* txn, strake_commit_number* commit);
strake_code strake_abort(strake_txn* txn);

strake_code strake_get_txn_id(strake_txn* txn, strake_txn_id* id);
strake_code strake_new_txn_id(strake_db* db, strake_txn_id* id);
/* Asking about an undecided transaction aborts it. `commit` may be null, and gets zero if the
 * number is no longer known. */
strake_code strake_outcome(strake_db* db, const char* txn_id, int32_t* committed,
                           strake_commit_number* commit);

typedef struct strake_waits {
  size_t size;
  uint64_t reruns;
  uint64_t reading_ns;
  uint64_t committing_ns;
  uint64_t locks_ns;
  uint64_t callbacks_ns;
  uint64_t room_ns;
  uint64_t log_ns;
  char waited_for[512]; /* Terminated. */
} strake_waits;

/* Of the last view or update to end on this thread. */
strake_code strake_last_waits(strake_waits* waits);

/* Reading objects */

/* The bytes point into the cache and are 8-byte aligned. They stay unchanged until the transaction
 * ends or strake_release() is called. Their `data` is not null, even if they are empty. */
strake_code strake_read(strake_txn* txn, strake_object_id id, strake_bytes* bytes);
/* The same, but `data` is null if the object does not exist. */
strake_code strake_find(strake_txn* txn, strake_object_id id, strake_bytes* bytes);
strake_code strake_read_for_update(strake_txn* txn, strake_object_id id, strake_bytes* bytes);
strake_code strake_contains(strake_txn* txn, strake_object_id id, int32_t* exists);
strake_code strake_size(strake_txn* txn, strake_object_id id, uint64_t* size);
strake_code strake_read_range(strake_txn* txn, strake_object_id id, uint64_t offset, void* into,
                              size_t room, size_t* copied);

typedef struct strake_follow {
  size_t size;
  uint64_t depth; /* By default, any. */
  size_t bytes;
} strake_follow;

strake_code strake_prefetch(strake_txn* txn, const strake_object_id* ids, size_t count);
/* Also fetches what they refer to. */
strake_code strake_prefetch_following(strake_txn* txn, const strake_object_id* ids, size_t count,
                                      const strake_follow* follow);
strake_code strake_release(strake_txn* txn);
/* Free it with strake_free(). */
strake_code strake_share(strake_txn* txn, char** token);

/* Writing objects */

strake_code strake_create(strake_txn* txn, strake_file_id file, strake_bytes bytes,
                          strake_object_id* id);
strake_code strake_create_near(strake_txn* txn, strake_object_id neighbour, strake_bytes bytes,
                               strake_object_id* id);
strake_code strake_reserve(strake_txn* txn, strake_file_id file, size_t size, strake_object_id* id);
strake_code strake_create_at(strake_txn* txn, strake_object_id id, strake_bytes bytes);
strake_code strake_write(strake_txn* txn, strake_object_id id, strake_bytes bytes);
strake_code strake_patch(strake_txn* txn, strake_object_id id, uint64_t offset, strake_bytes bytes);
strake_code strake_add(strake_txn* txn, strake_object_id id, uint64_t offset, int64_t amount);
strake_code strake_erase(strake_txn* txn, strake_object_id id);

strake_code strake_savepoint(strake_txn* txn, uint64_t* savepoint);
strake_code strake_roll_back(strake_txn* txn, uint64_t savepoint);

/* Large objects */

strake_code strake_begin_upload(strake_db* db, strake_upload** upload);
strake_code strake_upload_append(strake_upload* upload, strake_bytes bytes);
strake_code strake_upload_size(strake_upload* upload, uint64_t* size);
strake_code strake_create_uploaded(strake_txn* txn, strake_file_id file, strake_upload* upload,
                                   strake_object_id* id);
strake_code strake_write_uploaded(strake_txn* txn, strake_object_id id, strake_upload* upload);

/* Files, indexes and names. A lookup that finds nothing succeeds, and gives zero. */

strake_code strake_file(strake_txn* txn, strake_bytes name, strake_file_id* file);
strake_code strake_create_file(strake_txn* txn, strake_bytes name, strake_file_id* file);
strake_code strake_drop_file(strake_txn* txn, strake_bytes name);

strake_code strake_index(strake_txn* txn, strake_bytes name, strake_index_id* index);
strake_code strake_create_index(strake_txn* txn, strake_bytes name, strake_index_id* index);
strake_code strake_drop_index(strake_txn* txn, strake_bytes name);

strake_code strake_lookup(strake_txn* txn, strake_bytes name, strake_object_id* id);
strake_code strake_bind(strake_txn* txn, strake_bytes name, strake_object_id id);
strake_code strake_rebind(strake_txn* txn, strake_bytes name, strake_object_id id);
strake_code strake_unbind(strake_txn* txn, strake_bytes name);
/* Both arrays have `count` elements. */
strake_code strake_lookup_many(strake_txn* txn, const strake_bytes* names, size_t count,
                               strake_object_id* ids);
strake_code strake_bind_many(strake_txn* txn, const strake_bytes* names, size_t count,
                             const strake_object_id* ids);

strake_code strake_index_lookup(strake_txn* txn, strake_index_id index, strake_bytes key,
                                strake_object_id* id);
strake_code strake_index_bind(strake_txn* txn, strake_index_id index, strake_bytes key,
                              strake_object_id id);
strake_code strake_index_rebind(strake_txn* txn, strake_index_id index, strake_bytes key,
                                strake_object_id id);
strake_code strake_index_unbind(strake_txn* txn, strake_index_id index, strake_bytes key);
strake_code strake_index_lookup_many(strake_txn* txn, strake_index_id index,
                                     const strake_bytes* keys, size_t count, strake_object_id* ids);
strake_code strake_index_bind_many(strake_txn* txn, strake_index_id index, const strake_bytes* keys,
                                   size_t count, const strake_object_id* ids);

/* Scans */

/* The keys from `from` up to, but not including, `before` that begin with `prefix`. */
typedef struct strake_range {
  size_t size;
  strake_bytes from;
  strake_bytes before; /* With null `data`, there is no such bound. */
  strake_bytes prefix;
  int64_t reverse; /* Unless zero, the highest key comes first. */
} strake_range;

typedef struct strake_entry {
  uint64_t id;        /* An object's, or else that of the file or index that is listed. */
  strake_bytes bytes; /* In a scan of a file, the object's. Otherwise the key or name. */
} strake_entry;

strake_code strake_scan_file(strake_txn* txn, strake_file_id file, strake_scan** scan);
/* Only the objects with ids above `after`. */
strake_code strake_scan_file_after(strake_txn* txn, strake_file_id file, strake_object_id after,
                                   strake_scan** scan);
strake_code strake_scan_index(strake_txn* txn, strake_index_id index, const strake_range* range,
                              strake_scan** scan);
strake_code strake_scan_names(strake_txn* txn, const strake_range* range, strake_scan** scan);
strake_code strake_scan_files(strake_txn* txn, const strake_range* range, strake_scan** scan);
strake_code strake_scan_indexes(strake_txn* txn, const strake_range* range, strake_scan** scan);
/* Null at the end. It and its bytes last until the next step, or until the scan is closed. */
strake_code strake_scan_next(strake_scan* scan, const strake_entry** entry);

/* Claims */

/* `label` may be null. */
strake_code strake_claim_objects(strake_db* db, const strake_object_id* ids, size_t count,
                                 const char* label, strake_claim** claim);
strake_code strake_claim_held(strake_claim* claim, int32_t* held);
/* As Claim::release(). The handle must still be closed. */
strake_code strake_claim_release(strake_claim* claim);

/* Check-outs */

/* `label` may be null. */
strake_code strake_check_out(strake_db* db, const strake_object_id* objects, size_t object_count,
                             const strake_file_id* files, size_t file_count, const char* label,
                             uint64_t* number);
strake_code strake_check_in(strake_db* db, uint64_t number);
strake_code strake_require_check_out(strake_txn* txn, uint64_t number);
strake_code strake_break_check_out(strake_db* db, uint64_t number);
strake_code strake_forget_check_out(strake_db* db, uint64_t number);

typedef struct strake_check_out_info {
  uint64_t number;
  const char* account;
  const char* label;
  int64_t since_ns; /* From 1970, by the server's clock. */
  const strake_object_id* objects;
  size_t object_count;
  const strake_file_id* files;
  const strake_bytes* file_names;
  size_t file_count;
  const char* broken_by; /* Null unless it is broken. */
} strake_check_out_info;

strake_code strake_check_outs(strake_db* db, strake_check_out_list** list);
/* Null at the end. It and all that it points to last until the next step, or the list is closed. */
strake_code strake_check_outs_next(strake_check_out_list* list, const strake_check_out_info** info);

/* Revisions */

/* `id` may be null. */
strake_code strake_create_revision(strake_db* db, strake_bytes name, uint32_t* id);
/* Likewise, but the server drops it by itself after so long. */
strake_code strake_create_expiring_revision(strake_db* db, strake_bytes name,
                                            uint64_t expires_after_ms, uint32_t* id);
strake_code strake_drop_revision(strake_db* db, const strake_revision* revision);

typedef struct strake_revision_info {
  strake_revision revision;
  strake_commit_number commit;
  int64_t created_ns; /* From 1970, by the server's clock. */
  const char* account;
  uint64_t bytes;
  uint64_t own_bytes;
} strake_revision_info;

strake_code strake_revisions(strake_db* db, strake_revision_list** list);
/* Null at the end. It and all that it points to last until the next step, or the list is closed. */
strake_code strake_revisions_next(strake_revision_list* list, const strake_revision_info** info);

enum { STRAKE_CREATED = 0, STRAKE_CHANGED = 1, STRAKE_ERASED = 2 };

typedef struct strake_difference {
  int32_t kind;
  strake_file_id file; /* These two are zero for a key or name, */
  strake_object_id object;
  strake_bytes key; /* and these three for an object. */
  strake_object_id before;
  strake_object_id after;
} strake_difference;

/* With `file` zero, those of all files. */
strake_code strake_changes(strake_txn* view, const strake_revision* from, strake_file_id file,
                           strake_scan** scan);
strake_code strake_changed_keys(strake_txn* view, const strake_revision* from,
                                strake_index_id index, strake_scan** scan);
strake_code strake_changed_names(strake_txn* view, const strake_revision* from, strake_scan** scan);
/* For those three scans, in place of strake_scan_next(). */
strake_code strake_scan_next_difference(strake_scan* scan, const strake_difference** difference);

typedef struct strake_reverted {
  uint64_t revived;
  uint64_t rewritten;
  uint64_t erased;
  strake_object_id stopped_after; /* Zero once it has finished. */
} strake_reverted;

/* `part_after` is null for the whole file, and `done` may be. */
strake_code strake_revert(strake_txn* txn, strake_bytes file, const strake_revision* to,
                          const strake_object_id* part_after, strake_reverted* done);

/* The trail. A position is the text that C++, Python and the commands use. Null or empty text is no
 * position. */

/* Free it with strake_free(). */
strake_code strake_position(strake_db* db, char** position);
/* With `most` zero, these take the default. */
strake_code strake_commits(strake_db* db, const char* after, const strake_file_id* files,
                           size_t file_count, size_t most, strake_trail_page** page);
strake_code strake_history(strake_db* db, strake_object_id id, const char* before, size_t most,
                           strake_trail_page** page);

typedef struct strake_trail_entry {
  const char* position;
  strake_commit_number commit;
  int64_t time_ns; /* From 1970, by the server's clock. */
  const char* account;
  const char* label;
  const char* event;
  const strake_object_id* objects;
  size_t object_count;
  const strake_file_id* emptied_files;
  size_t emptied_file_count;
  const strake_file_id* dropped_files;
  size_t dropped_file_count;
  const strake_index_id* indexes;
  size_t index_count;
  const strake_index_id* dropped_indexes;
  size_t dropped_index_count;
  int32_t catalogue;
} strake_trail_entry;

typedef struct strake_trail_info {
  const char* next; /* Give this to the same call to go on. */
  int32_t more;
  const char* begins;
} strake_trail_info;

/* Null at the end. It and all that it points to last until the next step, or the page is closed. */
strake_code strake_trail_page_next(strake_trail_page* page, const strake_trail_entry** entry);
/* It lasts until the page is closed. */
strake_code strake_trail_page_info(strake_trail_page* page, const strake_trail_info** info);

/* Watches */

typedef struct strake_watch_options {
  size_t size;
  const strake_object_id* objects;
  size_t object_count;
  const strake_file_id* files;
  size_t file_count;
  uint64_t within_us; /* Rounded down to milliseconds, so 1 tells of each commit as it happens. */
  const char* after;  /* A position in the trail, from which to begin. */
} strake_watch_options;

typedef struct strake_change {
  strake_commit_number commit;
  strake_object_id object;
  const char* account; /* Whose commit it is. */
  const char* label;
  int32_t own;
} strake_change;

typedef struct strake_news {
  int32_t reread; /* Changes have been lost: read all that is watched again. */
  size_t count;
  const strake_change* const* changes;
  const char* position; /* Where another watch can begin. It may be empty. */
} strake_news;

strake_code strake_begin_watch(strake_db* db, const strake_watch_options* options,
                               strake_watch** watch);
/* Returns as soon as there is news, or with empty news after `wait_ms`. It lasts until the next
 * such call, or the watch's end. */
strake_code strake_watch_next(strake_watch* watch, uint64_t wait_ms, const strake_news** news);
/* For poll(): it is readable while strake_watch_next() has something to do. Do not read or close
 * it. On Windows it is the handle of an event, which is set meanwhile. */
strake_code strake_watch_descriptor(strake_watch* watch, int32_t* descriptor);

#ifdef __cplusplus
}
#endif

/* NOLINTEND(modernize-*,readability-identifier-naming) */
#endif

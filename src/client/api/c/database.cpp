// Connections, and the beginnings and ends of transactions.
#include "api/c/objects.hpp"

using namespace strake;
using namespace strake::c;

namespace {

// Lends the attempt to a user's function.
template <class Attempt>
void run_body(Attempt& attempt, strake_body body, void* context) {
  const auto take_back = [](void* handle) { handles::close(handle, Closer::library); };
  const std::unique_ptr<void, decltype(take_back)> lent(handles::open(
      strake_txn::kind, std::make_shared<strake_txn>(std::move(attempt)), Closer::library));
  call_back(body, static_cast<strake_txn*>(lent.get()), context);
}

// Calls `begin` with the token, the revision or nothing, as the options say.
template <class Begin>
auto in_state(const strake_view_options* options, Begin begin) {
  const strake_view_options given = to_options(options);
  const auto& [name, id] = given.revision;
  if (name.data == nullptr && name.size == 0 && id == 0) {
    return given.token != nullptr ? begin(given.token) : begin();
  }
  if (given.token != nullptr) throw Misuse("a view reads one state: give a token or a revision");
  return begin(to_revision(given.revision));
}

std::uint64_t nanoseconds(Waits::Duration span) { return std::chrono::nanoseconds(span).count(); }

}  // namespace

const char* strake_version() { return STRAKE_VERSION; }

strake_code strake_close(void* handle) {
  return guarded([&] {
    if (handle != nullptr) handles::close(handle, Closer::user);
  });
}

strake_code strake_connect(const char* url, const strake_options* options, strake_db** db) {
  return give(db, [&] {
    const strake_options given = to_options(options);
    Options chosen{.label = std::string(or_empty(given.label)),
                   .cache_folder = or_empty(given.cache_folder),
                   .compression = given.no_compression == 0};
    if (given.cache_folder_bytes != 0) chosen.cache_folder_bytes = given.cache_folder_bytes;
    if (given.cache_bytes != 0) chosen.cache_bytes = given.cache_bytes;
    if (given.timeout_ms != 0) chosen.timeout = to_milliseconds(given.timeout_ms);
    return open_handle<strake_db>(Database::connect(not_null(url, "the URL"), std::move(chosen)));
  });
}

strake_code strake_get_counters(strake_db* db, strake_counters* counters) {
  return guarded([&] {
    const Counters now = hold(db)->database.counters();
    fill(counters, {.page_hits = now.page_hits,
                    .page_misses = now.page_misses,
                    .messages_sent = now.messages_sent,
                    .messages_received = now.messages_received,
                    .bytes_received = now.bytes_received,
                    .callbacks = now.callbacks,
                    .sessions = now.sessions,
                    .cached_bytes = now.cached_bytes,
                    .restores = now.restores,
                    .round_trips = now.round_trips,
                    .pages_from_disk = now.pages_from_disk,
                    .disk_failures = now.disk_failures,
                    .bytes_saved = now.bytes_saved});
  });
}

strake_code strake_status_json(strake_db* db, char** json) {
  return give(json, [&] { return new_text(hold(db)->database.status_json()); });
}

strake_code strake_view(strake_db* db, const strake_view_options* options, strake_body body,
                        void* context) {
  return guarded([&] {
    const auto run = [&, checked = not_null(body, "the callback")](View& view) {
      run_body(view, checked, context);
    };
    in_state(options, [&](const auto&... state) { hold(db)->database.view(run, state...); });
  });
}

strake_code strake_update(strake_db* db, const strake_update_options* options, strake_body body,
                          void* context, strake_commit_number* commit) {
  return give_if_wanted(commit, [&] {
    const strake_update_options given = to_options(options);
    UpdateOptions chosen{.label = std::string(or_empty(given.label))};
    if (given.txn_id != nullptr) chosen.id = TransactionId::parse(given.txn_id);
    const auto run = [&, checked = not_null(body, "the callback")](Transaction& update) {
      run_body(update, checked, context);
    };
    return hold(db)->database.update_numbered(run, std::move(chosen)).commit;
  });
}

strake_code strake_begin_view(strake_db* db, const strake_view_options* options, strake_txn** txn) {
  return give(txn, [&] {
    return open_handle<strake_txn>(in_state(
        options, [&](const auto&... state) { return hold(db)->database.begin_view(state...); }));
  });
}

strake_code strake_begin(strake_db* db, strake_txn** txn) {
  return give(txn, [&] { return open_handle<strake_txn>(hold(db)->database.begin()); });
}

strake_code strake_commit(strake_txn* txn, strake_commit_number* commit) {
  return give_if_wanted(commit, [&] { return writing(txn).commit(); });
}

strake_code strake_abort(strake_txn* txn) {
  return guarded([&] { writing(txn).abort(); });
}

strake_code strake_get_txn_id(strake_txn* txn, strake_txn_id* id) {
  return give(id, [&] { return to_c(writing(txn).id()); });
}

strake_code strake_new_txn_id(strake_db* db, strake_txn_id* id) {
  return give(id, [&] { return to_c(hold(db)->database.new_transaction_id()); });
}

strake_code strake_outcome(strake_db* db, const char* txn_id, int32_t* committed,
                           strake_commit_number* commit) {
  if (commit != nullptr) *commit = 0;
  return give(committed, [&] {
    const Verdict verdict =
        hold(db)->database.outcome(TransactionId::parse(not_null(txn_id, "the transaction id")));
    if (commit != nullptr) *commit = verdict.commit.value_or(0);
    return verdict.outcome == Outcome::committed ? 1 : 0;
  });
}

strake_code strake_last_waits(strake_waits* waits) {
  return guarded([&] {
    const Waits last = last_waits();
    strake_waits all{.reruns = last.reruns,
                     .reading_ns = nanoseconds(last.reading),
                     .committing_ns = nanoseconds(last.committing),
                     .locks_ns = nanoseconds(last.locks),
                     .callbacks_ns = nanoseconds(last.callbacks),
                     .room_ns = nanoseconds(last.room),
                     .log_ns = nanoseconds(last.log)};
    copy_text(last.waited_for, all.waited_for);
    fill(waits, all);
  });
}

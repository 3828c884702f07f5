// Connections, and the beginnings and ends of transactions.
#include "api/c/objects.hpp"
#include "api/connect/connect.hpp"

using namespace strake;
using namespace strake::c;

namespace {

// What the library runs and reruns: it lends the attempt to the user's function.
auto as_body(Call& call, const strake_db& source, strake_body body, void* context) {
  return [&call, &source, context, body = not_null(body, "the callback")](auto& attempt) {
    const auto take_back = [](strake_txn* handle) { Call::end(handles::take_back(handle)); };
    const std::unique_ptr<strake_txn, decltype(take_back)> lent(
        open_handle(std::make_unique<strake_txn>(std::move(attempt)), &source, Closer::library));
    call_back(body, lent.get(), context, std::is_same_v<decltype(attempt), Transaction&>);
    call.throw_if_cancelled();
  };
}

// Calls `begin` with the token or the revision, if the options have either.
template <class Begin>
auto with_state(const strake_view_options* options, Begin begin) {
  const strake_view_options given = to_options(options);
  if (given.revision == nullptr) return given.token != nullptr ? begin(given.token) : begin();
  if (given.token != nullptr) throw Misuse("a view takes a token or a revision, not both");
  return begin(to_revision(given.revision));
}

}  // namespace

const char* strake_version() { return STRAKE_VERSION; }

strake_code strake_connect(const char* url, const strake_options* options, strake_db** db) {
  return give(db, [&](Call& call) {
    const strake_options given = to_options(options);
    Options chosen{.label = std::string(or_empty(given.label)),
                   .prefer_standby = given.prefer_standby != 0,
                   .cache_folder = std::string(or_empty(given.cache_folder))};
    if (given.cache_bytes != 0) chosen.cache_bytes = given.cache_bytes;
    if (given.timeout_ms != 0) chosen.timeout = to_milliseconds(given.timeout_ms);
    call.throw_if_cancelled();
    Database connected(api::connect(not_null(url, "the URL"), std::move(chosen), for_calls));
    return open_handle(std::make_unique<strake_db>(std::move(connected)), nullptr);
  });
}

strake_code strake_get_counters(strake_db* db, strake_counters* counters) {
  return guarded([&](Call& call) {
    const Counters now = call.use_even_if_cancelled(db).value.counters();
    fill(counters, {.page_hits = now.page_hits,
                    .page_misses = now.page_misses,
                    .messages_sent = now.messages_sent,
                    .messages_received = now.messages_received,
                    .bytes_received = now.bytes_received,
                    .callbacks = now.callbacks,
                    .sessions = now.sessions,
                    .cached_bytes = now.cached_bytes,
                    .restores = now.restores,
                    .round_trips = now.round_trips});
  });
}

strake_code strake_status_json(strake_db* db, char** json) {
  return give(json, [&](Call& call) { return new_text(call.use(db).value.status_json()); });
}

strake_code strake_view(strake_db* db, const strake_view_options* options, strake_body body,
                        void* context) {
  return guarded([&](Call& call) {
    strake_db& source = call.use(db);
    const auto run = as_body(call, source, body, context);
    with_state(options, [&](const auto&... state) { source.value.view(run, state...); });
  });
}

strake_code strake_update(strake_db* db, const strake_update_options* options, strake_body body,
                          void* context, strake_commit_number* commit) {
  return give_if_wanted(commit, [&](Call& call) {
    const strake_update_options given = to_options(options);
    UpdateOptions chosen{.label = std::string(or_empty(given.label))};
    if (given.txn_id != nullptr) chosen.id = TransactionId::parse(given.txn_id);
    strake_db& source = call.use(db);
    return source.value.update_numbered(as_body(call, source, body, context), std::move(chosen))
        .commit.value_or(0);
  });
}

strake_code strake_begin_view(strake_db* db, const strake_view_options* options, strake_txn** txn) {
  return give(txn, [&](Call& call) {
    strake_db& source = call.use(db);
    View view = with_state(options,
                           [&](const auto&... state) { return source.value.begin_view(state...); });
    return open_handle(std::make_unique<strake_txn>(std::move(view)), &source);
  });
}

strake_code strake_begin(strake_db* db, strake_txn** txn) {
  return give(txn, [&](Call& call) {
    strake_db& source = call.use(db);
    return open_handle(std::make_unique<strake_txn>(source.value.begin()), &source);
  });
}

strake_code strake_commit(strake_txn* txn, strake_commit_number* commit) {
  return give_if_wanted(commit, [&](Call& call) {
    Transaction& update = call.use_even_if_cancelled(txn).update();
    if (!call.is_giving_up()) return update.commit();
    update.abort();
    throw Cancelled();
  });
}

strake_code strake_abort(strake_txn* txn) {
  return guarded([&](Call& call) { call.use_even_if_cancelled(txn).update().abort(); });
}

strake_code strake_get_txn_id(strake_txn* txn, strake_txn_id* id) {
  return give(id, [&](Call& call) { return to_c(call.use_even_if_cancelled(txn).update().id()); });
}

strake_code strake_new_txn_id(strake_db* db, strake_txn_id* id) {
  return give(id, [&](Call& call) { return to_c(call.use(db).value.new_transaction_id()); });
}

strake_code strake_outcome(strake_db* db, const char* txn_id, int32_t* committed,
                           strake_commit_number* commit) {
  if (commit != nullptr) *commit = 0;
  return give(committed, [&](Call& call) {
    const auto id = TransactionId::parse(not_null(txn_id, "the transaction id"));
    const Verdict verdict = call.use(db).value.outcome(id);
    if (commit != nullptr) *commit = verdict.commit.value_or(0);
    return verdict.outcome == Outcome::committed ? 1 : 0;
  });
}

strake_code strake_last_waits(strake_waits* waits) {
  return guarded([&](Call& /*call*/) {
    const auto nanoseconds = [](Waits::Duration wait) {
      return static_cast<std::uint64_t>(wait.count());
    };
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

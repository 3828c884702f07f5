// What crosses the boundary between C and the library: callbacks, errors, handles and structs.
#include <sys/wait.h>
#include <unistd.h>

#include "api/c/call.hpp"
#include "c/fixture.hpp"

namespace strake::test {
namespace {

using CCallbacks = CTest;
using CHandles = CTest;
using CArguments = CTest;

TEST_F(CCallbacks, AreRerunAfterAConflictWhateverTheyReturn) {
  for (const strake_code returned : {0, -7, +STRAKE_CONFLICT}) {
    int runs = 0;
    EXPECT_OK(update([&](strake_txn* txn) {
      const std::string seen = read(txn, bolt);
      if (++runs > 1) return strake_write(txn, bolt, strake_text((seen + "!").c_str()));
      set(other, ObjectId{bolt}, std::to_string(returned));
      char* json = nullptr;
      EXPECT_OK(strake_status_json(c_db, &json));  // News of its loss comes no later than this.
      strake_free(json);
      EXPECT_EQ(strake_erase(txn, bolt), STRAKE_CONFLICT);
      EXPECT_EQ(strake_last_error()->retryable, 1);
      return returned;
    }));
    EXPECT_GE(runs, 2);
    EXPECT_EQ(text(db, ObjectId{bolt}), std::to_string(returned) + "!");
  }
}

TEST_F(CCallbacks, AreRerunAfterARestart) {
  int runs = 0;
  EXPECT_OK(update([&](strake_txn* txn) {
    if (++runs == 1) server.restart();
    return strake_patch(txn, bolt, 4, strake_text("s"));
  }));
  EXPECT_GE(runs, 2);
  EXPECT_EQ(text(db, ObjectId{bolt}), "bolts");
}

TEST_F(CCallbacks, AbortWithTheirOwnCodeOrACallsError) {
  const auto erase_then = [&](auto end) {
    return update([&](strake_txn* txn) {
      EXPECT_OK(strake_erase(txn, bolt));
      return end(txn);
    });
  };
  EXPECT_FAILS(erase_then([](strake_txn*) { return -7; }), -7, "the callback returned -7");
  EXPECT_FAILS(erase_then([&](strake_txn* txn) { return strake_erase(txn, bolt); }),
               STRAKE_NOT_FOUND, "does not exist");
  EXPECT_EQ(strake_last_error()->object, bolt);
  // That error is not this callback's.
  EXPECT_FAILS(erase_then([](strake_txn*) { return STRAKE_NOT_FOUND; }), STRAKE_NOT_FOUND,
               "callback");
  EXPECT_FAILS(erase_then([](strake_txn*) -> strake_code { throw 1; }), STRAKE_OTHER_ERROR,
               "threw");
  EXPECT_FAILS(erase_then([](strake_txn*) -> strake_code { throw std::bad_alloc(); }),
               STRAKE_NO_MEMORY, "memory");
  EXPECT_EQ(text(db, ObjectId{bolt}), "bolt");
}

TEST_F(CCallbacks, DoNotPassOffAnotherThreadsDoubtAsTheUpdates) {
  const auto erase_and_pass_on = [&](strake_txn* txn) {
    EXPECT_OK(strake_erase(txn, bolt));
    return STRAKE_OUTCOME_UNKNOWN;
  };
  EXPECT_FAILS(update(erase_and_pass_on), STRAKE_MISUSE, "this update saved nothing");
  EXPECT_EQ(text(db, ObjectId{bolt}), "bolt");
}

TEST_F(CCallbacks, CommitUnderAnIdThatWasWrittenDown) {
  strake_txn_id id{};
  EXPECT_OK(strake_new_txn_id(c_db, &id));
  const strake_update_options options{.size = sizeof options, .txn_id = id.text};
  strake_commit_number given = 0;
  EXPECT_OK(update([&](strake_txn* txn) { return strake_erase(txn, bolt); }, &options, &given));
  std::int32_t committed = 0;
  strake_commit_number commit = 0;
  EXPECT_OK(strake_outcome(c_db, id.text, &committed, &commit));
  EXPECT_EQ(committed, 1);
  EXPECT_EQ(commit, given);
  EXPECT_EQ(db.outcome(TransactionId::parse(id.text)).commit, commit);

  EXPECT_OK(strake_new_txn_id(c_db, &id));
  EXPECT_OK(strake_outcome(c_db, id.text, &committed, nullptr));
  EXPECT_EQ(committed, 0);
  EXPECT_FAILS(update([](strake_txn*) { return STRAKE_OK; }, &options), STRAKE_UNAVAILABLE,
               "new one");
}

TEST_F(CCallbacks, CannotEndOrKeepTheirTransaction) {
  strake_txn* kept = nullptr;
  strake_scan* scan = nullptr;
  EXPECT_OK(update([&](strake_txn* txn) {
    EXPECT_FAILS(strake_close(kept = txn), STRAKE_MISUSE, "only lent");
    EXPECT_FAILS(strake_commit(txn, nullptr), STRAKE_MISUSE, "commits when");
    return strake_scan_file(txn, parts, &scan);
  }));
  const strake_entry* entry = nullptr;
  EXPECT_FAILS(strake_erase(kept, bolt), STRAKE_MISUSE, "has been closed");
  EXPECT_FAILS(strake_scan_next(scan, &entry), STRAKE_MISUSE, "has been closed");
}

TEST_F(CHandles, AreRefusedOnceClosedEvenIfOthersHaveBeenOpened) {
  strake_txn* closed = nullptr;
  EXPECT_OK(strake_begin(c_db, &closed));
  EXPECT_OK(strake_erase(closed, bolt));
  EXPECT_OK(strake_close(closed));
  strake_txn* next = begin();
  EXPECT_FAILS(strake_erase(closed, bolt), STRAKE_MISUSE, "strake_txn has been closed");
  EXPECT_FAILS(strake_close(closed), STRAKE_MISUSE, "only once");
  EXPECT_EQ(read(next, bolt), "bolt");
}

TEST_F(CHandles, AreRefusedIfNullOrOfAnotherKind) {
  EXPECT_OK(strake_close(nullptr));
  EXPECT_FAILS(strake_release(nullptr), STRAKE_MISUSE, "is null");
  EXPECT_FAILS(strake_release(reinterpret_cast<strake_txn*>(c_db)), STRAKE_MISUSE,
               "is a strake_db");
  EXPECT_FAILS(strake_close(&bolt), STRAKE_MISUSE, "never was one");
  EXPECT_FAILS(strake_erase(begin_view(), bolt), STRAKE_MISUSE, "is a view");
}

TEST_F(CHandles, ComeInThousands) {
  strake_txn* txn = begin_view();
  std::vector<strake_scan*> scans(5000);
  for (strake_scan*& scan : scans) EXPECT_OK(strake_scan_files(txn, nullptr, &scan));
  for (strake_scan* scan : scans) {
    const strake_entry* entry = nullptr;
    EXPECT_OK(strake_scan_next(scan, &entry));
    EXPECT_EQ(entry->id, parts);
  }
}

TEST_F(CHandles, ServeManyThreadsEachWithItsOwnError) {
  const auto total = static_cast<strake_object_id>(create("0"));
  in_parallel(6, [&](int thread) {
    const strake_object_id missing = total + 100 + thread;
    for (int i = 0; i < 20; ++i) {
      EXPECT_EQ(view([&](strake_txn* txn) {
                  strake_bytes bytes{};
                  return strake_read(txn, missing, &bytes);
                }),
                STRAKE_NOT_FOUND);
      EXPECT_EQ(strake_last_error()->object, missing);
      EXPECT_OK(update([&](strake_txn* txn) {
        strake_bytes count{};
        if (const strake_code code = strake_read_for_update(txn, total, &count)) return code;
        return strake_write(txn, total,
                            strake_text(std::to_string(std::stoi(test::text(count)) + 1).c_str()));
      }));
    }
  });
  EXPECT_EQ(text(db, ObjectId{total}), "120");
}

TEST_F(CArguments, ThatAreNullAreRefusedBeforeAnyEffect) {
  strake_txn* txn = begin();
  strake_file_id made = 1;
  EXPECT_FAILS(strake_create_file(txn, strake_text("pipes"), nullptr), STRAKE_MISUSE, "is null");
  EXPECT_FAILS(strake_create_file(txn, {nullptr, 5}, &made), STRAKE_MISUSE, "is null");
  EXPECT_EQ(made, 0);
  EXPECT_OK(strake_create_file(txn, strake_text("pipes"), &made));
  EXPECT_OK(strake_prefetch(txn, nullptr, 0));
  EXPECT_FAILS(strake_prefetch(txn, nullptr, 1), STRAKE_MISUSE, "is null");
  EXPECT_FAILS(strake_prefetch(txn, &bolt, SIZE_MAX), STRAKE_MISUSE, "real length");
  EXPECT_FAILS(strake_update(c_db, nullptr, nullptr, nullptr, nullptr), STRAKE_MISUSE,
               "callback is null");
  EXPECT_FAILS(strake_get_counters(c_db, nullptr), STRAKE_MISUSE, "is null");
  strake_db* none = c_db;
  EXPECT_FAILS(strake_connect(nullptr, nullptr, &none), STRAKE_MISUSE, "URL is null");
  EXPECT_EQ(none, nullptr);
}

TEST_F(CArguments, MayBeStructsOfAnEarlierOrLaterVersion) {
  const char* url = server.url().c_str();
  strake_db* connected = nullptr;
  const std::string long_label(1000, 'x');
  struct {
    strake_options options;
    std::uint64_t later = 0;
  } given{{.label = long_label.c_str()}};
  EXPECT_FAILS(strake_connect(url, &given.options, &connected), STRAKE_MISUSE, "sizeof");
  given.options.size = offsetof(strake_options, label);
  EXPECT_OK(strake_connect(url, &given.options, &connected));
  keep(connected);
  given.options.size = sizeof given;
  EXPECT_FAILS(strake_connect(url, &given.options, &connected), STRAKE_LIMIT_EXCEEDED, "label");
  given.later = 1;
  EXPECT_FAILS(strake_connect(url, &given.options, &connected), STRAKE_MISUSE, "newer");

  struct {
    strake_counters counters;
    std::uint64_t later = 9;
  } filled{{.size = offsetof(strake_counters, restores), .restores = 9}};
  EXPECT_OK(strake_get_counters(c_db, &filled.counters));
  EXPECT_TRUE(filled.counters.sessions == 1 && filled.counters.restores == 9);
  filled.counters.size = sizeof filled;
  EXPECT_OK(strake_get_counters(c_db, &filled.counters));
  EXPECT_TRUE(filled.counters.size == sizeof filled && filled.later == 0);
}

TEST(CErrors, CarryTheDetailsOfEachKind) {
  const TransactionId id{1, 2, 3, 4};
  const auto code_of = [](const auto& error) {
    return c::guarded([&](c::Call& /*call*/) { throw error; });
  };
  EXPECT_EQ(code_of(OutcomeUnknown("", id)), STRAKE_OUTCOME_UNKNOWN);
  EXPECT_EQ(strake_last_error()->txn_id, id.to_string());
  EXPECT_EQ(code_of(ClaimLost("", ObjectId{5})), STRAKE_CLAIM_LOST);
  EXPECT_EQ(strake_last_error()->object, 5);
  EXPECT_STREQ(strake_last_error()->txn_id, "");
  EXPECT_EQ(code_of(SnapshotExpired("")), STRAKE_SNAPSHOT_EXPIRED);
  EXPECT_EQ(code_of(StorageFull("")), STRAKE_STORAGE_FULL);
  EXPECT_EQ(code_of(Corrupt("")), STRAKE_CORRUPT);
  EXPECT_EQ(code_of(Denied("")), STRAKE_DENIED);
  EXPECT_EQ(code_of(HistoryDiscarded("")), STRAKE_HISTORY_DISCARDED);
}

TEST(CErrors, CutALongMessageBetweenCharacters) {
  std::string message;
  while (message.size() < 10'000) message += "\u00e5";
  c::guarded([&](c::Call& /*call*/) { throw Error(message); });
  const std::string_view kept = strake_last_error()->message;
  EXPECT_TRUE(message.starts_with(kept) && kept.ends_with("\u00e5"));
}

TEST_F(CHandles, AForkedChildIsRefusedEvenWhereNoServerIsNeeded) {
  strake_claim* claim = nullptr;
  EXPECT_OK(strake_claim_objects(c_db, &bolt, 1, nullptr, &claim));
  keep(claim);
  std::int32_t held = 0;
  const pid_t child = fork();
  if (child == 0) _exit(strake_claim_held(claim, &held));
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(WEXITSTATUS(status), STRAKE_MISUSE);
  EXPECT_OK(strake_claim_held(claim, &held));
  EXPECT_EQ(held, 1);
}

}  // namespace
}  // namespace strake::test

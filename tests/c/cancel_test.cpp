// Any wait can be cancelled, and closing does not wait for the server.
#include <thread>

#include "c/fixture.hpp"
#include "support/under_way.hpp"

namespace strake::test {
namespace {

// No call here ends by its timeout, so one that returns was cancelled.
class CCancelling : public CTest {
 public:
  CCancelling() {
    const strake_options options{.size = sizeof options, .timeout_ms = UINT64_MAX};
    EXPECT_OK(strake_close(c_db));
    EXPECT_OK(strake_connect(server.url().c_str(), &options, &c_db));
  }
  ~CCancelling() override {
    strake_obey(nullptr);
    server.thaw();
  }

  // What `waiting` returns, when `handle` is closed once it has sent the frozen server a request.
  strake_code closing_during(void* handle, const std::function<strake_code()>& waiting) {
    server.freeze();
    const std::uint64_t before = requests();
    auto result = std::async(std::launch::async, waiting);
    EXPECT_TRUE(under_way(result, [&] { return requests() != before; }));
    EXPECT_OK(strake_close(handle));
    const strake_code code = result.get();
    server.thaw();
    return code;
  }

  strake_code read_bolt(strake_txn* txn) const {
    strake_bytes bytes{};
    return strake_read(txn, bolt, &bytes);
  }

  static strake_cancellation* new_cancellation() {
    strake_cancellation* made = nullptr;
    EXPECT_OK(strake_new_cancellation(&made));
    return made;
  }

  // Pages that have been asked for. Unlike messages, these leave out the keeping of leases.
  [[nodiscard]] std::uint64_t requests() const {
    strake_counters counters{.size = sizeof counters};
    EXPECT_OK(strake_get_counters(c_db, &counters));
    return counters.page_misses;
  }
};

TEST_F(CCancelling, ClosingADatabaseEndsItsBlockedView) {
  const auto blocked = [&] { return view([&](strake_txn* txn) { return read_bolt(txn); }); };
  EXPECT_EQ(closing_during(c_db, blocked), STRAKE_CANCELLED);
  c_db = nullptr;
}

TEST_F(CCancelling, ClosingADatabaseEndsTheCallsOfItsTransactions) {
  strake_txn* txn = begin_view();
  strake_txn* idle = begin();
  EXPECT_EQ(closing_during(c_db, [&] { return read_bolt(txn); }), STRAKE_CANCELLED);
  c_db = nullptr;
  EXPECT_FAILS(strake_erase(idle, bolt), STRAKE_CANCELLED, "its database");
}

TEST_F(CCancelling, ClosingATransactionEndsOnlyItsOwnCall) {
  strake_txn* txn = nullptr;
  EXPECT_OK(strake_begin(c_db, &txn));
  EXPECT_EQ(closing_during(txn, [&] { return read_bolt(txn); }), STRAKE_CANCELLED);
  EXPECT_OK(update([&](strake_txn* next) { return strake_write(next, bolt, strake_text("nut")); }));
  EXPECT_EQ(text(db, ObjectId{bolt}), "nut");
}

TEST_F(CCancelling, ACancellationEndsOnlyTheCallsOfThreadsThatObeyIt) {
  strake_cancellation* cancellation = new_cancellation();
  const auto erase = [&] {
    return update([&](strake_txn* txn) { return strake_erase(txn, bolt); });
  };
  EXPECT_EQ(closing_during(cancellation, [&] { return strake_obey(cancellation), erase(); }),
            STRAKE_CANCELLED);
  strake_obey(cancellation);
  EXPECT_FAILS(erase(), STRAKE_CANCELLED, "cancellation");
  EXPECT_EQ(text(db, ObjectId{bolt}), "bolt");
  strake_obey(nullptr);
  EXPECT_OK(erase());
}

TEST_F(CCancelling, AnUpdateThatIsCancelledBeforeItsCommitSavesNothing) {
  strake_cancellation* cancellation = new_cancellation();
  strake_txn* single = begin();
  EXPECT_OK(strake_bind(single, strake_text("bolt"), bolt));
  strake_obey(cancellation);
  EXPECT_EQ(update([&](strake_txn* txn) {
              const strake_code code = strake_erase(txn, bolt);
              return code != STRAKE_OK ? code : strake_close(cancellation);
            }),
            STRAKE_CANCELLED);
  EXPECT_EQ(strake_commit(single, nullptr), STRAKE_CANCELLED);
  strake_obey(nullptr);
  EXPECT_EQ(strake_commit(single, nullptr), STRAKE_MISUSE);
  EXPECT_EQ(text(db, ObjectId{bolt}), "bolt");
  EXPECT_FALSE(db.view([](View& view) { return view.lookup("bolt"); }));
}

TEST_F(CCancelling, ACommitThatIsCancelledIsAbortedOrInDoubt) {
  strake_txn* txn = begin();
  strake_txn_id id{};
  EXPECT_OK(strake_get_txn_id(txn, &id));
  EXPECT_OK(strake_write(txn, bolt, strake_text("nut")));
  strake_cancellation* cancellation = new_cancellation();
  server.freeze();
  auto committing = std::async(std::launch::async, [&] {
    strake_obey(cancellation);
    const strake_code code = strake_commit(txn, nullptr);
    return std::pair(code, std::string(strake_last_error()->txn_id));
  });
  // This only makes it likely that the commit has been sent. Either order is right.
  std::ignore = committing.wait_for(std::chrono::milliseconds(100));
  EXPECT_OK(strake_close(cancellation));
  const auto [code, doubted] = committing.get();
  server.thaw();
  const bool committed = db.outcome(TransactionId::parse(id.text)).outcome == Outcome::committed;
  EXPECT_TRUE(code == STRAKE_OUTCOME_UNKNOWN ? doubted == id.text : !committed) << code;
  EXPECT_EQ(text(db, ObjectId{bolt}), committed ? "nut" : "bolt");
}

TEST_F(CCancelling, ConnectingAndWatchingCanBeCancelled) {
  const strake_watch_options watched{.size = sizeof watched, .objects = &bolt, .object_count = 1};
  strake_watch* watch = nullptr;
  EXPECT_OK(strake_begin_watch(c_db, &watched, &watch));
  keep(watch);
  strake_cancellation* cancellation = new_cancellation();
  server.freeze();
  auto watching = std::async(std::launch::async, [&] {
    const strake_news* news = nullptr;
    return strake_obey(cancellation), strake_watch_next(watch, UINT64_MAX, &news);
  });
  auto connecting = std::async(std::launch::async, [&] {
    const strake_options options{.size = sizeof options, .timeout_ms = UINT64_MAX};
    strake_db* none = nullptr;
    return strake_obey(cancellation), strake_connect(server.url().c_str(), &options, &none);
  });
  EXPECT_EQ(connecting.wait_for(std::chrono::milliseconds(100)), std::future_status::timeout);
  EXPECT_OK(strake_close(cancellation));
  EXPECT_EQ(watching.get(), STRAKE_CANCELLED);
  EXPECT_EQ(connecting.get(), STRAKE_CANCELLED);
}

TEST_F(CCancelling, ClosingDoesNotWaitForAFrozenServer) {
  strake_claim* claim = nullptr;
  strake_upload* upload = nullptr;
  const std::string mesh(20 << 20, 'm');
  EXPECT_OK(strake_begin_upload(c_db, &upload));
  EXPECT_OK(strake_upload_append(upload, {mesh.data(), mesh.size()}));
  EXPECT_OK(strake_claim_objects(c_db, &bolt, 1, nullptr, &claim));
  server.freeze();
  EXPECT_OK(strake_close(upload));
  EXPECT_OK(strake_close(claim));
  server.thaw();
  EXPECT_OK(update([&](strake_txn* txn) { return strake_patch(txn, bolt, 4, strake_text("s")); }));
  set(db, ObjectId{bolt}, "free again");
}

TEST_F(CCancelling, ASecondThreadInATransactionIsRefused) {
  strake_txn* txn = nullptr;
  EXPECT_OK(strake_begin_view(c_db, nullptr, &txn));
  server.freeze();
  auto first = std::async(std::launch::async, [&] { return read_bolt(txn); });
  EXPECT_TRUE(under_way(first, [&] { return requests() != 0; }));
  EXPECT_FAILS(strake_release(txn), STRAKE_MISUSE, "another thread");
  EXPECT_OK(strake_close(txn));
  EXPECT_EQ(first.get(), STRAKE_CANCELLED);
}

TEST_F(CCancelling, AnUpdateInDoubtThroughItsCallbackGivesNoIdToAskAbout) {
  const auto messages = [&] {
    strake_counters counters{.size = sizeof counters};
    EXPECT_OK(strake_get_counters(c_db, &counters));
    return counters.messages_sent;
  };
  strake_txn_id inner_id{};
  strake_code committed = STRAKE_OK;
  const auto body = [&](strake_txn* /*txn*/) {
    strake_txn* inner = nullptr;
    EXPECT_OK(strake_begin(c_db, &inner));
    EXPECT_OK(strake_get_txn_id(inner, &inner_id));
    EXPECT_OK(strake_write(inner, bolt, strake_text("nut")));
    server.freeze();
    [[maybe_unused]] const auto closing = std::async(std::launch::async, [&, before = messages()] {
      while (messages() == before) std::this_thread::yield();
      EXPECT_OK(strake_close(inner));
    });
    committed = strake_commit(inner, nullptr);
    closing.wait();
    return committed;
  };
  // A message that keeps a lease may bring the close before the commit has been sent.
  strake_code code = update(body);
  for (; committed == STRAKE_CANCELLED || committed == STRAKE_MISUSE; code = update(body)) {
    server.thaw();
  }
  EXPECT_FAILS(code, STRAKE_MISUSE, inner_id.text);
  EXPECT_STREQ(strake_last_error()->txn_id, "");
}

}  // namespace
}  // namespace strake::test

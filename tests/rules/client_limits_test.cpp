#include "client/page_cache.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using ClientLimits = Stage;

// Absences are locked like any other read, and make the most ranges for the least work.
TEST_F(ClientLimits, AnUpdateMayReadMoreFromItsCacheThanOneMessageCanTell) {
  constexpr Serial reads = (limits::client_frame / sizeof(ObjectSet::Range)) + 1;
  Transaction txn = a.db.begin();
  set(txn, p, "1");
  const std::uint64_t sent = a.db.counters().messages_sent;
  for (Serial i = 0; i < reads; ++i) {
    ASSERT_FALSE(txn.contains(object_id(page_of(p), first_shared_serial + (2 * i))));
  }
  EXPECT_GT(a.db.counters().messages_sent, sent + 1);
  txn.commit();
  EXPECT_EQ(truth(p), "1");
}

TEST_F(ClientLimits, TheServerForgetsAnOutdatedCopyOnceItIsEvicted) {
  client::PageCache cache(0);
  cache.install(page_of(p), {}, 1, protocol::Standing::unretained);
  cache.outdate(page_of(p), 2);
  cache.trim();
  EXPECT_THAT(cache.take_evicted(), testing::ElementsAre(page_of(p)));
}

}  // namespace
}  // namespace strake::sim

// No use of the public calls takes the library past a limit of its server.
#include <deque>

#include "base/codec.hpp"
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class E29 : public Stage {
 protected:
  E29() : Stage({.store = {}}) {}
  void TearDown() override { EXPECT_EQ(a.db.counters().sessions, 1); }
};

TEST_F(E29, APrefetchMayNameAMillionIdsOfOnePage) {
  std::vector<ObjectId> ids(limits::client_frame / sizeof(ObjectSet::Range));
  for (Serial i = 0; i < ids.size(); ++i) {
    ids[i] = object_id(page_of(p), first_shared_serial + (2 * i));
  }
  Transaction txn = a.db.begin();
  txn.prefetch(ids);
  set(txn, p, "1");
  txn.commit();
  EXPECT_EQ(truth(p), "1");
}

TEST_F(E29, RedoThatNoMessageCanHoldIsRefused) {
  Transaction txn = a.db.begin();
  for (std::size_t i = 0; i < limits::client_frame / 8; ++i) txn.erase(txn.create_near(p, {}));
  EXPECT_THROW(txn.commit(), LimitExceeded);
  a.write({p}, "1");
}

TEST_F(E29, ThreadsThatPrefetchBehindALockTakeTurns) {
  std::vector<ObjectId> ids(4096);
  for (PageId i = 0; i < ids.size(); ++i) ids[i] = object_id(page_of(p) + i, serial_of(p));
  Transaction writer = b.db.begin();
  set(writer, p, "1");
  stall_disk();
  auto commit = b.start_commit(writer);
  std::deque<Pending<std::string>> readers;
  for (int i = 0; i < 70; ++i) {
    readers.push_back(a.start([&] {
      Transaction txn = a.db.begin();
      txn.prefetch(ids);
      return get(txn, p);
    }));
  }
  resume_disk();
  commit.get();
  for (auto& reader : readers) EXPECT_EQ(reader.get(), "1");
}

TEST_F(E29, RequestsThatNobodyWaitsForAreBounded) {
  Database hasty = world.connect(world.add_workstation("hasty"), {.timeout = 1ms});
  stall_disk();
  std::size_t in_doubt = 0;
  for (std::size_t i = 0; i <= limits::waiting_requests; ++i) {
    try {
      Transaction txn = hasty.begin();
      std::ignore = txn.contains(q);
      txn.commit();
    } catch (const OutcomeUnknown& doubt) {
      ++in_doubt;
      for (int asked = 0; asked < 8; ++asked)
        EXPECT_THROW(std::ignore = hasty.outcome(doubt.id()), Unavailable);
    } catch (const Unavailable&) {
      pass(100us);
    }
  }
  resume_disk();
  EXPECT_GT(in_doubt, 0);
  EXPECT_EQ(hasty.counters().sessions, 1);
}

TEST_F(E29, AReplyIsBoundedInBytes) {
  b.write({p}, std::string(4 * limits::mib, 'm'));
  RawClient raw(world, "raw");
  protocol::Fetch fetch{.key = 1};
  const auto list = raw.ask(protocol::ListPages{1, chunk_file}, {.anchored = {1}});
  for (const PageRun run : std::get<protocol::PageList>(list).runs) {
    for (PageId i = 0; i < run.count && fetch.pages.size() < 64; ++i) {
      fetch.pages.push_back({run.first + i});
    }
  }
  const protocol::Reply reply = raw.ask(fetch);
  EXPECT_LT(encoded_size(reply), limits::reply_bytes + 2 * limits::stored_object);
  EXPECT_EQ(std::get<protocol::Pages>(reply).pages.size(), 64);
}

// Concurrent edits spill each page to many times the size that a prefetch or a scan expects.
TEST_F(E29, WithheldPagesFollow) {
  constexpr std::size_t editors = 4;
  constexpr std::size_t each = 10;
  const auto text_for = [](ObjectId id) {
    return std::to_string(static_cast<std::uint64_t>(id)) + std::string(1500, '.');
  };
  std::vector<ObjectId> ids;
  FileId spilled{};
  b.db.update([&](Transaction& tx) {
    spilled = tx.create_file("spilled");
    for (int page = 0; page < 40; ++page) {
      const ObjectId first = tx.create(spilled, bytes_of(std::string(1800, 'x')));
      for (int i = 0; i < 3; ++i) tx.create(spilled, bytes_of(std::string(1800, 'x')));
      for (std::size_t i = 0; i < editors * each; ++i) {
        tx.erase(ids.emplace_back(tx.create_near(first, {})));
      }
    }
  });
  std::deque<Transaction> edits;
  while (edits.size() < editors) edits.push_back(b.db.begin());
  for (std::size_t i = 0; i < ids.size(); ++i) {
    edits[i % editors].create_at(ids[i], bytes_of(text_for(ids[i])));
  }
  for (Transaction& edit : edits) edit.commit();

  const auto expect_all = [&](View& view) {
    view.prefetch(ids);
    for (const ObjectId id : ids) ASSERT_EQ(get(view, id), text_for(id));
  };
  a.db.update(expect_all);
  c.db.view(expect_all);
  std::size_t scanned = 0;
  View view = a.db.begin_view();
  for (const Entry& entry : view.scan(spilled))
    scanned += text_of(entry.bytes) == text_for(entry.id) ? 1 : 0;
  EXPECT_EQ(scanned, ids.size());
}

}  // namespace
}  // namespace strake::sim

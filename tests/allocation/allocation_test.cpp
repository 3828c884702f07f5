// Fails each of a client's allocations in turn.
#include "allocation/failing_new.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

// The parameter says whether memory stays short until the call has ended.
class ShortOfMemory : public Stage, public testing::WithParamInterface<bool> {
 protected:
  enum class Told : std::uint8_t { committed, failed, in_doubt };

  // Runs `call` on a thread of a's, where the allocation after the first `spared` fails.
  Told run_short(std::size_t spared, const Action& call) {
    const auto guarded = [&] {
      left_ = static_cast<std::ptrdiff_t>(spared);
      allocation_fails = [this, task = scheduler.current_task()] {
        return scheduler.current_task() == task && strike();
      };
      Told told = Told::committed;
      try {
        call();
      } catch (const OutcomeUnknown&) {
        told = Told::in_doubt;
      } catch (const std::exception&) {
        told = Told::failed;
      }
      allocation_fails = nullptr;
      pass(moment);  // Cancels the wake-up of a wait that failed half-way.
      return told;
    };
    return a.start(guarded).get();
  }

  // Likewise, where a takes in what the server sends on its present connection.
  void receive_short(std::size_t spared) {
    left_ = static_cast<std::ptrdiff_t>(spared);
    Connection::Receiver& receiver = a.station.route.connection()->receivers[to_client];
    receiver = [this, plain = receiver](Connection& connection, const Packet& packet) {
      allocation_fails = [this] { return strike(); };
      try {
        plain(connection, packet);
      } catch (const std::bad_alloc&) {
        // The simulator's own wake() allocates. The waiter then wakes at its deadline.
        EXPECT_TRUE(struck());
      }
      allocation_fails = nullptr;
    };
  }

  [[nodiscard]] bool struck() const { return left_ < 0; }
  [[nodiscard]] int count() { return std::stoi(b.read(p)); }

  // Whatever befell the last call, the next ones are right.
  void expect_in_step() {
    const int before = count();
    b.increment(p);
    a.increment(p);
    EXPECT_EQ(a.read(p), std::to_string(before + 2));
    EXPECT_EQ(count(), before + 2);
  }

  // Makes an update of `more` and an increment fail at each of its allocations.
  void sweep_update(const std::function<void(Transaction&)>& more) {
    std::size_t spared = 0;
    do {
      SCOPED_TRACE(spared);
      const int before = count();
      const Told told = run_short(spared++, [&] {
        a.db.update([&](Transaction& txn) {
          set(txn, p, std::to_string(std::stoi(get(txn, p)) + 1));
          more(txn);
        });
      });
      pass(2s);
      const int added = count() - before;
      ASSERT_LE(added, 1);
      ASSERT_TRUE(told == Told::in_doubt || added == (told == Told::committed ? 1 : 0));
      expect_in_step();
    } while (struck() && !HasFailure());
    EXPECT_GT(spared, 20U);
  }

 private:
  bool strike() {
    --left_;
    return GetParam() ? left_ < 0 : left_ == -1;
  }

  std::ptrdiff_t left_ = 0;
};

TEST_P(ShortOfMemory, E10NoCallLeavesRepliesOutOfStep) {
  std::size_t spared = 0;
  do {
    SCOPED_TRACE(spared);
    run_short(spared++, [&] {
      const Watch watch = a.db.watch(objects.many);
      const Claim claim = a.db.claim(q);
      std::ignore = claim.held();
    });
    expect_in_step();
    pass(2s);
    b.increment(q);
  } while (struck() && !HasFailure());
  EXPECT_GT(spared, 20U);
}

TEST_P(ShortOfMemory, E10AMessageTakesEffectWholeOrEndsTheSession) {
  std::size_t spared = 0;
  do {
    SCOPED_TRACE(spared);
    b.increment(p);
    const int before = count();
    receive_short(spared++);
    a.increment(p);
    EXPECT_EQ(count(), before + 1);
    expect_in_step();
  } while (struck() && !HasFailure());
  EXPECT_GT(spared, 3U);
}

TEST_P(ShortOfMemory, E53AnUpdateThatFailsHasNotCommitted) {
  sweep_update([&](Transaction& txn) { txn.create(file, {}); });
}

TEST_P(ShortOfMemory, AWriteThatFailsTakesNoOtherWithIt) {
  std::size_t spared = 0;
  do {
    SCOPED_TRACE(spared);
    b.write({p, p2}, "0");
    Transaction txn = a.db.begin();
    set(txn, p2, "1");
    const bool wrote = run_short(spared++, [&] { set(txn, p, "1"); }) == Told::committed;
    const bool committed = run_short(1 << 20, [&] { txn.commit(); }) == Told::committed;
    EXPECT_EQ(b.read(p) + b.read(p2), committed ? (wrote ? "11" : "01") : "00");
    if (wrote) break;
  } while (!HasFailure());
  EXPECT_GT(spared, 2U);
}

TEST_P(ShortOfMemory, E53NorDoesTheSplitOfALeafFailIt) {
  IndexId index{};
  std::size_t spared = 0;
  const auto fill = [&](Transaction& txn, int from, int to) {
    for (int i = from; i < to; ++i) txn.bind(index, std::to_string(i) + std::string(900, 'k'), p);
  };
  do {
    SCOPED_TRACE(spared);
    a.db.update([&](Transaction& txn) { index = txn.create_index(std::to_string(spared)); });
    Transaction txn = a.db.begin();
    fill(txn, 0, 40);
    const TransactionId id = txn.id();
    const Told told = run_short(spared++, [&] { txn.commit(); });
    const bool committed = b.db.outcome(id).outcome == Outcome::committed;
    ASSERT_TRUE(told == Told::in_doubt || committed == (told == Told::committed));
  } while (struck());
  EXPECT_GT(spared, 200U);
}

TEST_P(ShortOfMemory, ReadsThatFailLeaveOnlyRightAnswers) {
  const std::vector<ObjectId> chain(objects.many.begin(), objects.many.begin() + 6);
  const auto link = [&](std::size_t place, std::size_t version) {
    const std::array words{chain[(place + 1) % chain.size()], ObjectId{version}};
    return std::string(text_of(std::as_bytes(std::span(words))));
  };
  std::size_t spared = 0;
  const auto change_and_read = [&](Actor& client, std::size_t version) {
    b.db.update([&](Transaction& txn) {
      for (std::size_t i = 0; i < chain.size(); ++i) set(txn, chain[i], link(i, version));
    });
    View view = client.db.begin_view();
    run_short(spared, [&] {
      view.prefetch({&chain[4], 1}, {.depth = 1});
      for (const ObjectId id : chain) std::ignore = view.read(id);
    });
    const auto expect_chain = [&](View& reader) {
      for (std::size_t i = 0; i < chain.size(); ++i)
        EXPECT_EQ(get(reader, chain[i]), link(i, version));
    };
    try {
      expect_chain(view);
    } catch (const Unavailable&) {
      EXPECT_TRUE(struck());  // The session has ended.
    }
    client.db.view(expect_chain);
    return struck();
  };
  // `a` is soon sent each change with its notice, while a newcomer must fetch it.
  for (bool failed = true; failed && !HasFailure(); ++spared) {
    SCOPED_TRACE(spared);
    failed = change_and_read(a, 2 * spared);
    Actor newcomer(world, "newcomer");
    for (const ObjectId id : chain) newcomer.read(id);
    failed |= change_and_read(newcomer, (2 * spared) + 1);
  }
  EXPECT_GT(spared, 20U);
}

TEST_P(ShortOfMemory, AScanThatFailsSkipsNothing) {
  constexpr std::size_t count = 24;
  const FileId drawings = b.db.update([&](Transaction& txn) {
    const FileId made = txn.create_file("drawings");
    for (std::size_t i = 0; i < count; ++i) {
      txn.create(made,
                 bytes_of(std::string(i % 8 == 0 ? 70'000 : 1900, static_cast<char>('a' + i))));
    }
    return made;
  });
  std::size_t spared = 0;
  do {
    SCOPED_TRACE(spared);
    View view = a.db.begin_view();
    auto scan = view.scan(drawings);
    std::size_t seen = 0;
    bool right = true;
    const auto go_on = [&] {
      while (const Entry* entry = scan.next()) {
        const auto letter = static_cast<std::byte>('a' + seen++);
        right &= entry->bytes.front() == letter && entry->bytes.back() == letter;
      }
    };
    const bool ended = run_short(spared++, go_on) == Told::committed;
    const bool was_struck = struck();
    if (ended || run_short(1 << 20, go_on) == Told::committed) {
      EXPECT_EQ(seen, count);
    }
    EXPECT_TRUE(right);
    if (!was_struck) break;
  } while (!HasFailure());
  EXPECT_GT(spared, 20U);
}

INSTANTIATE_TEST_SUITE_P(Memory, ShortOfMemory, testing::Bool(),
                         [](const auto& lasting) { return lasting.param ? "Lastingly" : "Once"; });

}  // namespace
}  // namespace strake::sim

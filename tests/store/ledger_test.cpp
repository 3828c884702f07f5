// Verdicts, commit numbers, extents and epochs.
#include <set>

#include <gtest/gtest.h>

#include "base/steps.hpp"
#include "model/sequence.hpp"
#include "store/rig.hpp"
#include "store/state/ledger.hpp"

namespace strake::test {
namespace {

using namespace std::chrono_literals;

TEST(StoreLedger, RangesMatchASetAndStayMerged) {
  std::mt19937_64 random(1);
  storage::SessionVerdicts verdicts;
  std::set<std::uint64_t> model;
  for (CommitNumber commit = 1; commit < 1000; ++commit) {
    const std::uint64_t sequence = random() % 64 - 32;  // Both ends of the integers.
    verdicts.add(sequence, commit);
    model.insert(sequence);
    for (std::uint64_t asked = -40; asked != 40; ++asked) {
      ASSERT_EQ(verdicts.contains(asked), model.contains(asked));
    }
  }
  EXPECT_EQ(verdicts.ranges.size(), 2);
}

// As release 0.4.0 drew them.
std::uint64_t mixed_sequence(std::uint64_t session, std::uint64_t count, std::uint64_t random) {
  const std::uint64_t plain = (count << 27) | (random % (1U << 27));
  return (std::uint64_t{1} << 63) | ((plain * 0x41bfa965496880b1) + session);
}

TEST(StoreLedger, KC9RandomBitsTakeNoRoomButAreFoundWhereTheyWereKept) {
  SimDisk disk(1);
  storage::Ledger ledger(disk, 1);
  std::mt19937_64 random(1);
  for (CommitNumber commit = 1; commit <= 200; ++commit) {
    const std::uint64_t session = commit <= 100 ? 1 : 3;
    const std::uint64_t sequence = session == 1 ? mixed_sequence(1, commit, random())
                                                : sequences::issue(ledger.id_key({1, 3}), commit);
    EXPECT_EQ(ledger.verdict({1, 1, session, sequence}).outcome, Outcome::aborted);
    ledger.add(storage::Receipt{.session = {1, session}, .sequence = sequence, .commit = commit});
    EXPECT_EQ(ledger.verdict({1, 1, session, sequence}).commit, commit);
  }
  EXPECT_EQ(ledger.sessions_after({}).at(0).verdicts.ranges.size(), 1);
  EXPECT_EQ(ledger.sessions_after({}).at(1).verdicts.ranges.size(), 1);

  const std::uint64_t whole = mixed_sequence(2, 1, random());
  ledger.restore({{1, 2}, {{{whole, whole}}, 201, 201}});
  EXPECT_EQ(ledger.verdict({1, 1, 2, whole}).outcome, Outcome::committed);
}

TEST(StoreLedger, ND6NoWrongDigitGivesAnIssuedId) {
  SimDisk disk(1);
  storage::Ledger ledger(disk, 1);
  ledger.add(storage::EpochRecord{0, {.id = 1}});
  for (std::uint64_t count = 1; count < sequences::last_count; count += count / 8 + 1) {
    const std::uint64_t real = sequences::issue(ledger.id_key({1, 1}), count);
    ASSERT_TRUE(ledger.may_have_issued({1, 1, 1, real}));
    for (unsigned shift = 0; shift < 64; shift += 4) {
      for (std::uint64_t error = 1; error < 16; ++error) {
        ASSERT_FALSE(ledger.may_have_issued({1, 1, 1, real ^ (error << shift)}));
        ASSERT_FALSE(ledger.may_have_issued({1, 1, 1 ^ (error << shift), real}));
        ASSERT_FALSE(ledger.may_have_issued({1, 1 ^ (error << shift), 1, real}));
      }
    }
  }
}

TEST(StoreLedger, AnEarlyIdOfALongSessionKeepsItsOwnVerdict) {
  SimDisk disk(1);
  storage::Ledger ledger(disk, 1);
  const sequences::Key key = ledger.id_key({1, 1});
  const std::uint64_t early = sequences::issue(key, 1);
  // Its count is the early one's count and hash, read as one number.
  const std::uint64_t late = sequences::issue(key, early % sequences::keyed);
  ledger.add(storage::Receipt{.session = {1, 1}, .sequence = late, .commit = 1});
  EXPECT_EQ(ledger.verdict({1, 1, 1, late}).outcome, Outcome::committed);
  EXPECT_EQ(ledger.verdict({1, 1, 1, early}).outcome, Outcome::aborted);
}

TEST(StoreLedger, IdsOfEarlierReleasesBelongOnlyToEarlierEpochs) {
  SimDisk disk(1);
  storage::Ledger ledger(disk, 1);
  const std::array<std::uint64_t, 4> epochs{30, 20, 40, 10};
  for (std::size_t i = 0; i < epochs.size(); ++i) ledger.add(storage::EpochRecord{i, {epochs[i]}});
  ledger.add(storage::Receipt{{30, 1}, mixed_sequence(1, 1, 1), 1});
  ledger.add(storage::Receipt{{20, 1}, sequences::issue(ledger.id_key({20, 1}), 1), 2});
  for (const std::uint64_t sequence : {std::uint64_t{1}, mixed_sequence(1, 2, 3)}) {
    for (const std::uint64_t epoch : epochs) {
      EXPECT_EQ(ledger.may_have_issued({1, epoch, 1, sequence}), epoch == 30);
    }
  }
}

// The values are those of Python's hashlib.sha256(struct.pack("<3Q", 1, 2, 3)).
TEST(StoreLedger, IdsAreHashedBySha256) {
  const sequences::Key key = sequences::session_key(1, 2, 3);
  EXPECT_EQ(key.low, 0x689de1e73a03e2e2U);
  EXPECT_EQ(key.high, 0xa259130aebd49905U);
  constexpr std::uint64_t count = (3 * 8) + 5;
  EXPECT_EQ(sequences::issue({1, 2}, count),
            sequences::keyed | (count << sequences::hash_bits) | 0x36033ad);
}

TEST(StoreLedger, AnIssuerGivesEachCountsSequenceInTurn) {
  sequences::Issuer issuer({1, 2});
  for (std::uint64_t count = 1; count < 30; ++count) {
    EXPECT_EQ(issuer.next(), sequences::issue({1, 2}, count));
  }
}

TEST(StoreLedger, E20SequencesThatCountDownAreMergedManyAtOnce) {
  SimDisk disk(1);
  storage::Ledger ledger(disk, 1);
  const storage::SessionKey key{1, 1};
  constexpr std::uint64_t count = 10'000;
  const std::uint64_t steps = steps_taken;
  for (CommitNumber commit = 1; commit <= count; ++commit) {
    ledger.add(
        storage::Receipt{.session = key, .sequence = 2 * (count - commit), .commit = commit});
  }
  EXPECT_LT(steps_taken - steps, 100 * count);
  const storage::SessionVerdicts saved = ledger.sessions_after({}).at(0).verdicts;
  EXPECT_EQ(saved.ranges.size(), count);
  EXPECT_EQ(saved.last_commit, count);
  for (std::uint64_t sequence = 0; sequence < 2 * count; ++sequence) {
    const bool committed = sequence % 2 == 0;
    ASSERT_EQ(saved.contains(sequence), committed);
    ASSERT_EQ(ledger.verdict({1, 1, 1, sequence}).outcome == Outcome::committed, committed);
  }
}

TEST(StoreLedger, E48PackedVerdictsMatchASetAcrossCheckpoints) {
  SimDisk disk(1);
  std::mt19937_64 random(1);
  auto ledger = std::make_unique<storage::Ledger>(disk, 1);
  // Each session's sequences mostly ascend, from a start of its own. The last wraps around.
  std::array<std::uint64_t, 4> next{0, 1ULL << 39, 1ULL << 63, -3000ULL};
  const auto starts = next;
  std::array<std::set<std::uint64_t>, 4> model;
  CommitNumber commit = 0;
  for (int round = 0; round < 12; ++round) {
    for (int i = 0; i < 2000; ++i) {
      const std::size_t session = random() % next.size();
      next[session] += random() % 100 == 0 ? random() % 300 : random() % 3;
      const std::uint64_t span = next[session] - starts[session] + 1;
      const std::uint64_t sequence = next[session] - (random() % 3 == 0 ? random() % span : 0);
      ledger->add(storage::Receipt{{1, session}, sequence, ++commit});
      model[session].insert(sequence);
    }
    if (round % 3 == 1) {
      auto restored = std::make_unique<storage::Ledger>(disk, 1);
      for (auto some = ledger->sessions_after({}); !some.empty();
           some = ledger->sessions_after(some.back().key)) {
        for (const auto& record : some) restored->restore(record);
      }
      EXPECT_LE(restored->encoded_bytes(), ledger->encoded_bytes());
      ledger = std::move(restored);
    }
    for (std::size_t session = 0; session < next.size(); ++session) {
      for (std::uint64_t asked = starts[session] - 2; asked != next[session] + 2; ++asked) {
        ASSERT_EQ(ledger->verdict({1, 1, session, asked}).outcome == Outcome::committed,
                  model[session].contains(asked));
      }
    }
  }
}

TEST(StoreLedger, CommitNumbersLastADayAndVerdictsForEver) {
  StoreOptions options = StoreOptions::tiny();
  options.receipts_per_file = 400;  // Several blocks.
  Rig rig(1, options);
  rig.churn(900);
  rig.disk.set_now(rig.disk.now() + 24h);
  rig.churn(50);
  rig.restart();
  for (CommitNumber commit = 1; commit <= 950; ++commit) {
    ASSERT_EQ(rig.store->outcome(rig.id_of(commit)).commit, commit);
  }

  rig.disk.set_now(rig.disk.now() + 2h);
  rig.churn(50);
  rig.store = std::make_unique<Store>(rig.disk, options, 1);
  EXPECT_EQ(rig.store->outcome(rig.id_of(1)).outcome, Outcome::committed);
  EXPECT_EQ(rig.store->outcome(rig.id_of(1)).commit, std::nullopt);
  EXPECT_EQ(rig.store->outcome(rig.id_of(900)).commit, 900);
  EXPECT_EQ(rig.disk.list("state").size(), 5)
      << "only the root, the journal, its spare, the mark and the pair's number are left";
}

TEST(StoreLedger, E58AVerdictOutlastsDamageToItsNumber) {
  for (const bool unreadable : {false, true}) {
    Rig rig(1);
    rig.churn(100);
    rig.settle();
    for (const std::string& name : rig.disk.list("state")) {
      if (!name.starts_with("state/receipts-")) continue;
      if (unreadable) rig.disk.make_unreadable(name, 0);
      if (!unreadable) rig.disk.contents(name)[20] ^= std::byte{1};
    }
    const Verdict verdict = rig.store->outcome(rig.id_of(1));
    EXPECT_EQ(verdict.outcome, Outcome::committed);
    EXPECT_EQ(verdict.commit, std::nullopt);
  }
}

// W16c.
TEST(StoreLedger, NoStepOfTheClockErasesACommitNumber) {
  Rig rig(1);
  for (const auto step : {26h, -26h, -26h, 26h, 1000h}) {
    rig.churn(50);
    rig.disk.step_clock(step);
    rig.churn(50);
    rig.restart();
  }
  for (CommitNumber commit = 1; commit <= 500; ++commit) {
    ASSERT_EQ(rig.store->outcome(rig.id_of(commit)).commit, commit);
  }
}

TEST(StoreLedger, ExtentsAndEpochsSurviveCheckpoints) {
  Rig rig(1);
  std::vector<Extent> extents = {{tree_file, system_pages}, {chunk_file, system_pages}};
  for (std::size_t round = 1; round < 40; ++round) {
    ASSERT_EQ(rig.store->recovered_extents(), extents);
    ASSERT_EQ(rig.store->epochs().size(), round);
    for (int i = 0; i < 4; ++i) {
      const auto index = static_cast<ExtentIndex>(rig.draw(extents.size() + 1));
      if (index == extents.size()) extents.push_back({FileId{index}});
      ++extents[index].pages;
      rig.settle();
      ASSERT_EQ(rig.store->admit({}), Admission::granted);
      rig.store->append_extent(index, extents[index]);
      rig.churn(1 + static_cast<int>(rig.draw(8)));
    }
    rig.restart();
  }
}

}  // namespace
}  // namespace strake::test

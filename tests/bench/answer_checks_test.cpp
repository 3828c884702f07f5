// Each test plants one fault that a store could have, and expects the check meant for it to fire.
#include <gmock/gmock.h>

#include "bench/check/engineer.hpp"
#include "bench/work/planner.hpp"
#include "toy_store.hpp"

namespace strake::bench {
namespace {

auto is_caught_as(const char* fault) {
  return testing::ThrowsMessage<WrongAnswer>(testing::HasSubstr(fault));
}

class AnswerChecks : public testing::Test {
 public:
  void execute(const Plan& plan, Ledger& known) {
    std::uint32_t attempts = 0;
    Engineer(std::make_unique<ToyConnection>(store), shape, known).execute(plan, attempts);
  }

  // Of runs 101 to 105, which are in block 1.
  void edit(Ledger& known) {
    execute({{101, 102, 103, 104, 105}, {{0}, {1}, {2}, {3}, {4}}, ++seed}, known);
  }
  // An edit that this machine's ledger knows nothing of.
  void edit_elsewhere() {
    Ledger other;
    edit(other);
  }

  auto view(const std::vector<RunNumber>& runs) {
    return [this, runs] { execute({runs}, ledger); };
  }

  auto tour(std::uint32_t first_block = 1, std::uint32_t blocks = 1) {
    return [=, this] {
      std::uint32_t attempts = 0;
      Engineer(std::make_unique<ToyConnection>(store), shape, ledger)
          .inspect({true, first_block, blocks, true, 0, Clock::time_point::max(), &objects},
                   attempts);
    };
  }

  Shape shape{smallest_model};
  ToyStore store{shape};
  const ToyStore::State original = store.state;
  Ledger ledger;
  Counter objects;
  std::uint64_t seed = 0;
};

TEST_F(AnswerChecks, ACorrectStorePassesThemAll) {
  const Workload workload{.engineers = 12, .seed = 7};
  const Territory territory(workload, shape);
  for (ClientNumber client = 0; client < workload.engineers; ++client) {
    Planner planner(territory, client);
    for (int round = 0; round < 20; ++round) {
      for (const Job job : {Job::view, Job::edit, Job::hot_edit, Job::quiet_write}) {
        execute(planner.plan(job, {}), ledger);
      }
    }
    execute(planner.plan(Job::large_save, {}), ledger);
  }
  tour(0, shape.blocks())();
  EXPECT_GE(objects.get(), shape.objects());
  EXPECT_EQ(ledger.edited_blocks(shape).size(), shape.blocks());
}

TEST_F(AnswerChecks, AnEditRewritesNinetyObjectsAndReplacesFive) {
  edit(ledger);
  int changed = 0;
  for (const auto& [number, run] : store.state) {
    changed += run.assembly == original.at(number).assembly ? 0 : 1;
    for (std::uint32_t slot = 0; slot < run_parts; ++slot) {
      changed += run.parts[slot] == original.at(number).parts[slot] ? 0 : 1;
    }
  }
  EXPECT_EQ(changed, 90 + 5);
}

TEST_F(AnswerChecks, AFlippedBit) {
  store.state[101].parts[3].back() ^= std::byte{1};
  EXPECT_THAT(view({101}), is_caught_as("checksum"));
  EXPECT_THAT(tour(), is_caught_as("checksum"));
}

TEST_F(AnswerChecks, TheWrongObject) {
  store.state[101].parts[3] = store.state[102].parts[3];
  EXPECT_THAT(view({101}), is_caught_as("foreign part"));
  store.state[103] = store.state[102];
  EXPECT_THAT(view({103}), is_caught_as("stands in"));
}

TEST_F(AnswerChecks, AStalePageOfPartsUnderANewAssembly) {
  edit_elsewhere();
  std::copy_n(original.at(101).parts.begin(), 2, store.state[101].parts.begin());
  EXPECT_THAT(view({101}), is_caught_as("add up"));
  EXPECT_THAT(tour(), is_caught_as("saw part of an edit"));
}

TEST_F(AnswerChecks, AStaleAssemblyOverNewParts) {
  edit_elsewhere();
  store.state[101].assembly = original.at(101).assembly;
  EXPECT_THAT(view({101}), is_caught_as("newer than its assembly"));
}

TEST_F(AnswerChecks, AnEditSeenInOneRunButNotAnother) {
  edit_elsewhere();
  store.state[102] = original.at(102);
  EXPECT_THAT(view({101, 102}), is_caught_as("lacks an edit"));
  EXPECT_THAT(tour(), is_caught_as("ballast"));
}

TEST_F(AnswerChecks, AnAcknowledgedEditThatIsWhollyLost) {
  edit(ledger);
  store.state = original;
  EXPECT_THAT(view({103}), is_caught_as("had been committed"));
  EXPECT_THAT(ledger.edited_blocks(shape), testing::ElementsAre(1));
  EXPECT_THAT(tour(), is_caught_as("had been committed"));
}

TEST_F(AnswerChecks, ALostHotEdit) {
  execute({{shape.top(0)}, {{0, Change::Extent::assembly}}}, ledger);
  store.state = original;
  EXPECT_THAT(view({shape.top(0)}), is_caught_as("had been committed"));
  EXPECT_THAT(tour(), is_caught_as("had been committed"));
}

TEST_F(AnswerChecks, ALostEditWhoseVersionWasMadeAgain) {
  edit(ledger);
  store.state = original;
  edit_elsewhere();
  EXPECT_THAT(tour(), is_caught_as("two edits made version 1"));
}

TEST_F(AnswerChecks, AViewOlderThanAnEarlierView) {
  edit_elsewhere();
  view({101})();
  store.state = original;
  EXPECT_THAT(view({101}), is_caught_as("had been committed"));
}

TEST_F(AnswerChecks, TwoConcurrentEditsThatBothCommit) {
  store.after_body = [&] {
    store.state = original;
    edit(ledger);
  };
  EXPECT_THAT([&] { edit(ledger); }, is_caught_as("two edits made version 1"));
}

TEST_F(AnswerChecks, AnEditThatIsRerunAfterItCommitted) {
  store.runs_of_each_body = 2;
  EXPECT_THAT([&] { edit(ledger); }, is_caught_as("run again"));
}

TEST_F(AnswerChecks, AnErasedPartThatStays) {
  edit(ledger);
  store.strays.push_back(original.at(101).parts[0]);
  EXPECT_THAT(tour(), is_caught_as("still there"));
}

TEST_F(AnswerChecks, AScanThatSkipsAnObject) {
  store.state[150].parts[0].clear();
  EXPECT_THAT(tour(), is_caught_as("missed"));
}

TEST_F(AnswerChecks, ACheckThatMovesOnToALaterState) {
  store.after_scan = [&] { edit_elsewhere(); };
  EXPECT_THAT(tour(1, 2), is_caught_as("had changed"));
}

}  // namespace
}  // namespace strake::bench

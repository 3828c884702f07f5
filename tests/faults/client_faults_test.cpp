#include <csignal>

#include <gmock/gmock.h>

#include "faults/site.hpp"

namespace strake::faults {
namespace {

using testing::EndsWith;
using testing::IsEmpty;

ObjectId create(Database& database, const std::string& name, std::string_view text) {
  return database.update([&](Transaction& transaction) {
    return transaction.create(transaction.create_file(name), bytes_of(text));
  });
}

std::string read(Database& database, ObjectId id) {
  return database.view([&](View& view) { return std::string(text_of(view.read(id))); });
}

// False if a claim is in the way.
bool overwrite(Database& database, ObjectId id) {
  try {
    database.update([&](Transaction& transaction) { transaction.write(id, bytes_of("new")); });
    return true;
  } catch (const Claimed&) {
    return false;
  }
}

// A process that has a claim on one object and an uncommitted write to another.
struct Holder {
  Holder(Site& site, Database& database, std::string fault)
      : name(std::move(fault)),
        claimed(create(database, name + " claimed", "old")),
        written(create(database, name + " written", "old")),
        relay(site.server().port().number()),
        process(client_command(relay.divert(site.server().url()),
                               {"hold", std::to_string(static_cast<std::uint64_t>(claimed)),
                                std::to_string(static_cast<std::uint64_t>(written))})) {
    EXPECT_TRUE(test::eventually([&] { return process.out().ends_with('\n'); })) << process.err();
    id = TransactionId::parse(process.out().substr(0, process.out().size() - 1));
    EXPECT_FALSE(overwrite(database, claimed)) << name;
  }

  std::string name;
  ObjectId claimed;
  ObjectId written;
  Relay relay;
  test::Process process;
  TransactionId id;
};

// H8. The ten seconds are the promise's own, and count from when the last fault has taken hold.
TEST(ALostClient, HoldsNothingAfterTenSecondsAndCannotCommitOnItsReturn) {
  Site site(2);
  Database database = site.connect();
  Holder healthy(site, database, "healthy");
  std::deque<Holder> lost;
  const auto holder = [&](const char* fault) -> Holder& {
    return lost.emplace_back(site, database, fault);
  };
  holder("killed").process.signal(SIGKILL);
  holder("powered off").relay.cut(Cut::both_ways);
  lost.back().process.signal(SIGKILL);
  holder("frozen").process.freeze();
  holder("unheard").relay.cut(Cut::to_server);
  holder("deaf").relay.cut(Cut::to_client);
  holder("cut off").relay.cut(Cut::both_ways);

  std::this_thread::sleep_for(10s);
  for (const Holder& one : lost) EXPECT_TRUE(overwrite(database, one.claimed)) << one.name;
  EXPECT_FALSE(overwrite(database, healthy.claimed));

  for (Holder& one : lost) {
    SCOPED_TRACE(one.name);
    if (one.process.running()) {
      one.process.signal(SIGTERM);
      one.process.signal(SIGCONT);
      one.relay.cut(Cut::none);
      EXPECT_EQ(one.process.wait(), 0) << one.process.err();
      EXPECT_THAT(one.process.out(),
                  EndsWith("cached old, found new, claim lost, commit refused\n"));
    }
    EXPECT_EQ(read(database, one.written), "old");
    EXPECT_TRUE(overwrite(database, one.written));
    EXPECT_EQ(database.outcome(one.id).outcome, Outcome::aborted);
  }
  healthy.process.signal(SIGTERM);
  EXPECT_EQ(healthy.process.wait(), 0) << healthy.process.err();
  EXPECT_THAT(healthy.process.out(), EndsWith("found old, claim held, commit committed\n"));
  EXPECT_THAT(site.finish().breaches, IsEmpty());
}

// H9. Appends a mark to an object through a relay, which is cut just before the commit.
class AnInterruptedCommit : public testing::Test {
 protected:
  void TearDown() override { EXPECT_THAT(site.finish().breaches, IsEmpty()); }

  // Returns the id of the commit that meets the cut.
  TransactionId append_across(Cut cut) {
    appending = std::async(std::launch::async, [this, cut] {
      bool first = true;
      distant.update([&](Transaction& transaction) {
        transaction.write(marks, bytes_of(std::string(text_of(transaction.read(marks))) + "x"));
        if (!std::exchange(first, false)) return;
        relay.cut(cut);
        offered.set_value(transaction.id());
      });
    });
    return offered.get_future().get();
  }

  void expect_one_mark_and(TransactionId id, Outcome outcome) {
    relay.cut(Cut::none);
    appending.get();
    EXPECT_EQ(read(distant, marks), "x");
    EXPECT_EQ(database.outcome(id).outcome, outcome);
    site.server().restart();
    EXPECT_EQ(read(database, marks), "x");
    EXPECT_EQ(distant.outcome(id).outcome, outcome);
  }

  Site site{2};
  Relay relay{site.server().port().number()};
  Database database = site.connect();
  Database distant = Database::connect(relay.divert(site.server().url()));
  ObjectId marks = create(database, "marks", "");
  std::promise<TransactionId> offered;
  std::future<void> appending;
};

TEST_F(AnInterruptedCommit, WhoseAcknowledgementIsLostTakesEffectOnce) {
  const TransactionId id = append_across(Cut::to_client);
  EXPECT_TRUE(test::eventually([&] { return read(database, marks) == "x"; }));
  relay.sever();
  expect_one_mark_and(id, Outcome::committed);
}

TEST_F(AnInterruptedCommit, WhoseAcknowledgementIsLostInACrashTakesEffectOnce) {
  const TransactionId id = append_across(Cut::to_client);
  EXPECT_TRUE(test::eventually([&] { return read(database, marks) == "x"; }));
  site.server().restart();
  relay.sever();
  expect_one_mark_and(id, Outcome::committed);
}

TEST_F(AnInterruptedCommit, ThatArrivesAfterAbortedWasAnsweredIsRerun) {
  const TransactionId id = append_across(Cut::to_server);
  EXPECT_EQ(database.outcome(id).outcome, Outcome::aborted);
  expect_one_mark_and(id, Outcome::aborted);
}

}  // namespace
}  // namespace strake::faults

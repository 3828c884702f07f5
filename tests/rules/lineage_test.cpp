// A single server and its clients judge each other's generations: docs/internals/copies.md.
#include "core/sessions/history_signer.hpp"
#include "core/sessions/proofs.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

class Generations : public Stage {
 protected:
  // Serves the disk as it was at first. A restore begins a new history.
  void serve(const Lineage& lineage, std::optional<std::uint64_t> history = std::nullopt) {
    server.stop(Crash::kill);
    server.replace_disk(first_disk_->clone());
    if (history) Store::adopt(server.disk(), history);
    server.options.core.lineage = lineage;
    start_server();
    pass(5s);
  }
  // What the running server makes of a client that brings `lineage` from another history.
  std::optional<Currency> verdict_on(protocol::SignedLineage lineage) {
    return core::HistorySigner(settings, server.store())
        .judge({.witness = {{.history = 99, .commit = 1000}}, .lineage = std::move(lineage)}, 1);
  }

  // The later ones have the lower numbers.
  const Lineage original;
  const Lineage restored = original.successor(9);
  const Lineage restored_again = restored.successor(5);
  const Lineage sibling = original.successor(1000);

 private:
  const std::unique_ptr<SimDisk> first_disk_ = server.disk().clone();
};

TEST_F(Generations, AClientFollowsEachOneThatListsItsOwn) {
  a.write({p}, "1");
  b.isolate();
  serve(restored, 7);
  EXPECT_EQ(a.read(p), "0");
  serve(restored_again, 8);
  b.rejoin();
  EXPECT_EQ(a.read(p), "0");
  EXPECT_EQ(b.read(p), "0") << "it has missed one";
  EXPECT_TRUE(server.exits.empty());
}

TEST_F(Generations, AClientOfARestoreStopsTheFolderThatItReplaced) {
  serve(restored, 7);
  a.write({p}, "1");
  serve(original);
  ASSERT_THAT(server.exits, testing::SizeIs(1));
  EXPECT_EQ(server.exits[0].first, ServerProcess::Exit::halted);
  EXPECT_THAT(server.exits[0].second, HasSubstr("generation 8000000000000009"));
  EXPECT_THROW(a.read(p), Unavailable);
}

TEST_F(Generations, SoDoesOneOfALaterHomeOfTheSameHistory) {
  serve(restored);
  serve(original);
  EXPECT_FALSE(server.running());
}

TEST_F(Generations, NoListExcusesACommitThatIsMissingFromTheSameHistory) {
  a.write({p}, "1");
  serve(restored);
  ASSERT_THAT(server.exits, testing::SizeIs(1));
  EXPECT_THAT(server.exits[0].second, HasSubstr("old disk"));
}

TEST_F(Generations, AnUnrelatedOneIsPassedOverUntilItNamesTheClients) {
  serve(restored, 7);
  serve(sibling, 8);
  EXPECT_THAT([&] { a.read(p); },
              ThrowsMessage<Unavailable>(AllOf(HasSubstr("serves generation 80000000000003e8"),
                                               HasSubstr("--replaces 8000000000000009"))));
  EXPECT_EQ(truth(p), "0") << "a client that knows of neither is served";

  Lineage adopted = sibling.successor(3);
  adopted.add_replaced({.generation = restored.generation});
  serve(adopted, 8);
  EXPECT_EQ(a.read(p), "0");
  EXPECT_TRUE(server.exits.empty());
}

TEST_F(Generations, OnlyAListThatTheDatabasesKeyHasSignedCounts) {
  const protocol::SignedLineage real = core::sign_lineage(restored, false, settings.tls_key);
  EXPECT_EQ(verdict_on(real), Currency::replaced);
  EXPECT_EQ(verdict_on({restored}), std::nullopt);
  EXPECT_EQ(verdict_on(core::sign_lineage(restored, false, std::string(64, '6'))), std::nullopt);

  serve(sibling, 8);
  EXPECT_EQ(verdict_on(real), Currency::unrelated);
  const std::array<std::function<void(protocol::SignedLineage&)>, 3> changes{
      [&](auto& it) { it.lineage.add_replaced(sibling); },
      [&](auto& it) { it.lineage.replaced_below = sibling.generation + 1; },
      [](auto& it) { it.from_serving_quorum = true; }};
  for (const auto& change : changes) {
    protocol::SignedLineage changed = real;
    change(changed);
    EXPECT_EQ(verdict_on(changed), std::nullopt);
  }
}

TEST_F(Generations, AServingQuorumOutranksARestoreThatListsIt) {
  serve(restored, 7);
  EXPECT_EQ(verdict_on(core::sign_lineage(original, false, settings.tls_key)), Currency::current);
  EXPECT_EQ(verdict_on(core::sign_lineage(original, true, settings.tls_key)), Currency::replaced);
}

}  // namespace
}  // namespace strake::sim

// A revocation follows every commit of its account, and is told to nobody until it is durable.
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class Revocation : public Stage {
 protected:
  Revocation() : Stage({.store = {}}) {}

  // That of the clients whose names begin with "editor".
  void revoke() {
    server.change_accounts({.revision = 1, .change = AccountRevoked{"yard"}},
                           [this](Admission admission) { outcome = admission; });
    pass(moment);
  }
  [[nodiscard]] bool is_confirmed() {
    return scheduler.wait_until([&] { return outcome == Admission::granted; }, 10s);
  }

  std::optional<Admission> outcome;
};

TEST_F(Revocation, FollowsACommitThatIsPartlyInTheLog) {
  Actor editor(world, "editor");
  Transaction txn = editor.db.begin();
  const FileId made = txn.create_file("large");
  for (std::size_t bytes = 0; bytes < 4 * limits::redo_part; bytes += limits::stored_object) {
    txn.create(made, bytes_of(std::string(limits::stored_object, 'x')));
  }
  const CommitNumber before = server.store().newest().commit();
  stall_disk();
  auto commit = editor.start_commit(txn);
  pass(500ms);  // Its first part is being forced.
  revoke();
  resume_disk();
  ASSERT_TRUE(is_confirmed());
  pass(1s);
  ASSERT_EQ(server.store().newest().commit(), before + 1);
  EXPECT_EQ(server.store().accounts().value().after, before + 1);
}

TEST_F(Revocation, StopsCommitsAtOnceButIsToldOnlyOnceDurable) {
  RawClient editor(world, "editor");
  const CommitNumber before = server.store().newest().commit();
  stall_disk();
  revoke();
  RedoBuilder redo;
  redo.put(p, Kind::plain, bytes_of("late"));
  editor.send(protocol::Commit{1, 1, redo.finish()}, {.begun = {{1}}});
  pass(500ms);
  EXPECT_EQ(outcome, std::nullopt);
  EXPECT_FALSE(editor.closed());
  resume_disk();
  ASSERT_TRUE(is_confirmed());
  pass(1s);
  EXPECT_TRUE(editor.closed());
  EXPECT_EQ(server.store().newest().commit(), before);
  a.write({p}, "1");
  EXPECT_EQ(truth(p), "1");
}

}  // namespace
}  // namespace strake::sim

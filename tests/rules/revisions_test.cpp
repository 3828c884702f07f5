// What the server makes of commits that create and drop revisions.
#include "base/codec.hpp"
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class RevisionRules : public Stage {
 protected:
  std::string text_in(const Revision& revision) {
    return b.db.view([&](View& view) { return get(view, p); }, revision);
  }
};

TEST_F(RevisionRules, OnlyALoneRecordOfTheSendersOwnAccountIsTaken) {
  RawClient raw(world, "raw", "ana");
  protocol::Key key = 0;
  const ObjectId id = object_id(revisions_page, 5000);
  const Buffer sound = encode(RevisionRecord{"B", "ana"});
  const auto taken = [&](const std::function<void(RedoBuilder&)>& write) {
    RedoBuilder redo;
    write(redo);
    ++key;
    const auto reply = raw.ask(protocol::Commit{key, key, redo.finish()}, {.begun = {{key}}});
    return std::holds_alternative<protocol::Committed>(reply);
  };
  const auto putting = [&](const Buffer& record, Kind kind = Kind::internal) {
    return taken([&](RedoBuilder& redo) { redo.put(id, kind, record.bytes()); });
  };

  EXPECT_FALSE(putting(encode(RevisionRecord{"B", "bob"})));
  EXPECT_FALSE(putting(encode(RevisionRecord{"", "ana"})));
  EXPECT_FALSE(putting(encode(RevisionRecord{std::string(201, 'B'), "ana"})));
  EXPECT_FALSE(putting(Buffer::copy(bytes_of("no record"))));
  EXPECT_FALSE(putting(sound, Kind::plain));
  for (const ObjectId second : {object_id(revisions_page, 5001), p}) {
    EXPECT_FALSE(taken([&](RedoBuilder& redo) {
      redo.put(id, Kind::internal, sound.bytes());
      redo.erase(second);
    }));
  }
  EXPECT_TRUE(a.db.revisions().empty());

  EXPECT_TRUE(putting(sound));
  EXPECT_FALSE(putting(encode(RevisionRecord{"C", "ana"}))) << "that would replace it";
  EXPECT_FALSE(taken([&](RedoBuilder& redo) { redo.patch(id, 4, bytes_of("C")); }));
  EXPECT_EQ(a.db.revisions().at(0).name, "B");
}

TEST_F(RevisionRules, TwoThatWaitForOneForceCannotShareAName) {
  stall_disk();
  auto first = a.start([&] { return a.db.create_revision("B"); });
  auto second = b.start([&] { return b.db.create_revision("B"); });
  EXPECT_TRUE(c.db.revisions().empty()) << "it is not durable yet";
  resume_disk();
  EXPECT_EQ(first.get().id, c.db.revision("B").id);
  EXPECT_THROW(second.get(), AlreadyExists);
}

TEST_F(RevisionRules, OneWhoseAcknowledgementIsLostIsCreatedOnce) {
  stall_disk();
  auto creating = a.start([&] { return a.db.create_revision("B"); });
  a.hold(to_client);
  resume_disk();
  pass(moment);
  restart_server();
  b.write({p}, "later");
  a.rejoin();
  const Revision made = creating.get();
  EXPECT_EQ(made.commit, b.db.revision("B").commit);
  EXPECT_EQ(text_in(made), "0");
}

TEST_F(RevisionRules, ThereAreAThousandAtMost) {
  for (std::size_t i = 0; i < limits::revisions; ++i) {
    if (i % 100 == 0) a.write({p}, std::to_string(i));
    a.db.create_revision(std::to_string(i));
  }
  restart_server();
  EXPECT_THROW(a.db.create_revision("one more"), LimitExceeded);
  EXPECT_EQ(text_in({"450"}), "400");
  a.db.drop_revision("0");
  a.db.create_revision("one more");
}

}  // namespace
}  // namespace strake::sim

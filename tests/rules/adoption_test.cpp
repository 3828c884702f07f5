// create_at under an id that a connection has yet to use, or has used without committing.
#include "engine/writing/work.hpp"
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class S7 : public PatientStage {
 protected:
  using PatientStage::PatientStage;
  static ObjectId after(ObjectId id) { return ObjectId{static_cast<std::uint64_t>(id) + 1}; }
  ObjectId create(Actor& actor) {
    return actor.db.update([&](Transaction& tx) { return tx.create(file, bytes_of("created")); });
  }
  static void adopt(Actor& actor, ObjectId id) {
    actor.db.update([&](Transaction& tx) { tx.create_at(id, bytes_of("adopted")); });
  }
};

TEST_F(S7, ACreateAvoidsAnIdThatWasAdoptedFromItsPage) {
  for (Actor* adopter : {&a, &b}) {
    const ObjectId guess = after(create(a));
    adopt(*adopter, guess);
    EXPECT_NE(create(a), guess);
    EXPECT_EQ(truth(guess), "adopted");
  }
}

TEST_F(S7, ACreateAvoidsAnIdThatWasAdoptedFromItsBlock) {
  const auto near = [&](Transaction& tx) { return tx.create_near(p, bytes_of("created")); };
  const ObjectId guess = after(a.db.update(near));
  adopt(b, guess);
  EXPECT_NE(a.db.update(near), guess);
  EXPECT_EQ(truth(guess), "adopted");
}

TEST_F(S7, ACreateAvoidsAnIdThatItsOwnTransactionAdopted) {
  Transaction tx = a.db.begin();
  const ObjectId guess = after(tx.create(file, {}));
  tx.create_at(guess, bytes_of("adopted"));
  EXPECT_NE(tx.create(file, {}), guess);
  const ObjectId near = after(tx.create_near(p, {}));
  tx.create_at(near, bytes_of("adopted"));
  EXPECT_NE(tx.create_near(p, {}), near);
  tx.commit();
  EXPECT_EQ(truth(guess) + truth(near), "adoptedadopted");
}

TEST_F(S7, AnUncommittedCreateLosesWhetherOrNotItsClientHasHeard) {
  for (const bool heard : {false, true}) {
    Transaction tx = a.db.begin();
    const ObjectId id = tx.create(file, bytes_of("created"));
    adopt(b, id);
    if (heard) a.exchange();
    EXPECT_TRUE(a.start_commit(tx).conflicts());
    EXPECT_EQ(truth(id), "adopted");
  }
}

TEST_F(S7, ACreateThatIsWaitingToCommitLoses) {
  Transaction blocker = c.db.begin();
  std::ignore = blocker.read_for_update(p);
  Transaction tx = a.db.begin();
  const ObjectId id = tx.create(file, bytes_of("created"));
  set(tx, p, "1");
  auto commit = a.start_commit(tx);
  adopt(b, id);
  blocker.abort();
  EXPECT_TRUE(commit.conflicts());
  EXPECT_EQ(truth(id), "adopted");
}

TEST_F(S7, ARevivalDisturbsNeitherTheCreatorNorItself) {
  const ObjectId id = create(a);
  b.db.update([&](Transaction& tx) { tx.erase(id); });
  adopt(b, id);
  Transaction tx = a.db.begin();
  set(tx, id, "1");
  const Savepoint before = tx.savepoint();
  const ObjectId undone = tx.create(file, {});
  tx.roll_back(before);
  tx.create_at(undone, bytes_of("2"));
  a.exchange();
  tx.commit();
  EXPECT_EQ(truth(id) + truth(undone), "12");
}

TEST_F(S7, E7ACreateThatIsUndoneAndRedoneStillLoses) {
  const ObjectId guess = after(create(a));
  adopt(b, guess);
  const ObjectId id = a.db.update([&](Transaction& tx) {
    const ObjectId created = tx.create(file, bytes_of("created"));
    tx.erase(created);
    tx.create_at(created, bytes_of("redone"));
    return created;
  });
  EXPECT_NE(id, guess);
  EXPECT_EQ(truth(guess) + truth(id), "adoptedredone");
}

TEST_F(S7, E60AnAdoptionThatWasAbortedIsInNobodysWay) {
  const ObjectId id = a.db.update([&](Transaction& tx) { return tx.reserve(file, 10); });
  Transaction undone = a.db.begin();
  undone.create_at(id, bytes_of("undone"));
  pass(120ms);
  undone.abort();
  Transaction again = a.db.begin();
  again.create_at(id, bytes_of("kept"));
  EXPECT_NO_THROW(again.commit());
  EXPECT_EQ(truth(id), "kept");
}

TEST_F(S7, AReservedIdThatWasFoundFreeStaysLockedAfterARollBack) {
  for (const bool before : {true, false}) {
    const ObjectId id = a.db.update([&](Transaction& tx) { return tx.reserve(file, 10); });
    Transaction tx = a.db.begin();
    set(tx, tx.create(file, {}), "it was free");
    if (before) adopt(b, id);
    const Savepoint point = tx.savepoint();
    tx.create_at(id, {});
    tx.roll_back(point);
    if (!before) adopt(b, id);
    EXPECT_THROW(tx.commit(), Conflict);
  }
}

TEST_F(S7, AReservedIdThatWasFoundFreeIsNotThenFoundInUse) {
  const ObjectId id = a.db.update([&](Transaction& tx) { return tx.reserve(file, 10); });
  Transaction tx = a.db.begin();
  const Savepoint point = tx.savepoint();
  tx.create_at(id, {});
  tx.roll_back(point);
  adopt(b, id);
  EXPECT_THROW(std::ignore = tx.find(id), Conflict);
}

TEST_F(S7, AReservedIdMayBeTriedAndThenCreatedOrLeft) {
  for (const bool again : {true, false}) {
    Transaction tx = a.db.begin();
    const ObjectId id = tx.reserve(file, 10);
    const Savepoint point = tx.savepoint();
    tx.create_at(id, {});
    tx.roll_back(point);
    if (again) tx.create_at(id, {});
    a.exchange();
    tx.commit();
    EXPECT_EQ(b.db.view([&](View& view) { return view.find(id).has_value(); }), again);
  }
}

TEST_F(S7, AnAdoptionOnThePageOfCheckOutsLeavesACheckOutAlone) {
  RawClient raw(world, "editor");
  raw.ask(protocol::TakeSerials{extent_of(check_out_page)});
  raw.ask(protocol::Ping{},
          {.begun = {{.key = 1}},
           .progress = {{.key = 1, .adopted = {{check_out_page, ObjectSet(0)}}}}});
  const protocol::CheckOutTerms terms{.change =
                                          protocol::TakeCheckOut{.number = 7, .objects = {{p, 1}}}};
  EXPECT_EQ(cause_of(raw.ask(protocol::Commit{2, 1, {}, terms}, {.begun = {{.key = 2}}})),
            std::nullopt);
}

class S7AtFullSize : public S7 {
 protected:
  S7AtFullSize() : S7({.store = {}}) {}
};

// A transaction that has committed returns its open page only as it is destroyed.
TEST_F(S7AtFullSize, W10APageDoesNotOutlastTheAdoptionsOnIt) {
  client::Client client(std::make_unique<Link>(scheduler, world.add_workstation("importer")),
                        {.cache_bytes = limits::mib, .timeout = 60s});
  const auto add = [](client::Work& work, ObjectId id) {
    work.put(id, Kind::plain, bytes_of("created"));
    return id;
  };
  const FileId imports = a.db.update([](Transaction& tx) { return tx.create_file("imports"); });
  std::optional<client::Work> ending(std::in_place, client, client::Inheritance{});
  const ObjectId guess = after(add(*ending, ending->place(file, 8)));
  {
    client::Work import(client, {});
    for (int i = 0; i < 17'000; ++i) import.adopt(import.place(imports, limits::page));
    import.commit();
  }
  adopt(b, guess);
  ending->commit();

  client::Work next(client, {});
  ending.reset();
  add(next, next.place(file, 8));
  next.commit();
  EXPECT_EQ(truth(guess), "adopted");
}

TEST_F(S7, AnIdThatIsGrantedOnlyLaterIsRefused) {
  const ObjectId future = object_id(page_of(create(a)) + 1, 0);
  Transaction tx = b.db.begin();
  tx.create_at(future, bytes_of("adopted"));
  b.exchange();
  ASSERT_EQ(create(c), future);
  EXPECT_THROW(tx.commit(), Misuse);
}

}  // namespace
}  // namespace strake::sim

#include "support/database_test.hpp"

namespace strake::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum Difference::Kind;

class Revisions : public DatabaseTest {
 public:
  static std::vector<Difference> listed(Scan<Difference> scan) {
    std::vector<Difference> all;
    for (const Difference& difference : scan) all.push_back(difference);
    return all;
  }
  static std::string text_in(Database& in, const Revision& revision, ObjectId id) {
    return in.view([&](View& view) { return text(view, id); }, revision);
  }
  std::vector<std::string> names() {
    std::vector<std::string> all;
    for (const Revision& revision : other.revisions()) all.push_back(revision.name);
    return all;
  }
  std::vector<ObjectId> create_many(int count, std::size_t size) {
    return db.update([&](Transaction& tx) {
      std::vector<ObjectId> ids(count);
      for (ObjectId& id : ids) id = tx.create(file, bytes_of(std::string(size, 'o')));
      return ids;
    });
  }
};

TEST_F(Revisions, KeepTheWholeModelAcrossRestarts) {
  const std::string mesh(300'000, 'm');
  const ObjectId part = create("12 mm");
  const ObjectId large = create(mesh);
  db.update([&](Transaction& tx) {
    tx.bind("frame", part);
    const IndexId made = tx.create_index("numbers");
    tx.bind(made, "P-1", part);
  });
  const Revision b = db.create_revision("B");
  const ObjectId later = create("later");
  db.update([&](Transaction& tx) {
    tx.write(part, bytes_of("14 mm"));
    tx.patch(large, 100'000, bytes_of("hole"));
    tx.rebind("frame", later);
    tx.drop_index("numbers");
    std::ignore = tx.create_file("new");
  });
  db.update([&](Transaction& tx) { tx.drop_file("parts"); });

  const auto check = [&](View& view) {
    EXPECT_EQ(text(view, part), "12 mm");
    EXPECT_TRUE(text(view, large) == mesh);
    EXPECT_FALSE(view.find(later));
    EXPECT_EQ(view.lookup("frame"), part);
    EXPECT_EQ(view.lookup(view.index("numbers").value(), "P-1"), part);
    EXPECT_FALSE(view.file("new"));
    std::vector<ObjectId> scanned;
    for (const auto& [id, bytes] : view.scan(view.file("parts").value())) scanned.push_back(id);
    EXPECT_THAT(scanned, testing::UnorderedElementsAre(part, large));
  };
  db.view(check, b);
  server.restart();
  other.view(check, other.revision("B"));
  View view = connect().begin_view(Revision{"B"});
  check(view);
}

TEST_F(Revisions, AreDescribedOldestFirst) {
  const auto parts = create_many(2000, 200);
  const auto before = std::chrono::system_clock::now() - std::chrono::hours(1);
  const Revision made = db.create_revision("Z");
  db.create_revision("A");
  const Revision found = other.revision("Z");
  EXPECT_THAT(names(), ElementsAre("Z", "A"));
  EXPECT_EQ(std::tie(found.id, found.commit, found.created, found.account),
            std::tie(made.id, made.commit, made.created, made.account));
  EXPECT_EQ(found.account, "admin");
  EXPECT_GT(found.created, before);
  EXPECT_EQ(found.bytes, 0);

  set(db, parts[0], "changed");
  EXPECT_THAT(db.revision("Z").bytes, testing::AllOf(testing::Gt(4000), testing::Lt(16'000)));
  EXPECT_EQ(db.revision("Z").own_bytes, 0);
  db.drop_revision("A");
  EXPECT_EQ(db.revision("Z").own_bytes, db.revision("Z").bytes);
}

TEST_F(Revisions, AndThePresentNeverMixInOneCache) {
  const auto parts = create_many(200, 100);
  const std::string old(100, 'o');
  const Revision revision = db.create_revision("old");
  const auto scanned = [&](View& view) {
    std::string all;
    for (const auto& [id, bytes] : view.scan(file)) all += text_of(bytes).front();
    return all;
  };
  std::string present(parts.size(), 'o');
  for (std::size_t round = 0; round < 20; ++round) {
    const ObjectId part = parts[round * 7];
    EXPECT_EQ(text(db, part), old);
    set(round % 2 == 0 ? db : other, part, "new");
    present[round * 7] = 'n';
    if (round % 3 == 0) text(db, part);
    EXPECT_EQ(text_in(db, revision, part), old);
    EXPECT_EQ(text(db, part), "new");
    EXPECT_EQ(db.view(scanned, revision), std::string(parts.size(), 'o'));
    EXPECT_EQ(db.view(scanned), present);
    EXPECT_EQ(text_in(db, revision, part), old);
  }
}

TEST_F(Revisions, AScanOfOneLeavesTheCacheAsItWas) {
  const auto parts = create_many(5000, 200);
  const Revision revision = db.create_revision("old");
  db.update([&](Transaction& tx) {
    for (const ObjectId part : parts) tx.write(part, bytes_of("new"));
  });
  const std::size_t cached = other.counters().cached_bytes;
  const auto count = [&](View& view) { return std::ranges::distance(view.scan(file)); };
  EXPECT_EQ(other.view(count, revision), 5000);
  EXPECT_LT(other.counters().cached_bytes, cached + 10'000);
}

TEST_F(Revisions, ChangesListTheObjectsThatDiffer) {
  const auto parts = create_many(6, 10);
  const ObjectId large = create(std::string(200'000, 'm'));
  const Revision a = db.create_revision("A");
  set(db, parts[1], "changed");
  set(db, parts[2], "and back");
  db.create_revision("between");
  set(db, parts[2], std::string(10, 'o'));
  const FileId second = db.update([&](Transaction& tx) {
    tx.erase(parts[3]);
    tx.patch(large, 150'000, bytes_of("hole"));
    tx.bind("a name is no object", parts[4]);
    return tx.create_file("second");
  });
  const ObjectId passing = create("passing");
  const ObjectId added = db.update([&](Transaction& tx) {
    tx.erase(passing);
    return tx.create(second, bytes_of("added"));
  });
  const Revision b = db.create_revision("B");
  set(db, parts[5], "afterwards");

  const auto expect_changes = [&] {
    EXPECT_THAT(listed(other.changes(a, b)),
                ElementsAre(Difference{parts[1], file, changed}, Difference{parts[3], file, erased},
                            Difference{large, file, changed}, Difference{added, second, created}));
    EXPECT_THAT(
        listed(other.changes("B", "A")),
        ElementsAre(Difference{parts[1], file, changed}, Difference{parts[3], file, created},
                    Difference{large, file, changed}, Difference{added, second, erased}));
    EXPECT_THAT(listed(other.changes(a, a)), IsEmpty());
  };
  expect_changes();
  db.drop_revision("between");
  expect_changes();
  server.restart();
  expect_changes();
}

TEST_F(Revisions, ChangesStreamAndGoOnAfterARestart) {
  const Revision empty = db.create_revision("empty");
  std::vector<ObjectId> parts = create_many(100'000, 1);
  std::ranges::sort(parts);
  const Revision full = db.create_revision("full");

  std::vector<ObjectId> seen;
  for (const Difference& difference : db.changes(empty, full)) {
    if (seen.empty()) server.restart();
    seen.push_back(difference.object);
  }
  EXPECT_TRUE(seen == parts);

  Scan<Difference> scan = db.changes("empty", "full");
  db.drop_revision("full");
  db.create_revision("full");
  EXPECT_THROW(listed(std::move(scan)), NotFound) << "that is another revision";
}

TEST_F(Revisions, ADroppedOneIsGoneButItsOpenViewsCarryOn) {
  const ObjectId part = create("first");
  const Revision first = db.create_revision("B");
  set(db, part, "second");
  View open = connect().begin_view(first);
  other.drop_revision(first);
  db.create_revision("B");

  EXPECT_EQ(text(open, part), "first");
  EXPECT_EQ(text_in(db, {"B"}, part), "second");
  EXPECT_THAT(thrown<NotFound>([&] { text_in(db, first, part); }).what(), HasSubstr("dropped"));
  EXPECT_THROW(db.drop_revision(first), NotFound);
  EXPECT_THROW(db.drop_revision("C"), NotFound);
  EXPECT_THROW(std::ignore = db.changes("B", "C"), NotFound);
  server.restart();
  EXPECT_THAT(names(), ElementsAre("B"));
}

TEST_F(Revisions, OnlyOneOfManyGetsAName) {
  std::atomic<int> winners = 0;
  in_parallel(8, [&](int i) {
    Database own = connect();
    own.create_revision("own " + std::to_string(i));
    try {
      own.create_revision("contested");
      ++winners;
    } catch (const AlreadyExists&) {
      return;
    }
  });
  EXPECT_EQ(winners, 1);
  EXPECT_EQ(names().size(), 9);
}

TEST_F(Revisions, FollowRoles) {
  Database ana = Database::connect(server.add_user("ana", "read-write"));
  Database bob = Database::connect(server.add_user("bob", "read-write"));
  Database guest = Database::connect(server.add_user("guest", "read-only"));
  const ObjectId part = create("steel");
  EXPECT_EQ(ana.create_revision("one").account, "ana");
  ana.create_revision("two");

  EXPECT_THROW(guest.create_revision("three"), Denied);
  EXPECT_THROW(guest.drop_revision("one"), Denied);
  EXPECT_THAT(thrown<Denied>([&] { bob.drop_revision("one"); }).what(), HasSubstr("ana"));
  EXPECT_EQ(text_in(guest, guest.revision("one"), part), "steel");
  EXPECT_THAT(listed(guest.changes("one", "two")), IsEmpty());
  ana.drop_revision("one");
  db.drop_revision("two");
  EXPECT_THAT(names(), IsEmpty());
}

TEST_F(Revisions, NamesAreAnyBytesWithinALimit) {
  const std::string odd("\x1b[2J\n\xff\0{}", 9);
  db.create_revision(odd);
  db.create_revision(std::string(200, 'x'));
  EXPECT_THAT(thrown<AlreadyExists>([&] { db.create_revision(odd); }).what(),
              testing::Not(HasSubstr("\x1b")));
  EXPECT_THROW(db.create_revision(std::string(201, 'x')), LimitExceeded);
  EXPECT_THROW(std::ignore = db.begin_view(Revision{std::string(1 << 24, 'x')}), LimitExceeded);
  EXPECT_THROW(db.create_revision(""), Misuse);
  EXPECT_THAT(names(), ElementsAre(odd, std::string(200, 'x')));
}

}  // namespace
}  // namespace strake::test

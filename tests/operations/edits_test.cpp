#include "operations/fixture.hpp"

namespace strake::test {
namespace {

// Adds and appends, which come out wrong if they are applied twice or out of order.
class ArchivedEdits : public Operations {
 public:
  ArchivedEdits() : Operations(/*archiving=*/true) {}

  void edit_ten_times() {
    for (int i = 0; i < 10; ++i) {
      db.update([&](Transaction& tx) {
        tx.add(total, 0, 1);
        const ObjectId drawing = tx.lookup("drawing").value();
        tx.patch(drawing, tx.size(drawing), bytes_of(noise(3000)));
      });
    }
  }

  ObjectId total =
      db.update([&](Transaction& tx) { return tx.create(file, bytes_of("A counts")); });
};

TEST_F(ArchivedEdits, AreAppliedOnceByARestore) {
  edit_ten_times();
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  edit_ten_times();
  server.restart();
  edit_ten_times();
  const Contents before = contents_of(db);
  replace_database({"restore", "--archive", archive, backup});
  EXPECT_EQ(text(db, total), std::string(1, 'A' + 30) + " counts");
  EXPECT_TRUE(contents_of(db) == before);
}

}  // namespace
}  // namespace strake::test

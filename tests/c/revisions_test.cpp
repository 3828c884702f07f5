#include "c/fixture.hpp"

namespace strake::test {
namespace {

using CRevisions = CTest;

TEST_F(CRevisions, AreMadeListedViewedAndDropped) {
  strake_revision issued{strake_text("B")};
  EXPECT_OK(strake_create_revision(c_db, issued.name, &issued.id));
  EXPECT_FAILS(strake_create_revision(c_db, issued.name, nullptr), STRAKE_ALREADY_EXISTS, "B");
  EXPECT_FAILS(strake_create_expiring_revision(c_db, issued.name, 60'000, nullptr),
               STRAKE_ALREADY_EXISTS, "B");
  EXPECT_FAILS(strake_create_expiring_revision(c_db, issued.name, 0, nullptr), STRAKE_MISUSE,
               "expire");
  set(db, ObjectId{bolt}, "longer bolt");
  strake_view_options options{.size = sizeof options, .revision = &issued};
  EXPECT_EQ(read(begin_view(&options), bolt), "bolt");
  options.token = "token";
  EXPECT_FAILS(view([](strake_txn*) { return STRAKE_OK; }, &options), STRAKE_MISUSE, "not both");

  strake_revision_list* list = nullptr;
  const strake_revision_info* info = nullptr;
  EXPECT_OK(strake_revisions(c_db, &list));
  EXPECT_OK(strake_revisions_next(keep(list), &info));
  ASSERT_NE(info, nullptr);
  EXPECT_EQ(info->revision.id, issued.id);
  EXPECT_STREQ(info->account, "admin");
  EXPECT_FAILS(strake_drop_revision(c_db, nullptr), STRAKE_MISUSE, "the revision");
  EXPECT_OK(strake_drop_revision(c_db, &info->revision));
  EXPECT_FAILS(strake_drop_revision(c_db, &issued), STRAKE_NOT_FOUND, "dropped");
  EXPECT_OK(strake_revisions_next(list, &info));
  EXPECT_EQ(info, nullptr);
}

TEST_F(CRevisions, AreComparedAndRevertedTo) {
  const strake_revision issued{strake_text("B"), db.create_revision("B").id};
  db.update([&](Transaction& tx) {
    tx.drop_file("parts");
    tx.bind("gone", ObjectId{bolt});
  });
  strake_scan* scan = nullptr;
  const strake_difference* change = nullptr;
  const strake_entry* entry = nullptr;
  EXPECT_OK(strake_changes(begin_view(), &issued, parts, &scan));
  EXPECT_FAILS(strake_scan_next(scan, &entry), STRAKE_MISUSE, "strake_scan_next_difference");
  EXPECT_OK(strake_scan_next_difference(scan, &change));
  ASSERT_NE(change, nullptr);
  EXPECT_EQ(change->kind, STRAKE_ERASED);
  EXPECT_EQ(change->object, bolt);

  EXPECT_OK(strake_changed_names(begin_view(), &issued, &scan));
  EXPECT_OK(strake_scan_next_difference(scan, &change));
  ASSERT_NE(change, nullptr);
  EXPECT_EQ(text(change->key), "gone");
  EXPECT_EQ(change->after, bolt);
  EXPECT_FAILS(strake_changed_keys(begin_view(), &issued, 99, &scan), STRAKE_NOT_FOUND, "index 99");

  strake_reverted done{};
  EXPECT_OK(update([&](strake_txn* txn) {
    return strake_revert(txn, strake_text("parts"), &issued, nullptr, &done);
  }));
  EXPECT_EQ(done.revived, 1);
  EXPECT_EQ(text(db, ObjectId{bolt}), "bolt");
}

}  // namespace
}  // namespace strake::test

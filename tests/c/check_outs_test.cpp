#include "c/fixture.hpp"

namespace strake::test {
namespace {

using CCheckOuts = CTest;

TEST_F(CCheckOuts, AreTakenListedRequiredAndEnded) {
  const ObjectId total = create("0 grams.");
  std::uint64_t number = 0;
  EXPECT_FAILS(strake_check_out(c_db, nullptr, 1, nullptr, 0, nullptr, &number), STRAKE_MISUSE,
               "ids");
  EXPECT_OK(strake_check_out(c_db, &bolt, 1, &parts, 1, "bilge", &number));
  const auto save = [&](strake_txn* txn) {
    EXPECT_OK(strake_require_check_out(txn, number));
    return strake_add(txn, static_cast<strake_object_id>(total), 0, 7);
  };
  EXPECT_OK(update(save));
  EXPECT_OK(strake_break_check_out(c_db, number));
  EXPECT_FAILS(update(save), STRAKE_CLAIM_LOST, "admin");
  EXPECT_EQ(text(db, total), "7 grams.");

  strake_check_out_list* list = nullptr;
  const strake_check_out_info* info = nullptr;
  EXPECT_OK(strake_check_outs(c_db, &list));
  EXPECT_OK(strake_check_outs_next(keep(list), &info));
  ASSERT_NE(info, nullptr);
  EXPECT_EQ(info->number, number);
  EXPECT_STREQ(info->label, "bilge");
  EXPECT_STREQ(info->broken_by, "admin");
  ASSERT_EQ(info->object_count * info->file_count, 1);
  EXPECT_EQ(info->objects[0], bolt);
  EXPECT_EQ(text(info->file_names[0]), "parts");
  EXPECT_OK(strake_check_outs_next(list, &info));
  EXPECT_EQ(info, nullptr);

  EXPECT_OK(strake_check_in(c_db, number));
  EXPECT_FAILS(strake_forget_check_out(c_db, number), STRAKE_NOT_FOUND, "no check-out");
}

}  // namespace
}  // namespace strake::test

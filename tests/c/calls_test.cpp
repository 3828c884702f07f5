// Each function of the C interface does what its namesake does.
#include <poll.h>

#include "c/fixture.hpp"

namespace strake::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using CCalls = CTest;

std::vector<std::string> drain(strake_scan* scan) {
  std::vector<std::string> all;
  const strake_entry* entry = nullptr;
  while (strake_scan_next(scan, &entry) == STRAKE_OK && entry != nullptr) {
    all.push_back(text(entry->bytes));
  }
  EXPECT_OK(strake_close(scan));
  return all;
}

TEST_F(CCalls, CreateObjects) {
  strake_txn* txn = begin();
  strake_object_id nut = 0;
  strake_object_id empty = 0;
  strake_object_id washer = 0;
  EXPECT_OK(strake_create(txn, parts, strake_text("nut"), &nut));
  EXPECT_OK(strake_create_near(txn, bolt, strake_text(nullptr), &empty));
  EXPECT_OK(strake_reserve(txn, parts, 6, &washer));
  EXPECT_OK(strake_create_at(txn, washer, strake_text("washer")));
  strake_commit_number commit = 0;
  EXPECT_OK(strake_commit(txn, &commit));

  strake_txn_id id{};
  EXPECT_OK(strake_get_txn_id(txn, &id));
  EXPECT_EQ(db.outcome(TransactionId::parse(id.text)).commit, commit);
  EXPECT_EQ(text(db, ObjectId{nut}), "nut");
  EXPECT_EQ(text(db, ObjectId{empty}), "");
  EXPECT_EQ(text(db, ObjectId{washer}), "washer");
}

TEST_F(CCalls, ChangeObjects) {
  strake_txn* txn = begin();
  strake_bytes before{};
  EXPECT_OK(strake_read_for_update(txn, bolt, &before));
  EXPECT_OK(strake_write(txn, bolt, strake_text("long bolt")));
  EXPECT_OK(strake_patch(txn, bolt, 5, strake_text("screw")));
  std::uint64_t savepoint = 0;
  EXPECT_OK(strake_savepoint(txn, &savepoint));
  EXPECT_OK(strake_erase(txn, bolt));
  std::int32_t exists = 1;
  EXPECT_OK(strake_contains(txn, bolt, &exists));
  EXPECT_EQ(exists, 0);
  EXPECT_OK(strake_roll_back(txn, savepoint));
  EXPECT_EQ(text(before), "bolt");
  EXPECT_OK(strake_commit(txn, nullptr));

  txn = begin();
  EXPECT_OK(strake_erase(txn, bolt));
  EXPECT_OK(strake_abort(txn));
  EXPECT_EQ(text(db, ObjectId{bolt}), "long screw");
}

TEST_F(CCalls, TellAnEmptyObjectFromNone) {
  const auto empty = static_cast<strake_object_id>(create(""));
  strake_txn* txn = begin_view();
  strake_bytes bytes{};
  EXPECT_OK(strake_find(txn, empty, &bytes));
  EXPECT_TRUE(bytes.data != nullptr && bytes.size == 0);
  EXPECT_OK(strake_find(txn, empty + 99, &bytes));
  EXPECT_EQ(bytes.data, nullptr);
  EXPECT_FAILS(strake_read(txn, empty + 99, &bytes), STRAKE_NOT_FOUND, "does not exist");
  EXPECT_EQ(strake_last_error()->object, empty + 99);
}

TEST_F(CCalls, StreamLargeObjects) {
  const auto upload_of = [&](const std::string& piece) {
    strake_upload* upload = nullptr;
    EXPECT_OK(strake_begin_upload(c_db, &upload));
    for (int i = 0; i < 3; ++i)
      EXPECT_OK(strake_upload_append(upload, {piece.data(), piece.size()}));
    return keep(upload);
  };
  strake_upload* large = upload_of(std::string(99'999, 'a') + "z");
  std::uint64_t size = 0;
  EXPECT_OK(strake_upload_size(large, &size));
  EXPECT_EQ(size, 300'000);
  strake_txn* txn = begin();
  strake_object_id mesh = 0;
  EXPECT_OK(strake_create_uploaded(txn, parts, large, &mesh));
  EXPECT_OK(strake_write_uploaded(txn, bolt, upload_of("ab")));
  EXPECT_OK(strake_commit(txn, nullptr));

  txn = begin_view();
  std::array<char, 8> end{};
  std::size_t copied = 0;
  EXPECT_OK(strake_size(txn, mesh, &size));
  EXPECT_OK(strake_read_range(txn, mesh, size - 3, end.data(), end.size(), &copied));
  EXPECT_EQ(std::string(end.data(), copied), "aaz");
  EXPECT_OK(strake_release(txn));
  EXPECT_EQ(read(txn, bolt), "ababab");
}

TEST_F(CCalls, PrefetchAndCount) {
  std::vector<strake_object_id> plates(40);
  for (strake_object_id& plate : plates) {
    plate = static_cast<strake_object_id>(create(std::string(1900, 'p')));
  }
  strake_txn* txn = begin_view();
  EXPECT_OK(strake_prefetch(txn, plates.data(), plates.size()));
  strake_counters before{.size = sizeof before};
  strake_counters after = before;
  EXPECT_OK(strake_get_counters(c_db, &before));
  for (const strake_object_id id : plates) read(txn, id);
  EXPECT_OK(strake_get_counters(c_db, &after));
  EXPECT_GE(before.page_misses, 10);
  EXPECT_EQ(after.page_misses, before.page_misses);
  EXPECT_EQ(after.sessions, 1);
}

TEST_F(CCalls, BindNames) {
  strake_txn* txn = begin();
  const std::array<strake_bytes, 3> names{strake_text("a"), {"b\0c", 3}, strake_text("d")};
  EXPECT_OK(strake_bind(txn, names[0], 1));
  EXPECT_OK(strake_bind(txn, names[1], 2));
  EXPECT_OK(strake_bind(txn, names[2], 3));
  EXPECT_FAILS(strake_bind(txn, names[2], 4), STRAKE_ALREADY_EXISTS, "already exists");
  EXPECT_OK(strake_rebind(txn, names[2], 5));
  EXPECT_OK(strake_unbind(txn, names[0]));
  EXPECT_OK(strake_commit(txn, nullptr));

  txn = begin_view();
  std::array<strake_object_id, 3> found{9, 9, 9};
  for (std::size_t i = 0; i < names.size(); ++i) {
    EXPECT_OK(strake_lookup(txn, names.at(i), &found.at(i)));
  }
  EXPECT_THAT(found, ElementsAre(0, 2, 5));
  strake_scan* scan = nullptr;
  EXPECT_OK(strake_scan_names(txn, nullptr, &scan));
  EXPECT_THAT(drain(scan), ElementsAre(text(names[1]), "d"));
}

TEST_F(CCalls, BindAndScanKeys) {
  strake_txn* txn = begin();
  strake_index_id tags = 0;
  EXPECT_OK(strake_create_index(txn, strake_text("tags"), &tags));
  const std::array keys{strake_text("a1"), strake_text("a2"), strake_text("a3"), strake_text("b")};
  std::array<strake_object_id, 4> ids{1, 2, 3, 4};
  for (std::size_t i = 0; i < keys.size(); ++i) {
    EXPECT_OK(strake_index_bind(txn, tags, keys.at(i), ids.at(i)));
  }
  EXPECT_OK(strake_index_bind(txn, tags, strake_text(""), 5));
  EXPECT_OK(strake_index_rebind(txn, tags, keys[0], 6));
  EXPECT_OK(strake_index_unbind(txn, tags, keys[1]));
  for (std::size_t i = 0; i < keys.size(); ++i) {
    EXPECT_OK(strake_index_lookup(txn, tags, keys.at(i), &ids.at(i)));
  }
  EXPECT_THAT(ids, ElementsAre(6, 0, 3, 4));
  EXPECT_OK(strake_index_lookup(txn, tags, {}, ids.data()));
  EXPECT_EQ(ids[0], 5);

  const auto scanned = [&](strake_range range) {
    range.size = sizeof range;
    strake_scan* scan = nullptr;
    EXPECT_OK(strake_scan_index(txn, tags, &range, &scan));
    return drain(scan);
  };
  EXPECT_THAT(scanned({}), ElementsAre("", "a1", "a3", "b"));
  EXPECT_THAT(scanned({.from = keys[1], .prefix = strake_text("a")}), ElementsAre("a3"));
  EXPECT_THAT(scanned({.before = keys[2], .prefix = strake_text("a")}), ElementsAre("a1"));
  EXPECT_THAT(scanned({.before = strake_text("")}), ElementsAre());
}

TEST_F(CCalls, ListAndDropFilesAndIndexes) {
  strake_txn* txn = begin();
  strake_file_id made = 0;
  strake_index_id tags = 0;
  EXPECT_OK(strake_create_file(txn, strake_text("pipes"), &made));
  EXPECT_OK(strake_create_index(txn, strake_text("tags"), &tags));
  strake_scan* scan = nullptr;
  EXPECT_OK(strake_scan_files(txn, nullptr, &scan));
  EXPECT_THAT(drain(scan), ElementsAre("parts", "pipes"));
  const strake_entry* entry = nullptr;
  EXPECT_OK(strake_scan_indexes(txn, nullptr, &scan));
  EXPECT_OK(strake_scan_next(scan, &entry));
  EXPECT_EQ(entry->id, tags);

  EXPECT_OK(strake_drop_file(txn, strake_text("pipes")));
  EXPECT_OK(strake_drop_index(txn, strake_text("tags")));
  EXPECT_OK(strake_file(txn, strake_text("pipes"), &made));
  EXPECT_OK(strake_index(txn, strake_text("tags"), &tags));
  EXPECT_TRUE(made == 0 && tags == 0);
  EXPECT_FAILS(strake_index_bind(txn, tags, strake_text("a"), 1), STRAKE_NOT_FOUND, "index 0");
  EXPECT_FAILS(strake_scan_file(txn, made, &scan), STRAKE_NOT_FOUND, "file 0");
}

TEST_F(CCalls, ScanAFileInASharedState) {
  create("nut");
  char* token = nullptr;
  EXPECT_OK(strake_share(begin_view(), &token));
  create("washer");
  const strake_view_options shared{.size = sizeof shared, .token = token};
  strake_scan* scan = nullptr;
  EXPECT_OK(strake_scan_file(begin_view(&shared), parts, &scan));
  EXPECT_THAT(drain(scan), ElementsAre("bolt", "nut"));
  const auto rescan = [&](strake_txn* txn) {
    const strake_code code = strake_scan_file(txn, parts, &scan);
    EXPECT_THAT(drain(scan), ElementsAre("bolt", "nut"));
    return code;
  };
  EXPECT_OK(view(rescan, &shared));
  strake_free(token);
}

TEST_F(CCalls, ClaimAndMeetClaims) {
  strake_claim* claim = nullptr;
  EXPECT_OK(strake_claim_objects(c_db, &bolt, 1, "Ana", &claim));
  std::int32_t held = 0;
  EXPECT_OK(strake_claim_held(claim, &held));
  EXPECT_EQ(held, 1);
  EXPECT_THAT(thrown<Claimed>([&] { set(db, ObjectId{bolt}, "x"); }).holder(), HasSubstr("Ana"));
  EXPECT_OK(strake_close(claim));

  const ObjectId nut = create("nut");
  const Claim rival = db.claim(nut, "Ben");
  const auto id = static_cast<strake_object_id>(nut);
  EXPECT_FAILS(update([&](strake_txn* txn) { return strake_erase(txn, id); }), STRAKE_CLAIMED,
               "Ben");
  EXPECT_THAT(strake_last_error()->holder, HasSubstr("Ben"));
  EXPECT_EQ(strake_last_error()->object, id);
  EXPECT_EQ(strake_last_error()->retryable, 0);
}

TEST_F(CCalls, LE5ALostClaimCanBeReleasedBeforeItsHandleIsClosed) {
  strake_claim* lost = nullptr;
  strake_claim* again = nullptr;
  EXPECT_OK(strake_claim_objects(c_db, &bolt, 1, nullptr, &lost));
  server.restart();
  set(db, ObjectId{bolt}, "theirs");
  EXPECT_OK(strake_claim_objects(c_db, &bolt, 1, nullptr, &again));
  keep(again);
  const auto save = [&](strake_txn* txn) { return strake_write(txn, bolt, strake_text("mine")); };
  EXPECT_FAILS(update(save), STRAKE_CLAIM_LOST, "was lost");
  EXPECT_OK(strake_claim_release(keep(lost)));
  EXPECT_OK(strake_claim_release(again));
  EXPECT_FAILS(update(save), STRAKE_CLAIM_LOST, "was lost");
  EXPECT_OK(update([&](strake_txn* txn) {
    strake_bytes theirs{};
    const strake_code code = strake_read(txn, bolt, &theirs);
    return code == STRAKE_OK ? save(txn) : code;
  }));
}

TEST_F(CCalls, LE5NoLabelIsCutShort) {
  const std::string label("bilge\0pump", 10);
  const strake_watch_options options{.size = sizeof options, .files = &parts, .file_count = 1};
  strake_watch* watch = nullptr;
  const strake_news* news = nullptr;
  EXPECT_OK(strake_begin_watch(c_db, &options, &watch));
  db.update([&](Transaction& tx) { tx.erase(ObjectId{bolt}); }, {.label = label});
  EXPECT_OK(strake_watch_next(keep(watch), UINT64_MAX, &news));
  ASSERT_EQ(news->count, 1);
  EXPECT_STREQ(news->changes[0]->label, "bilge\\x00pump");

  strake_check_out_list* list = nullptr;
  const strake_check_out_info* info = nullptr;
  std::ignore = db.check_out(file, label);
  EXPECT_OK(strake_check_outs(c_db, &list));
  EXPECT_OK(strake_check_outs_next(keep(list), &info));
  ASSERT_NE(info, nullptr);
  EXPECT_STREQ(info->label, "bilge\\x00pump");
}

TEST_F(CCalls, Watch) {
  const strake_watch_options options{.size = sizeof options, .files = &parts, .file_count = 1};
  strake_watch* watch = nullptr;
  EXPECT_OK(strake_begin_watch(c_db, &options, &watch));
  const strake_news* news = nullptr;
  EXPECT_OK(strake_watch_next(keep(watch), 0, &news));
  EXPECT_EQ(news->count, 0);

  Transaction tx = db.begin();
  tx.erase(ObjectId{bolt});
  const ObjectId nut = tx.create(file, {});
  const CommitNumber commit = tx.commit();
  EXPECT_OK(strake_watch_next(watch, UINT64_MAX, &news));
  ASSERT_EQ(news->count, 2);
  EXPECT_EQ(news->changes[0]->object, bolt);
  EXPECT_EQ(ObjectId{news->changes[1]->object}, nut);
  EXPECT_EQ(news->changes[1]->commit, commit);
}

TEST_F(CCalls, TakeOptionsAndGiveStatus) {
  const strake_options options{
      .size = sizeof options, .timeout_ms = UINT64_MAX, .label = "plug-in"};
  strake_db* labelled = nullptr;
  EXPECT_OK(strake_connect(server.url().c_str(), &options, &labelled));
  char* json = nullptr;
  EXPECT_OK(strake_status_json(keep(labelled), &json));
  EXPECT_THAT(json, HasSubstr("plug-in"));
  strake_free(json);
  EXPECT_THAT(run_strake({"--version"}).out, HasSubstr(strake_version()));
}

TEST_F(CCalls, AConnectionThatPrefersAStandbyOnlyHasViews) {
  const strake_options options{.size = sizeof options, .prefer_standby = 1};
  strake_db* reader = nullptr;
  EXPECT_OK(strake_connect(server.url().c_str(), &options, &reader));
  strake_txn* txn = nullptr;
  EXPECT_FAILS(strake_begin(keep(reader), &txn), STRAKE_MISUSE, "prefers a standby");
  EXPECT_OK(strake_begin_view(reader, nullptr, &txn));
  keep(txn);
}

TEST_F(CCalls, AnUpdateIsRerunIfABreakTakesTheUploadThatItMade) {
  const std::string mesh(3 << 20, 'm');
  int runs = 0;
  EXPECT_OK(update([&](strake_txn* txn) {
    strake_upload* upload = nullptr;
    EXPECT_OK(strake_begin_upload(c_db, &upload));
    EXPECT_OK(strake_upload_append(keep(upload), {mesh.data(), mesh.size()}));
    if (++runs == 1) {
      server.restart();
      Upload sweeper = db.upload();  // It discards the uploads of sessions that have ended.
      sweeper.append(bytes_of(mesh));
    }
    const strake_code code = strake_upload_append(upload, {mesh.data(), mesh.size()});
    return code != STRAKE_OK ? code : strake_write_uploaded(txn, bolt, upload);
  }));
  EXPECT_EQ(runs, 2);
}

TEST_F(CCalls, FollowReferences) {
  std::vector<strake_object_id> chain{bolt};
  db.update([&](Transaction& tx) {
    chain.resize(1);
    for (int i = 0; i < 40; ++i) {
      const std::array<strake_object_id, 240> link{chain.back()};
      chain.push_back(
          static_cast<strake_object_id>(tx.create(file, std::as_bytes(std::span(link)))));
    }
  });
  strake_counters counters{.size = sizeof counters};
  strake_txn* txn = begin_view();
  const strake_follow follow{.size = sizeof follow, .depth = 10};
  EXPECT_OK(strake_prefetch_following(txn, &chain.back(), 1, &follow));
  for (std::size_t i = 30; i < chain.size(); ++i) read(txn, chain[i]);
  EXPECT_OK(strake_get_counters(c_db, &counters));
  EXPECT_EQ(counters.round_trips, 1);
  EXPECT_OK(strake_prefetch(txn, chain.data(), chain.size()));
  for (const strake_object_id id : chain) read(txn, id);
  EXPECT_OK(strake_get_counters(c_db, &counters));
  EXPECT_EQ(counters.round_trips, 2);
  EXPECT_EQ(counters.sessions, 1);
}

TEST_F(CCalls, BindAndLookUpManyAndScanInReverse) {
  strake_txn* txn = begin();
  strake_index_id tags = 0;
  EXPECT_OK(strake_create_index(txn, strake_text("tags"), &tags));
  const std::array<strake_bytes, 3> keys{strake_text("a"), {"b\0c", 3}, strake_text("d")};
  std::array<strake_object_id, 3> ids{1, 2, 3};
  EXPECT_OK(strake_bind_many(txn, keys.data(), 2, ids.data()));
  EXPECT_OK(strake_index_bind_many(txn, tags, &keys[1], 2, ids.data()));
  EXPECT_FAILS(strake_index_bind_many(txn, tags, keys.data(), 2, ids.data()), STRAKE_ALREADY_EXISTS,
               "already exists");
  EXPECT_FAILS(strake_bind_many(txn, nullptr, 2, ids.data()), STRAKE_MISUSE, "keys");
  EXPECT_OK(strake_commit(txn, nullptr));

  txn = begin_view();
  EXPECT_OK(strake_lookup_many(txn, keys.data(), 3, ids.data()));
  EXPECT_THAT(ids, ElementsAre(1, 2, 0));
  EXPECT_OK(strake_index_lookup_many(txn, tags, keys.data(), 3, ids.data()));
  EXPECT_THAT(ids, ElementsAre(0, 1, 2));
  const strake_range backwards{.size = sizeof backwards, .reverse = 1};
  strake_scan* scan = nullptr;
  EXPECT_OK(strake_scan_index(txn, tags, &backwards, &scan));
  EXPECT_THAT(drain(scan), ElementsAre("d", text(keys[1])));
}

TEST_F(CCalls, ResumeAScanOfAFile) {
  create("nut");
  strake_scan* scan = nullptr;
  EXPECT_OK(strake_scan_file_after(begin_view(), parts, bolt, &scan));
  EXPECT_THAT(drain(scan), ElementsAre("nut"));
}

TEST_F(CCalls, PollAWatchAndLearnWhoMadeAChange) {
  const strake_watch_options options{
      .size = sizeof options, .files = &parts, .file_count = 1, .within_us = 1};
  strake_watch* watch = nullptr;
  EXPECT_OK(strake_begin_watch(c_db, &options, &watch));
  pollfd ready{.events = POLLIN};
  EXPECT_OK(strake_watch_descriptor(keep(watch), &ready.fd));
  EXPECT_EQ(poll(&ready, 1, 0), 0);
  set(db, ObjectId{bolt}, "screw");
  EXPECT_EQ(poll(&ready, 1, 60'000), 1);
  const strake_news* news = nullptr;
  EXPECT_OK(strake_watch_next(watch, UINT64_MAX, &news));
  ASSERT_EQ(news->count, 1);
  EXPECT_STREQ(news->changes[0]->account, "admin");
  EXPECT_STREQ(news->changes[0]->label, "first");
  EXPECT_EQ(news->changes[0]->own, 0);
}

TEST_F(CCalls, TellWhatTheLastUpdateWaitedFor) {
  EXPECT_OK(update([&](strake_txn* txn) { return strake_erase(txn, bolt); }));
  strake_waits waits{.size = sizeof waits};
  EXPECT_OK(strake_last_waits(&waits));
  EXPECT_GT(waits.log_ns, 0);
  EXPECT_GE(waits.committing_ns, waits.log_ns);
}

// The library's own thread splits the leaves, and makes no call of this interface.
TEST_F(CCalls, BindEnoughNamesToSplitLeaves) {
  for (int batch = 0; batch < 10; ++batch) {
    EXPECT_OK(update([&](strake_txn* txn) {
      strake_code code = STRAKE_OK;
      for (int i = 0; i < 200 && code == STRAKE_OK; ++i) {
        code = strake_bind(txn, strake_text(std::to_string((batch * 200) + i).c_str()), bolt);
      }
      return code;
    }));
  }
  EXPECT_EQ(db.view([](View& view) { return std::ranges::distance(view.names()); }), 2000);
}

}  // namespace
}  // namespace strake::test

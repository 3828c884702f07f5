// The trail as programs and administrators meet it.
#include "archive/writer.hpp"
#include "backup/archive_reader.hpp"
#include "model/limits.hpp"
#include "operations/excerpts.hpp"
#include "operations/fixture.hpp"
#include "store/trail/describe.hpp"

namespace strake::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class KeptTrail : public Operations {
 public:
  KeptTrail() : Operations(/*archiving=*/true) {}

  static std::vector<TrailEntry> all_after(Database& database, TrailPosition from = {},
                                           std::span<const FileId> files = {}, int restores = 0) {
    std::vector<TrailEntry> all;
    for (TrailPage page{.next = from, .more = true}; page.more;) try {
        page = database.commits(page.next, files, 3);
        all.insert(all.end(), page.entries.begin(), page.entries.end());
      } catch (const TrailGap& gap) {
        if (restores-- == 0) throw;
        EXPECT_THAT(gap.what(), StartsWith("a new history begins"));
        page.next = gap.next();
      }
    EXPECT_EQ(restores, 0);
    return all;
  }
  // Splits of an index's leaves come at any time, and are left out.
  TrailEntry entry_of(const std::function<void(Transaction&)>& change) {
    const TrailPosition before = db.position();
    db.update(change, {.label = "under test"});
    std::vector<TrailEntry> all = all_after(db, before);
    std::erase_if(all, [](const TrailEntry& entry) { return entry.label != "under test"; });
    EXPECT_EQ(all.size(), 1);
    return all.at(0);
  }
  void edit(Database& database, const std::string& label) {
    database.update([&](Transaction& tx) { tx.write(parts[0], bytes_of(label)); },
                    {.label = label});
  }
  std::vector<std::string> labels_in_history(Database& database) {
    std::vector<std::string> labels;
    for (TrailPage page{.more = true}; page.more;) {
      page = database.history(parts[0], page.next, 1);
      for (const TrailEntry& entry : page.entries) labels.push_back(entry.label);
    }
    return labels;
  }
  [[nodiscard]] std::string url_anew() const {
    const std::string line = run_strake({"url", server.folder()}).out;
    return line.substr(0, line.find('\n'));
  }
  [[nodiscard]] Database connect_anew() const { return Database::connect(url_anew()); }
};

TEST_F(KeptTrail, AnEntryHasItsAuthorTimeObjectsAndIndexes) {
  const auto began = std::chrono::system_clock::now();
  const auto [index, drawing] = db.view([](View& view) {
    return std::pair(view.index("by number").value(), view.lookup("drawing").value());
  });
  const TrailEntry entry = entry_of([&](Transaction& tx) {
    tx.write(parts[7], bytes_of("thicker"));
    tx.erase(parts[900]);
    tx.patch(drawing, 2'000'000, bytes_of("revised"));
    tx.rebind(index, "P-7", parts[8]);
  });
  EXPECT_EQ(entry.account, "admin");
  EXPECT_GE(entry.time, began);
  EXPECT_LE(entry.time, std::chrono::system_clock::now());
  EXPECT_THAT(entry.objects, testing::UnorderedElementsAre(parts[7], parts[900], drawing));
  EXPECT_THAT(entry.indexes, ElementsAre(index));
  EXPECT_FALSE(entry.catalogue);
  EXPECT_TRUE(entry_of([&](Transaction& tx) { tx.bind("keel", parts[1]); }).catalogue);
  EXPECT_THAT(db.history(parts[6]).entries,
              ElementsAre(testing::Field(&TrailEntry::label, "first")));
}

TEST_F(KeptTrail, ListsDropsButNoReturnAsOne) {
  const IndexId index = db.view([](View& view) { return view.index("by number").value(); });
  const FileId empty = db.update([](Transaction& tx) { return tx.create_file("empty"); });
  const Revision before = db.create_revision("before");
  const TrailEntry drop = entry_of([](Transaction& tx) {
    tx.drop_file("parts");
    tx.drop_file("empty");
    tx.drop_index("by number");
  });
  EXPECT_THAT(drop.dropped_files, ElementsAre(file, empty));
  EXPECT_THAT(drop.emptied_files, ElementsAre(file));
  EXPECT_THAT(drop.dropped_indexes, ElementsAre(index));
  EXPECT_THAT(drop.indexes, IsEmpty());
  EXPECT_THAT(db.history(parts[3]).entries.at(0).dropped_files, ElementsAre(file));
  EXPECT_EQ(all_after(db, {}, {&empty, 1}).back().position, drop.position);

  const TrailEntry back = entry_of([&](Transaction& tx) { tx.revert("parts", before); });
  EXPECT_THAT(back.dropped_files, IsEmpty());
  EXPECT_THAT(back.objects, testing::Contains(parts[3]));
}

TEST_F(KeptTrail, ADropIsInTheHistoryOnlyOfWhatItErased) {
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  db.update([&](Transaction& tx) { tx.erase(parts[0]); }, {.label = "erase"});
  db.update([](Transaction& tx) { tx.drop_file("parts"); }, {.label = "drop"});
  const ObjectId unused = object_id(page_of(parts[0]), 1'000'000);
  const auto expect_exact = [&](Database database) {
    EXPECT_EQ(database.history(parts[0]).entries.at(0).label, "erase");
    EXPECT_EQ(database.history(parts[1]).entries.at(0).label, "drop");
    EXPECT_THAT(database.history(unused).entries, IsEmpty());
  };
  expect_exact(connect_anew());
  EXPECT_THAT(all_after(db).back().objects, IsEmpty());
  server.restart();
  expect_exact(connect_anew());
  replace_database({"restore", backup, "--archive", archive});
  expect_exact(connect_anew());
  const fs::path second = backup.string() + "-2";
  ASSERT_THAT(run_at(url_anew(), {"backup", second}), succeeds());
  replace_database({"restore", second, "--archive", archive});
  expect_exact(connect_anew());
}

TEST_F(KeptTrail, TellsOnlyAdministratorsOfAccountsAndGrants) {
  const TrailPosition before = db.position();
  Database ann = Database::connect(server.add_user("ann", "read-write"));
  std::ignore = server.add_user("sub", "limited");
  ASSERT_THAT(ask({"grant", "sub", "read", "parts"}), succeeds());
  const CheckOutNumber number = ann.check_out(parts[0]);
  db.break_check_out(number);
  const auto events = [&](Database& reader) {
    std::vector<std::string> found;
    for (const TrailEntry& entry : all_after(reader, before)) {
      if (!entry.event.empty()) found.push_back(entry.account + ": " + entry.event);
    }
    return found;
  };
  const std::string taken = "ann: check-out " + std::to_string(number) + " is taken";
  const std::string broken = "admin: check-out " + std::to_string(number) + " is broken";
  for (int start = 0; start < 2; ++start, server.restart()) {
    EXPECT_THAT(events(db),
                ElementsAre(": the account ann is added", ": the account sub is added",
                            "admin: sub is granted read on the file \"parts\"", taken, broken));
    EXPECT_THAT(events(ann), ElementsAre(taken, broken));
  }
}

TEST_F(KeptTrail, LastsThroughBackupsAndRestoresWhichRefuseWhatTheyLeaveOut) {
  edit(db, "backed up");
  const TrailPosition saved = db.position();
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  edit(db, "archived");
  std::ignore = server.add_user("ann", "read-write");
  entry_of([&](Transaction& tx) { tx.bind(tx.create_index("later"), "key", parts[0]); });
  const std::vector<TrailEntry> original = all_after(db);

  replace_database({"restore", "--archive", archive, backup});
  Database restored = connect_anew();
  edit(restored, "restored");
  std::vector<TrailEntry> inherited = all_after(restored, {}, {}, 1);
  EXPECT_NE(inherited.back().position.history, saved.history);
  inherited.resize(original.size());
  EXPECT_TRUE(inherited == original);
  EXPECT_THAT(labels_in_history(restored),
              ElementsAre("restored", "archived", "backed up", "first"));
  const fs::path second = scratch.path() / "second";
  ASSERT_THAT(run_at(run_strake({"url", server.folder()}).out, {"backup", second}), succeeds());

  server.set_flags({});
  replace_database({"restore", second});
  restored = connect_anew();
  IndexId drawn{};
  restored.update(
      [&](Transaction& tx) { tx.bind(drawn = tx.create_index("drawn"), "key", parts[0]); });
  EXPECT_THAT(all_after(restored, {}, {}, 2).back().indexes, ElementsAre(drawn));
  edit(restored, "restored again");
  EXPECT_THAT(labels_in_history(restored),
              ElementsAre("restored again", "restored", "archived", "backed up", "first"));

  replace_database({"restore", backup});
  restored = connect_anew();
  EXPECT_THAT(labels_in_history(restored), ElementsAre("backed up", "first"));
  EXPECT_THROW(std::ignore = restored.commits(saved), TrailGap);
  EXPECT_NO_THROW(all_after(restored, saved, {}, 1));
  EXPECT_THROW(std::ignore = restored.commits(original.back().position), HistoryDiscarded);
}

// A restore describes each change by the first record of it that the archive gives.
TEST(ArchivedTrail, HasTheChangesToAccountsThatWereWaitingWhenAFileBegan) {
  const std::vector<AccountRecord> changes{
      {.revision = 2, .epoch = 100, .after = 1, .change = AccountAdded{"ann"}},
      {.revision = 3, .epoch = 100, .after = 1, .change = AccountRevoked{"ann"}}};
  LogExcerpt waiting{.after = 1, .account_records = changes};
  for (const AccountRecord& change : changes) {
    const auto group = group_of({storage::SharedAccountRecord(change)}, change.revision);
    waiting.groups.push_back({group, /*through=*/1, change.revision});
  }
  for (const bool takes_over : {false, true}) {
    const ArchiveSource source{
        .history = 7, .epochs = {{100, 0}}, .accounts = Accounts{.revision = 1, .epoch = 100}};
    const TempFolder folder;
    const Directory directory = Directory(folder.path()).make_child(history_folder_name(7));
    std::optional<ArchiveWriter> writer(std::in_place, directory, source, /*file_bytes=*/1 << 30);
    writer->append(excerpt_after(0));
    if (takes_over) {
      writer.emplace(directory, source, /*file_bytes=*/1 << 30, ArchiveWriter::Succeeding{});
    } else {
      ASSERT_TRUE(writer->begin_afresh(waiting));
    }
    writer->append(waiting);
    ASSERT_EQ(archived_files(directory).size(), 2);

    std::vector<std::string> events;
    const auto describe = [&](const ArchiveRecord& record) {
      const auto* change = std::get_if<AccountRecord>(&record);
      if (change != nullptr && change->revision > 1)
        events.push_back(trail::note_of(*change).event);
      return true;
    };
    backup::ArchiveReader::open(folder.path(), 7)->read({}, describe, [](auto, auto) {});
    EXPECT_THAT(events, ElementsAre("the account ann is added", "the account ann is revoked"));
  }
}

TEST_F(KeptTrail, ADamagedOneIsReportedAndStillBackedUp) {
  // Only a checkpoint makes the file matter, since a start would otherwise take all from the log.
  for (int i = 0; status()["store"]["checkpoint"] < 2; ++i) {
    db.update([&](Transaction& tx) { tx.write(parts[1], bytes_of(noise(2'000'000))); });
  }
  server.stop();
  for (const auto& file_entry : fs::directory_iterator(server.folder() / "pages")) {
    if (!file_entry.path().filename().string().starts_with("trail-")) continue;
    // The first block may have only the short entry that set the archive.
    for (std::size_t at = 100; at < std::min<std::size_t>(file_entry.file_size(), 8192);
         at += 4096) {
      flip_byte(file_entry, at);
    }
  }
  EXPECT_THAT(run_strake({"verify", server.folder()}), prints(HasSubstr("the trail lacks")));
  server.start();
  edit(db, "afterwards");
  EXPECT_THROW(all_after(db), TrailGap);
  const Ran ran = ask({"history", "--id", std::to_string(static_cast<std::uint64_t>(parts[0]))});
  EXPECT_THAT(ran, fails(trail_gap, "damaged"));
  EXPECT_THAT(status()["notes"].dump(), HasSubstr("the trail is damaged"));

  const Ran backed_up = ask({"backup", backup});
  ASSERT_THAT(backed_up, succeeds());
  EXPECT_THAT(backed_up.err, HasSubstr("the trail lacks"));
  server.set_flags({});
  replace_database({"restore", backup});
  Database restored = connect_anew();
  EXPECT_EQ(restored.history(parts[0]).entries.at(0).label, "afterwards");
}

TEST_F(KeptTrail, TheCommandsPrintIt) {
  db.update([&](Transaction& tx) { tx.bind("keel", parts[0]); });
  const TrailPosition before = db.position();
  edit(db, "thicker\n\x1b[2J");
  const Ran table = ask({"history", "keel"});
  EXPECT_THAT(table.out,
              testing::ContainsRegex("changed +admin +thicker.*\n.*changed +admin +first"));
  EXPECT_THAT(table.out, testing::Not(HasSubstr("\x1b")));

  const auto newest = nlohmann::json::parse(
      ask({"history", "--index", "by number", "P-0", "--json", "--count", "1"}).out);
  ASSERT_EQ(newest.size(), 1);
  EXPECT_EQ(newest[0]["label"], "thicker\n\x1b[2J");
  const auto earlier = nlohmann::json::parse(
      ask({"history", "keel", "--json", "--before", newest[0]["position"].get<std::string>()}).out);
  EXPECT_EQ(earlier.at(0)["label"], "first");
  EXPECT_THAT(ask({"history", "nothing"}), fails(not_found, "nothing"));
  EXPECT_THAT(ask({"history", "keel", "--before", "7"}), fails(misuse, "not a position"));

  const auto line =
      nlohmann::json::parse(ask({"commits", "--after", before.to_string(), "--file", "parts"}).out);
  EXPECT_EQ(line["position"], newest[0]["position"]);
  EXPECT_EQ(line["objects"].size(), 1);
}

TEST_F(KeptTrail, AResumingWatchIsSparedACommitOfVeryManyScatteredObjects) {
  const std::size_t runs = limits::watch_backlog + 1;
  std::vector<ObjectId> many(2 * runs);
  db.update(
      [&](Transaction& tx) { std::ranges::generate(many, [&] { return tx.create(file, {}); }); });
  std::ranges::sort(many);
  const TrailPosition before = db.position();
  db.update([&](Transaction& tx) {
    for (std::size_t i = 0; i < many.size(); i += 2) tx.write(many[i], bytes_of("x"));
  });
  const auto first_news = [&](Watch watch) { return watch.next(std::chrono::minutes(1)); };
  const News news = first_news(db.watch(file, {.after = before}));
  EXPECT_TRUE(news.reread);
  EXPECT_EQ(news.position, db.position());
  EXPECT_EQ(first_news(db.watch(many[0], {.after = before})).changes.size(), 1);
  EXPECT_EQ(db.commits(before).entries.at(0).objects.size(), runs);
}

TEST_F(KeptTrail, CanBeTurnedOff) {
  const TrailPosition before = db.position();
  server.set_flags({"--trail-days", "0"});
  server.restart();
  edit(db, "unlisted");
  EXPECT_THROW(std::ignore = db.commits(before), TrailGap);
  EXPECT_THAT(db.commits().entries, IsEmpty());
}

}  // namespace
}  // namespace strake::test

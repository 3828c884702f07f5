// Pages that rot under a real server, and `strake repair`.
#include <fstream>
#include <thread>

#include "model/limits.hpp"
#include "model/page.hpp"
#include "operations/fixture.hpp"
#include "store/options.hpp"

namespace strake::test {
namespace {

using testing::AllOf;
using testing::IsEmpty;
using testing::Not;

class Rot : public Operations {
 protected:
  Rot() : Operations(/*archiving=*/true) { EXPECT_THAT(ask({"backup", backup}), succeeds()); }

  // Stops the server once the page file has all that was committed. A quiet server writes a
  // checkpoint when that frees a file of the log, so this fills one and waits.
  void stop_clean() {
    Database filling = connect();
    const auto target = status().at("commit");
    for (std::size_t logged = 0; logged <= StoreOptions{}.segment_bytes; logged += limits::mib) {
      filling.update([&](Transaction& tx) {
        std::ignore = tx.create(tx.file("odd \"\n\xff").value(), bytes_of(noise(limits::mib)));
      });
    }
    while (status().at("store").at("checkpoint") < target) {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    server.stop();
  }

  // Flips a bit wherever the page file has the text.
  void rot(std::string_view text) const {
    const fs::path images = server.folder() / "pages/images";
    const std::string bytes = read_file(images);
    ASSERT_NE(bytes.find(text), std::string::npos);
    std::fstream out(images, std::ios::in | std::ios::out);
    for (auto at = bytes.find(text); at != std::string::npos; at = bytes.find(text, at + 1)) {
      out.seekp(static_cast<std::streamoff>(at)) << static_cast<char>(text[0] ^ 1);
    }
  }

  [[nodiscard]] Ran repair(const Command& flags = {}) const {
    Command command{"repair", server.folder()};
    command.insert(command.end(), flags.begin(), flags.end());
    return run_strake(command);
  }

  [[nodiscard]] std::string read(ObjectId id) const {
    return connect().view([&](View& view) { return std::string(text_of(view.read(id))); });
  }

  [[nodiscard]] Contents contents() const {
    Database fresh = connect();
    return contents_of(fresh);
  }

  void expect_health() {
    EXPECT_THAT(run_strake({"verify", server.folder()}), succeeds());
    server.start();
    EXPECT_THAT(status().at("problems"), IsEmpty());
    EXPECT_THAT(ask({"backup", target}), succeeds());
    const Ran dumped = ask({"dump"});
    EXPECT_THAT(run_strake({"load", "-", scratch.path() / "loaded"}, dumped.out), succeeds());
  }
};

TEST_F(Rot, W5AWriteFromACacheStaysReadableAndABackupMendsTheRest) {
  const std::string before(200, 'a');
  const std::string after = before.substr(1) + 'b';
  db.update([&](Transaction& tx) { tx.write(parts[7], bytes_of(before)); });
  stop_clean();
  rot("part 8");
  server.start();
  db.update([&](Transaction& tx) { tx.write(parts[7], bytes_of(after)); });

  Database reader = connect();
  const auto text = [&](ObjectId id) {
    return reader.view([&](View& view) { return std::string(text_of(view.read(id))); });
  };
  EXPECT_EQ(text(parts[7]), after);
  EXPECT_THROW(text(parts[8]), Corrupt);
  reader.update([&](Transaction& tx) { tx.write(parts[7], bytes_of(before)); });
  EXPECT_THAT(ask({"backup", target}), fails(corrupt, "strake repair"));
  EXPECT_THAT(repair(), fails(folder_in_use, "stop it"));
  server.stop();

  EXPECT_THAT(repair({"--backup", backup}), fails(corrupt, "1 page still damaged"));
  EXPECT_THAT(repair({"--backup", backup, "--archive", archive}), prints(HasSubstr("1 page")));
  expect_health();
  EXPECT_EQ(text(parts[7]), before);
  EXPECT_EQ(text(parts[8]), "part 8");
}

TEST_F(Rot, W5IsFoundUnaskedAndStaysReported) {
  stop_clean();
  rot("part 1499");
  server.start();
  while (status().at("store").at("damaged_pages") == 0) std::this_thread::yield();
  stop_clean();
  server.start();
  EXPECT_THAT(ask({"status"}), prints(HasSubstr("strake repair")));
  EXPECT_THAT(get("/health"), testing::EndsWith("503"));
  EXPECT_THAT(get("/metrics"), HasSubstr("strake_damaged_pages 1\n"));
  server.stop();

  const Ran named = repair({"--quick"});
  EXPECT_THAT(named, fails(corrupt, "--give-up"));
  EXPECT_THAT(named.out, HasSubstr("Lost in file \"parts\": the objects with ids from"));
  EXPECT_THAT(repair({"--quick", "--backup", backup}), prints("Repaired 1 page\n"));
  expect_health();
}

TEST_F(Rot, ABackupWithRevisionsMendsAPageWithItsNewestImage) {
  const Revision old = db.create_revision("old");
  set(db, parts[1499], "the present");
  fs::remove_all(backup);
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  stop_clean();
  rot("the present");
  EXPECT_THAT(repair({"--backup", backup}), prints("Repaired 1 page\n"));
  expect_health();
  EXPECT_EQ(read(parts[1499]), "the present");
  EXPECT_EQ(db.view([&](View& view) { return text(view, parts[1499]); }, old), "part 1499");
}

TEST_F(Rot, ABackupNamesTheRevisionThatAloneIsDamaged) {
  const Revision old = db.create_revision("old");
  set(db, parts[1499], "the present");
  stop_clean();
  rot("part 1499");
  server.start();
  EXPECT_THROW(db.view([&](View& view) { return text(view, parts[1499]); }, old), Corrupt);
  EXPECT_EQ(read(parts[1499]), "the present");
  EXPECT_THAT(ask({"backup", target}), fails(corrupt, "only revision \"old\""));
  db.drop_revision(old);
  EXPECT_THAT(ask({"backup", target}), succeeds());
}

TEST_F(Rot, RevisionsOutliveThePageOfTheirRecords) {
  db.create_revision("a memorable name");
  db.create_revision("another");
  set(db, parts[0], "changed");
  stop_clean();
  rot("a memorable name");
  EXPECT_THAT(repair({"--give-up"}), prints(AllOf(HasSubstr("1 page"), Not(HasSubstr("Lost")))));
  expect_health();
  EXPECT_EQ(ask({"get", "drawing", "--revision", "a memorable name"}).out.size(), 2'500'000);
  db.drop_revision("another");
  EXPECT_EQ(db.revisions().size(), 1);
}

TEST_F(Rot, W5AnotherDatabasesBackupIsRefused) {
  const ServerProcess other;
  ASSERT_THAT(run_at(other.url(), {"backup", target}), succeeds());
  stop_clean();
  rot("part 1499");
  EXPECT_THAT(repair({"--backup", target}).err, HasSubstr("not a backup of this database"));
}

TEST_F(Rot, W5GivenUpObjectsAreGoneFromCachesTooAndTheFileCanBeDropped) {
  db.view([&](View& view) { std::ignore = view.read(parts[1499]); });
  stop_clean();
  rot("part 1499");
  EXPECT_THAT(repair({"--give-up"}), prints(HasSubstr("Gave up 1 page")));
  expect_health();
  EXPECT_THROW(db.view([&](View& view) { std::ignore = view.read(parts[1499]); }), NotFound);
  EXPECT_EQ(read(parts[0]), "part 0");
  db.update([](Transaction& tx) { tx.drop_file("parts"); });
  server.stop();
  EXPECT_THAT(run_strake({"verify", archive}), succeeds());
}

TEST_F(Rot, W5ALargeObjectIsGivenUpWithItsChunk) {
  const ObjectId large = db.update([&](Transaction& tx) {
    return tx.create(file, bytes_of(noise(100'000) + "a doomed chunk" + noise(100'000)));
  });
  stop_clean();
  rot("a doomed chunk");
  const std::string name = "object " + std::to_string(static_cast<std::uint64_t>(large));
  EXPECT_THAT(repair().out, HasSubstr(name));
  EXPECT_THAT(repair({"--give-up"}), prints(HasSubstr(name)));
  expect_health();
  EXPECT_THROW(std::ignore = read(large), NotFound);
  EXPECT_THAT(ask({"get", "drawing"}), prints(testing::SizeIs(2'500'000)));
}

// An index of three levels, whose keys are long and differ only at their end.
class RotInAnIndex : public Rot {
 protected:
  static constexpr int count = 6000;

  RotInAnIndex() {
    db.update([&](Transaction& tx) {
      index = tx.create_index("long");
      for (int i = 0; i < count; ++i) tx.bind(index, key(i), parts[0]);
    });
    stop_clean();
  }

  static std::string key(int i) { return std::string(200, 'k') + std::to_string(10'000 + i); }

  // Flips a bit in each image of a page that `chosen` picks. docs/formats.md has the layout.
  void rot_pages(const std::function<bool(PageId, const Page&)>& chosen) const {
    const fs::path images = server.folder() / "pages/images";
    const std::string file = read_file(images);
    for (std::size_t at = 0; at + 64 <= file.size(); at += 64) {
      const Bytes frame = bytes_of(file).subspan(at);
      const auto size = load<std::uint32_t>(&frame[8]);
      if (size <= 12 || size > std::min(frame.size() - 12, limits::spilled_page)) continue;
      try {
        const Page page = Page::parse(Buffer::copy(frame.subspan(24, size - 12)));
        if (!chosen(load<PageId>(&frame[12]), page)) continue;
        std::fstream(images, std::ios::in | std::ios::out).seekp(static_cast<std::streamoff>(at))
            << static_cast<char>(file[at] ^ 1);
      } catch (const Malformed&) {
        continue;
      }
    }
  }

  // Binds the keys that are missing, and returns how many were.
  [[nodiscard]] int rebind_missing() const {
    Database fresh = connect();
    const int missing = fresh.update([&](Transaction& tx) {
      int bound = 0;
      for (int i = 0; i < count; ++i) {
        if (tx.lookup(index, key(i))) continue;
        tx.bind(index, key(i), parts[0]);
        ++bound;
      }
      return bound;
    });
    fresh.view([&](View& view) {
      int i = 0;
      for (const auto& [found, id] : view.scan(index)) EXPECT_EQ(found, key(i++));
      EXPECT_EQ(i, count);
    });
    fresh.update([](Transaction& tx) { tx.drop_index("long"); });
    return missing;
  }

  IndexId index{};
};

bool holds(const Page& page, Serial serial, std::string_view text) {
  const auto object = page.find(serial);
  return object && text_of(object->bytes).find(text) != std::string_view::npos;
}

TEST_F(RotInAnIndex, W5ALostLeafLosesOnlyItsKeys) {
  rot_pages([](PageId, const Page& page) {
    return page.find(0) && std::ranges::any_of(page.objects(), [&](const Object& object) {
             return object.serial != 0 && holds(page, object.serial, key(3000));
           });
  });
  EXPECT_THAT(repair({"--give-up"}), prints(HasSubstr("Lost in index \"long\": keys from \"kk")));
  expect_health();
  EXPECT_THAT(rebind_missing(), AllOf(testing::Gt(0), testing::Lt(100)));
}

TEST_F(RotInAnIndex, ARevisionsRecordIsNotTakenForALeaf) {
  server.start();
  db.create_revision("B");
  server.stop();
  rot_pages([&](PageId id, const Page&) { return id == static_cast<PageId>(index); });
  EXPECT_THAT(repair({"--give-up"}), prints(AllOf(HasSubstr("1 page"), Not(HasSubstr("Lost")))));
  server.start();
  EXPECT_EQ(rebind_missing(), 0);
}

TEST_F(RotInAnIndex, W5ALostRootLosesNothing) {
  rot_pages([&](PageId id, const Page&) { return id == static_cast<PageId>(index); });
  EXPECT_THAT(repair({"--give-up"}), prints(AllOf(HasSubstr("1 page"), Not(HasSubstr("Lost")))));
  expect_health();
  EXPECT_EQ(rebind_missing(), 0);
}

TEST_F(RotInAnIndex, W5LostBranchesLoseNothing) {
  rot_pages([&](PageId id, const Page& page) {
    return id != static_cast<PageId>(index) && holds(page, 1, "kkkk");
  });
  EXPECT_THAT(repair({"--give-up"}), prints(HasSubstr("Gave up")));
  expect_health();
  EXPECT_EQ(rebind_missing(), 0);
}

TEST_F(RotInAnIndex, W5EveryTreeMayBeLostAtOnce) {
  rot_pages([](PageId, const Page& page) {
    return page[0].kind == Kind::internal && page[0].serial != 2;
  });
  EXPECT_THAT(repair({"--give-up"}), prints(HasSubstr("the names of files")));
  expect_health();
  EXPECT_EQ(read(parts[0]), "part 0");
}

}  // namespace
}  // namespace strake::test

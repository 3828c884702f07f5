#include "archive/writer.hpp"
#include "backup/format.hpp"
#include "model/limits.hpp"
#include "operations/archive_fixture.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/replica/log_outline.hpp"

namespace strake::test {
namespace {

// Its archive goes on with commits that no server of this release would admit.
class OversizedPage : public Archive {
 public:
  // The page can store either batch, and not both.
  static constexpr Serial first_old = 100;
  static constexpr Serial first_new = 200;
  static constexpr Serial batch = 100;

  OversizedPage() {
    page_ = page_of(db.update(
        [](Transaction& tx) { return tx.create(tx.create_file("crowded"), bytes_of("first")); }));
    back_up_again();
    const fs::path history = history_folder();
    server.stop();
    PosixDisk disk(server.folder());
    const LogOutline log = outline_of_log(disk);
    const protocol::Inventory inventory = backup::BackupReader(backup).manifest().inventory;
    source_ = {.history = inventory.history,
               .epochs = log.epochs,
               .extents = inventory.extents,
               .accounts = log.accounts};
    last_ = log.commit;
    writer_.emplace(Directory(history), source_, /*file_bytes=*/1 << 30);

    last_fitted = fill(first_old);
    fill(first_new);
    RedoBuilder later;
    later.put(parts[0], Kind::plain, bytes_of("later"));
    later.patch(id(first_new), 0, bytes_of("patched"));
    append(later.finish());
  }

  [[nodiscard]] ObjectId id(Serial serial) const { return object_id(page_, serial); }

  CommitNumber append(Redo redo) {
    const std::vector<storage::LogRecord> records{
        storage::CommitRecord{{}, last_ + 1, std::move(redo)}};
    const storage::GroupHeader header{
        .epoch = source_.epochs.back().id, .begin = {last_ << 32}, .size = encoded_size(records)};
    std::vector<std::byte> bytes(storage::group_header + header.size);
    encode_into(bytes.data() + storage::frame_header, header);
    encode_into(bytes.data() + storage::group_header, records);
    writer_->append({last_, {{{Buffer::copy(bytes)}, last_ + 1}}});
    return ++last_;
  }

  // As another database, so that the archive stays as it is.
  [[nodiscard]] Ran serve_a_restore(const Command& more = {}) {
    if (writer_) writer_->close();
    writer_.reset();
    if (server.running()) server.stop();
    fs::remove_all(server.folder());
    Command command{"restore", backup, server.folder(), "--archive", archive, "--trial"};
    command.insert(command.end(), more.begin(), more.end());
    const Ran ran = run_strake(command);
    if (!fs::exists(server.folder())) throw std::runtime_error(ran.err);
    server.set_flags({});
    server.start();
    const Ran url = run_strake({"url", server.folder(), "--address", server.port().address()});
    db = Database::connect(url.out.substr(0, url.out.find('\n')));
    return ran;
  }

  [[nodiscard]] Serial count_from(Serial first) {
    return db.view([&](View& view) {
      Serial count = 0;
      for (Serial serial = first; serial < first + batch; ++serial)
        count += view.contains(id(serial)) ? 1 : 0;
      return count;
    });
  }

  CommitNumber fill(Serial first) {
    const std::string bytes(limits::stored_object, 'x');
    RedoBuilder redo;
    for (Serial serial = first; serial < first + batch; ++serial)
      redo.put(id(serial), Kind::plain, bytes_of(bytes));
    return append(redo.finish());
  }

  CommitNumber last_fitted = 0;

 private:
  PageId page_ = 0;
  CommitNumber last_ = 0;
  ArchiveSource source_;
  std::optional<ArchiveWriter> writer_;
};

TEST_F(OversizedPage, RestoresWholeIfLaterCommitsMakeRoom) {
  RedoBuilder erases;
  for (Serial serial = first_old + 1; serial < first_old + batch; ++serial)
    erases.erase(id(serial));
  const CommitNumber last = append(erases.finish());

  EXPECT_THAT(serve_a_restore(), reaches(last));
  EXPECT_EQ(count_from(first_old), 1);
  EXPECT_EQ(count_from(first_new), batch);
  EXPECT_THAT(text(db, id(first_new)), StartsWith("patchedx"));
  EXPECT_EQ(text(db, parts[0]), "later");
}

TEST_F(OversizedPage, NamesWhatDoesNotFitAndTheRestoreThatHasIt) {
  const Ran ran = serve_a_restore();
  EXPECT_EQ(ran.code, 23);
  EXPECT_EQ(count_from(first_new), batch);
  EXPECT_EQ(text(db, parts[0]), "later");
  const Serial missing = batch - count_from(first_old);
  EXPECT_EQ(missing, 73);  // A page stores 127 of them.
  const auto number = [&](Serial serial) {
    return std::to_string(static_cast<std::uint64_t>(id(serial)));
  };
  const std::string until = std::to_string(last_fitted);
  EXPECT_THAT(ran.err, HasSubstr(" to " + number(first_old + missing - 1) +
                                 " are missing. A restore with --until " + until));

  EXPECT_THAT(serve_a_restore({"--until", until}), reaches(last_fitted));
  EXPECT_EQ(count_from(first_old), batch);
}

TEST_F(OversizedPage, RestoresEvenIfItIsFilledOnceMore) {
  constexpr Serial first_newest = first_new + batch;
  const std::string until = std::to_string(fill(first_newest) - 1);

  const Ran ran = serve_a_restore();
  EXPECT_EQ(ran.code, 23);
  EXPECT_THAT(ran.err, HasSubstr("--until " + std::to_string(last_fitted)));
  EXPECT_THAT(ran.err, HasSubstr("--until " + until));
  EXPECT_EQ(count_from(first_newest), batch);

  EXPECT_EQ(serve_a_restore({"--until", until}).code, 23);
  EXPECT_EQ(count_from(first_new), batch);
}

}  // namespace
}  // namespace strake::test

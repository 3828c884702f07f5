// The store on a real folder, with the threads that a server gives it.
#include <thread>

#include <gmock/gmock.h>

#include "store/disk/posix_disk.hpp"
#include "store/page_reader.hpp"

namespace strake::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class StoreOnDisk : public testing::Test {
 protected:
  static constexpr PageId pages = 600;
  static constexpr CommitNumber commits = 3000;

  void SetUp() override { ASSERT_NE(mkdtemp(folder.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(folder); }

  // Each commit writes its number to page 0 and to one other, so any state can be predicted.
  static PageId page_for(CommitNumber commit) { return 1 + commit % pages; }
  static Redo redo_for(CommitNumber commit) {
    const std::vector<CommitNumber> value(300, commit);
    RedoBuilder redo;
    for (const PageId page : {PageId{0}, page_for(commit)}) {
      redo.put(object_id(page, 0), Kind::plain, std::as_bytes(std::span(value)));
    }
    return redo.finish();
  }

  static void verify(Store& store, const Snapshot& state, CommitNumber back) {
    if (state.commit() <= back) return;
    const auto value = [&](PageId page) {
      return load<CommitNumber>(store.read(page, state, false)[0].bytes.data());
    };
    ASSERT_EQ(value(0), state.commit());
    ASSERT_EQ(value(page_for(state.commit() - back)), state.commit() - back);
  }

  std::string folder = testing::TempDir() + "strake-store-XXXXXX";
};

TEST_F(StoreOnDisk, ReadersSeeTheirStateWhileAllElseRuns) {
  StoreOptions options = StoreOptions::tiny();
  options.memory_bytes = 2 << 20;
  options.old_version_bytes = 1 << 30;
  options.max_tail_bytes = options.checkpoint_bytes = 1 << 20;
  options.batch_bytes = options.group_bytes = options.segment_bytes = 256 << 10;
  options.receipts_per_file = 500;
  PosixDisk disk(folder);
  Store::create(disk, 1, options);
  {
    Store store(disk, options, 1);
    const auto until_done = [&](auto step) {
      return std::jthread([&store, step]() mutable {
        while (store.newest().commit() < commits) {
          if (!step()) std::this_thread::sleep_for(std::chrono::microseconds(100));
        }
      });
    };
    const auto maintain = [&] { return store.maintain(); };
    const auto read = [&store, state = store.newest(), turn = 0]() mutable {
      if (++turn % 200 == 0) state = store.newest();
      verify(store, turn % 2 == 0 ? state : store.newest(), turn * 7 % pages);
      return false;
    };
    const std::array threads{until_done([&] { return store.flush().has_value(); }),
                             until_done(maintain), until_done(maintain), until_done(read),
                             until_done(read)};
    for (CommitNumber commit = 1; commit <= commits; ++commit) {
      const Redo redo = redo_for(commit);
      while (store.admit({&redo, 1}) != Admission::granted) std::this_thread::yield();
      store.append_commit({1, 1, 1, commit}, commit, redo);
    }
  }
  Store store(disk, options, 2);
  ASSERT_EQ(store.newest().commit(), commits);
  for (CommitNumber back = 0; back < pages; ++back) verify(store, store.newest(), back);
}

constexpr Serial numbered_objects = 8;
constexpr PageId some_pages = 101;

PageId page_of_commit(CommitNumber commit) {
  return static_cast<PageId>(1 + commit % some_pages * 50);
}

void check_borrowed(Store& store, const Snapshot& state, CommitNumber back) {
  const CommitNumber now = state.commit();
  if (now <= back + numbered_objects) return;
  const auto number_in = [](const PageView& page, Serial serial) {
    return load<CommitNumber>(page.find(serial).value().bytes.data());
  };
  const CommitNumber earlier = now - back;
  const PageId page = page_of_commit(earlier);
  for (const PageId id : {PageId{0}, page}) std::ignore = store.read(id, state, false);

  PageReader reader(store, state, false);
  const auto hot = reader.find(0);
  const auto cold = reader.find(page);
  const Bytes redo = store.logged_redo(earlier, {16, 8});  // The first object that it wrote.
  std::this_thread::yield();
  for (CommitNumber commit = now; hot && commit + numbered_objects > now; --commit) {
    ASSERT_EQ(number_in(*hot, commit % numbered_objects), commit);
  }
  if (hot) {
    ASSERT_EQ(number_in(*hot, numbered_objects), now);
  }
  if (cold) {
    ASSERT_EQ(number_in(*cold, earlier % numbered_objects), earlier);
  }
  if (!redo.empty()) {
    ASSERT_EQ(load<CommitNumber>(redo.data()), earlier);
  }
  if (const auto changed = store.changed_since(0, now - 2, state)) {
    ASSERT_TRUE(changed->contains(now % numbered_objects) &&
                changed->contains((now - 1) % numbered_objects));
  }
}

// Commit `n` writes its number to object `n % numbered_objects` of two pages, and brings a counter
// up to it. There is no room for all the pages, so they are also evicted while they are borrowed.
TEST_F(StoreOnDisk, BorrowedPagesStayRightWhileTheyAreChangedFoldedAndEvicted) {
  StoreOptions options = StoreOptions::tiny();
  options.memory_bytes = 1 << 20;
  options.old_version_bytes = 1 << 30;
  options.max_tail_bytes = options.checkpoint_bytes = 256 << 10;
  options.batch_bytes = options.group_bytes = options.segment_bytes = 256 << 10;
  options.receipts_per_file = 500;
  PosixDisk disk(folder);
  Store::create(disk, 1, options);
  Store store(disk, options, 1);

  const auto until_done = [&](auto step) {
    return std::jthread([&store, step]() mutable {
      while (store.newest().commit() < commits) {
        if (!step()) std::this_thread::sleep_for(std::chrono::microseconds(50));
      }
    });
  };
  const auto maintain = [&] { return store.maintain(); };
  const auto read = [&, state = store.newest(), turn = 0]() mutable {
    if (++turn % 20 == 0) state = store.newest();
    check_borrowed(store, turn % 2 == 0 ? state : store.newest(), turn * 7 % some_pages);
    return false;
  };
  const std::array threads{until_done([&] { return store.flush().has_value(); }),

                           until_done(maintain),
                           until_done(maintain),
                           until_done(read),
                           until_done(read),
                           until_done(read)};
  for (CommitNumber commit = 1; commit <= commits; ++commit) {
    const std::vector<CommitNumber> value(100, commit);
    const Bytes bytes = std::as_bytes(std::span(value));
    const auto serial = static_cast<Serial>(commit % numbered_objects);
    RedoBuilder builder;
    builder.put(object_id(0, serial), Kind::plain, bytes.first(8));
    if (commit % 16 == 0) {
      builder.add_to(object_id(0, numbered_objects), Adds().with(0, 1).bytes());
    } else {
      builder.put(object_id(0, numbered_objects), Kind::plain, bytes.first(8));
    }
    builder.put(object_id(page_of_commit(commit), serial), Kind::plain, bytes);
    const Redo redo = builder.finish();
    while (store.admit({&redo, 1}) != Admission::granted) std::this_thread::yield();
    store.append_commit({1, 1, 1, commit}, commit, redo);
  }
}

TEST_F(StoreOnDisk, SecondServerIsTurnedAway) {
  const PosixDisk first(folder);
  EXPECT_THAT([&] { PosixDisk{folder}; }, ThrowsMessage<DiskError>(HasSubstr("another server")));
}

TEST_F(StoreOnDisk, LogMayLiveElsewhere) {
  std::filesystem::create_directory(folder + "/other");
  std::filesystem::create_directory_symlink("other", folder + "/log");
  PosixDisk disk(folder);
  Store::create(disk, 5, StoreOptions::tiny());
  EXPECT_EQ(Store(disk, {}, 1).history(), 5);
  EXPECT_FALSE(std::filesystem::is_empty(folder + "/other"));
}

}  // namespace
}  // namespace strake::test

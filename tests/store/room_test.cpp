// However the disks are laid out and whoever fills them, erasing makes progress.
// STRAKE_ROOM_SEEDS=FIRST-END runs other seeds.
#include <cstdlib>
#include <numeric>

#include <gmock/gmock.h>

#include "store/older_release.hpp"
#include "store/shared_disks.hpp"
#include "support/dice.hpp"

namespace strake::test {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::Not;

constexpr PageId first_of_files = 1000;
constexpr PageId pages_per_file = 32;
constexpr PageId catalog = 1;

enum class Filler : std::uint8_t { none, once, always };

struct Scene {
  SharedDisks::Layout layout = SharedDisks::one;
  std::array<Filler, store_folders.size()> fillers{};  // Of each folder's disk.
  bool upgraded = false;
  bool fills_itself = false;
  bool rests = false;  // Before the disks fill.
  bool has_view = false;
  bool cuts_power = false;
  std::size_t files = 8;
  std::size_t object_bytes = 200;
  std::size_t erases = 1000;  // Commits that come before the drops.
  std::size_t objects_per_erase = 1;
  bool scattered = true;
  std::size_t commits_per_restart = 1'000'000;
  std::size_t commits_per_edit = 1'000'000;
  std::size_t commits_per_step = 1;  // Of maintenance.
  std::uint64_t tail_bytes = 1 << 20;

  static Scene draw(Dice& dice) {
    using Disks = SharedDisks;
    Scene scene{
        .layout = dice.pick(std::array{Disks::one, Disks::one, Disks::log_apart, Disks::pages_apart,
                                       Disks::state_apart, Disks::three}),
        .upgraded = dice.one_in(3),
        .fills_itself = dice.one_in(3),
        .rests = dice.one_in(3),
        .has_view = dice.one_in(4),
        .cuts_power = dice.one_in(4),
        .files = dice.pick(std::array<std::size_t, 4>{1, 4, 8, 16}),
        .object_bytes = dice.pick(std::array<std::size_t, 4>{40, 200, 1900, 15'000}),
        .erases = dice.pick(std::array<std::size_t, 4>{0, 100, 500, 2500}),
        .objects_per_erase = dice.pick(std::array<std::size_t, 4>{1, 1, 2, 50}),
        .scattered = !dice.one_in(3),
        .commits_per_restart = dice.pick(std::array<std::size_t, 3>{30, 500, 1'000'000}),
        .commits_per_edit = dice.pick(std::array<std::size_t, 3>{3, 50, 1'000'000}),
        .commits_per_step = dice.pick(std::array<std::size_t, 3>{1, 3, 100}),
        .tail_bytes = std::uint64_t{256 << 10} << dice.below(5)};
    // An upgraded database has its room yet to get, and a quicker program would leave it none.
    for (Filler& filler : scene.fillers) filler = Filler(dice.below(scene.upgraded ? 2 : 3));
    return scene;
  }

  // In about the proportions of a real server's.
  [[nodiscard]] StoreOptions options() const {
    StoreOptions options = StoreOptions::tiny();
    options.memory_bytes = 16 << 20;
    options.segment_bytes = 256 << 10;
    options.slab_bytes = 128 << 10;
    options.batch_bytes = 64 << 10;
    options.min_tail_bytes = options.max_tail_bytes = tail_bytes;
    options.old_version_bytes = 1 << 30;
    options.checkpoint_bytes = 1 << 20;
    options.erase_log_bytes = 2 << 20;
    options.state_room_bytes = 48 << 10;
    options.receipts_per_file = 1 << 14;
    return options;
  }
};

std::ostream& operator<<(std::ostream& out, const Scene& scene) {
  for (std::size_t i = 0; i < store_folders.size(); ++i) {
    out << store_folders.at(i) << " on " << scene.layout.at(i) << " filler "
        << static_cast<int>(scene.fillers.at(i)) << ", ";
  }
  return out << (scene.upgraded ? "upgraded, " : "") << (scene.fills_itself ? "fills itself, " : "")
             << scene.files << " files of objects of " << scene.object_bytes << ", " << scene.erases
             << " erases of " << scene.objects_per_erase;
}

class Story {
 public:
  Story(std::uint64_t seed, const Scene& scene)
      : scene_(scene), dice_(seed), rig_(seed, scene.options()), disks_(rig_.disk, scene.layout) {}

  void play() {
    SCOPED_TRACE(scene_);
    load();
    if (scene_.cuts_power) disks_.before = [&](const auto& operation) { cut_a_copy(operation); };
    fill_disks();
    for (const auto act : {&Story::erase_some, &Story::drop_all, &Story::add_again}) {
      if (!testing::Test::HasFailure()) (this->*act)();
    }
  }

  // The kinds of file of `state` that have been written in the log's folder, if it cuts the power.
  std::set<std::string> lodgers;

 private:
  // Before each of the calls that follow the first few of each kind on a lodger.
  void cut_a_copy(const SimDisk::Operation& operation) {
    using enum SimDisk::Operation::Kind;
    if (operation.kind == examine || operation.kind == read || !rig_.store) return;
    if (operation.name.starts_with("log/lodged-")) {
      const std::string kind = operation.name.substr(0, operation.name.find("-0"));
      lodgers.insert(kind);
      if (++seen_[{kind, operation.kind}] <= 2) cuts_due_ = 8;
    }
    if (cuts_due_ == 0) return;
    --cuts_due_;
    const auto copy = rig_.disk.clone();
    copy->crash();
    const Store store(*copy, rig_.options, 1);
    EXPECT_GE(store.newest().commit(), rig_.acknowledged());
    EXPECT_EQ(Store::verify(*copy, [](auto...) {}), store.newest().commit());
  }

  [[nodiscard]] Serial objects_per_page() const {
    return std::max<Serial>(7700 / (scene_.object_bytes + 8), 1);
  }

  // As a user would, who tries again in a moment.
  Admission commit_soon(const Rig::Transaction& transaction) {
    if (dice_.one_in(scene_.commits_per_step)) rig_.store->maintain();
    if (rig_.commit(transaction) == Admission::granted) return Admission::granted;
    rig_.idle();
    return rig_.commit(transaction);
  }

  Admission fill_page(PageId page) {
    Rig::Transaction puts;
    RedoBuilder redo;
    const std::string value(scene_.object_bytes, 'x');
    for (Serial serial = 0; serial < objects_per_page(); ++serial) {
      redo.put(object_id(page, serial), Kind::plain, std::as_bytes(std::span(value)));
      puts.writes[object_id(page, serial)] = value;
    }
    puts.parts.push_back(redo.finish());
    return commit_soon(puts);
  }

  void load() {
    if (scene_.fills_itself) disks_.leave_free("pages", (2 << 20) + dice_.below(2 << 20));
    for (std::size_t file = 0; file < scene_.files; ++file) {
      ASSERT_EQ(commit_soon(Rig::put(object_id(catalog, file), "name")), Admission::granted);
    }
    while (pages_ < scene_.files * pages_per_file &&
           fill_page(first_of_files + pages_) == Admission::granted) {
      ++pages_;
    }
    if (scene_.rests) rig_.idle();
  }

  void fill_disks() {
    if (scene_.upgraded) {
      keep_log_for(rig_, 2);
      keep_no_free_slab(rig_);
      keep_no_room_for_state(rig_);
    }
    for (std::size_t i = 0; i < store_folders.size(); ++i) {
      if (scene_.fillers.at(i) != Filler::none) disks_.leave_free(store_folders.at(i), 0);
      if (scene_.fillers.at(i) == Filler::always) disks_.keep_full(store_folders.at(i));
    }
    page_file_ = rig_.disk.used_bytes("pages");
    if (scene_.upgraded) rig_.restart(false);
  }

  Admission erase(std::span<ObjectId> ids) {
    std::ranges::sort(ids);
    Rig::Transaction erases;
    RedoBuilder redo;
    for (const ObjectId id : ids) {
      redo.erase(id);
      erases.writes[id] = std::nullopt;
    }
    erases.parts.push_back(redo.finish());
    return commit_soon(erases);
  }

  // While it lasts, erasing frees nothing and may be refused.
  void outlast_a_view(std::vector<ObjectId>& ids) {
    const Snapshot view = rig_.store->newest();
    for (int n = 0; n < 1000 && ids.size() > 1; ++n, ids.pop_back()) {
      if (erase(std::span(ids).last(1)) != Admission::granted) return;
    }
  }

  // Small erases may log more than they free, and the older release kept no room for that. Each
  // also adds to `state` for good, which must end once the log has given it all that it can.
  [[nodiscard]] bool only_drops_are_due() {
    const auto is_segment = [](const std::string& name) { return name.starts_with("log/segment"); };
    return scene_.upgraded || (rig_.acknowledged() > 1000 &&
                               std::ranges::count_if(rig_.disk.list("log"), is_segment) <= 3);
  }

  void erase_some() {
    std::vector<ObjectId> ids;
    for (std::size_t n = 0; n < std::size_t{pages_} * objects_per_page(); ++n) {
      ids.push_back(object_id(first_of_files + n / objects_per_page(), n % objects_per_page()));
      if (scene_.scattered) std::swap(ids.back(), ids[dice_.below(ids.size())]);
    }
    if (scene_.has_view) outlast_a_view(ids);
    std::span rest(ids);
    for (std::size_t n = 0; n < scene_.erases && rest.size() > scene_.objects_per_erase; ++n) {
      const Admission admission = erase(rest.first(scene_.objects_per_erase));
      if (admission == Admission::disk_full && only_drops_are_due()) return;
      ASSERT_EQ(admission, Admission::granted) << "erase " << n << ": " << figures();
      rest = rest.subspan(scene_.objects_per_erase);
      if (dice_.one_in(scene_.commits_per_edit)) {
        rig_.commit(Rig::put(rest.front(), std::string(scene_.object_bytes + 100, 'y')));
      }
      if (dice_.one_in(scene_.commits_per_restart)) rig_.restart(dice_.one_in(2));
    }
  }

  void drop_all() {
    for (std::size_t file = 0; file < scene_.files; ++file) {
      Rig::Transaction drop = Rig::erase(object_id(catalog, file));
      RedoBuilder redo;
      redo.erase(object_id(catalog, file));
      for (PageId n = file * pages_per_file; n < (file + 1) * pages_per_file && n < pages_; ++n) {
        redo.clear(first_of_files + n);
        for (Serial serial = 0; serial < objects_per_page(); ++serial) {
          drop.writes[object_id(first_of_files + n, serial)] = std::nullopt;
        }
      }
      drop.parts = {redo.finish()};
      drop.purpose.drops_file = true;
      ASSERT_EQ(commit_soon(drop), Admission::granted) << "drop " << file << ": " << figures();
    }
    rig_.idle();
    const StoreStatus status = rig_.store->status();
    EXPECT_EQ(status.backlog_bytes + status.live_bytes, 0) << figures();
    EXPECT_LE(status.log_bytes, rig_.options.segment_bytes) << figures();
    rig_.restart();
  }

  // Not if the other program took it, or the log or `state` is short on another disk.
  [[nodiscard]] bool freed_enough() const {
    const auto [state, pages, log] = scene_.layout;
    const auto filled = [&](std::size_t disk) {
      for (std::size_t i = 0; i < store_folders.size(); ++i) {
        if (scene_.layout.at(i) == disk && scene_.fillers.at(i) != Filler::none) return true;
      }
      return false;
    };
    return std::ranges::count(scene_.fillers, Filler::always) == 0 &&
           page_file_ >= 16 * rig_.options.slab_bytes && (log == pages || !filled(log)) &&
           (state == pages || !filled(state) || scene_.upgraded);
  }

  void add_again() {
    if (!freed_enough()) disks_.free_all();
    for (PageId n = 0; n < 8; ++n) {
      ASSERT_EQ(fill_page(first_of_files + n), Admission::granted)
          << "page " << n << ": " << figures();
    }
    rig_.restart();
    disks_.free_all();
    rig_.idle();
    EXPECT_THAT(rig_.disk.list("log"), Not(Contains(ContainsRegex("lodged-(journal|spare)"))));
    rig_.restart();
  }

  [[nodiscard]] std::string figures() {
    const StoreStatus status = rig_.store->status();
    std::ostringstream out;
    out << "live " << status.live_bytes << ", backlog " << status.backlog_bytes << ", log "
        << status.log_bytes;
    for (const char* folder : store_folders) {
      out << "; " << folder << " has " << rig_.disk.used_bytes(folder) << " and "
          << rig_.disk.free_bytes(folder) << " free";
    }
    return out.str();
  }

  const Scene scene_;
  Dice dice_;
  Rig rig_;
  SharedDisks disks_;
  std::map<std::pair<std::string, SimDisk::Operation::Kind>, int> seen_;
  int cuts_due_ = 0;
  PageId pages_ = 0;
  std::uint64_t page_file_ = 0;  // Its size when the disks filled.
};

constexpr Filler none = Filler::none;
constexpr Filler once = Filler::once;
constexpr Filler always = Filler::always;

std::set<std::string> play(const Scene& scene) {
  Story story(1, scene);
  story.play();
  return story.lodgers;
}

TEST(StoreFullDisk, AR1UpgradedWithTheLogApart) {
  for (const Filler log : {none, once}) {
    play({.layout = SharedDisks::log_apart,
          .fillers = {once, once, log},
          .upgraded = true,
          .rests = true,
          .cuts_power = true,
          .files = 16,
          .erases = 0});
  }
}

TEST(StoreFullDisk, AD5UpgradedWithStateOnAFullDiskOfItsOwn) {
  for (const Filler rest : {none, once}) {
    play({.layout = SharedDisks::state_apart,
          .fillers = {once, rest, rest},
          .upgraded = true,
          .rests = true,
          .cuts_power = true,
          .files = 16,
          .erases = 0});
  }
}

// Most of the pages have yet to be folded when the disks fill.
Scene after_an_import(const SharedDisks::Layout& layout, std::array<Filler, 3> fillers) {
  return {.layout = layout, .fillers = fillers, .commits_per_step = 100, .tail_bytes = 4 << 20};
}

TEST(StoreFullDisk, AR2SmallErasesWithThePagesDiskFull) {
  play(after_an_import(SharedDisks::three, {none, once, none}));
}

TEST(StoreFullDisk, AR2SmallErasesLeaveRoomForDropsAfterAnUpgrade) {
  for (const Filler log : {none, once}) {
    Scene scene = after_an_import(SharedDisks::three, {none, once, log});
    scene.upgraded = true;
    play(scene);
  }
}

TEST(StoreFullDisk, AR3SmallErasesWithPagesAndLogFullApart) {
  play(after_an_import(SharedDisks::three, {none, once, once}));
}

TEST(StoreFullDisk, AR4SmallErasesOnOneDiskThatIsKeptFull) {
  play(after_an_import(SharedDisks::one, {always, always, always}));
}

TEST(StoreFullDisk, AR5ErasesOutgrowTheJournalOnADiskThatIsKeptFull) {
  EXPECT_THAT(
      play(
          {.fillers = {always, always, always}, .rests = true, .cuts_power = true, .erases = 7000}),
      testing::IsSupersetOf({"log/lodged-journal", "log/lodged-receipts"}));
}

// A database at rest on full disks, whose page file has 4 MB in hand.
class LargeSave {
 public:
  static constexpr PageId pages = 1600;

  explicit LargeSave(const SharedDisks::Layout& layout, std::uint64_t seed = 1)
      : rig(seed, Scene{.tail_bytes = 8 << 20}.options()), disks_(rig.disk, layout) {
    for (PageId n = 0; n < pages; n += 8) EXPECT_EQ(rig.commit(fill(n, 8)), Admission::granted);
    rest();
  }

  static Rig::Transaction fill(PageId first, PageId count) {
    Rig::Transaction all;
    RedoBuilder redo;
    const std::string value(7700, 'x');
    for (PageId n = first; n < first + count; ++n) {
      redo.put(object_id(first_of_files + n, 0), Kind::plain, std::as_bytes(std::span(value)));
      all.writes[object_id(first_of_files + n, 0)] = value;
    }
    all.parts.push_back(redo.finish());
    return all;
  }

  // Until it has forgotten the commits that waited.
  void rest() {
    for (int i = 0; i < 3; ++i) {
      rig.disk.set_now(rig.disk.now() + refusal_period);
      rig.idle();
    }
  }

  void fill_disks() {
    for (const char* folder : store_folders) disks_.leave_free(folder, 0);
    rest();
  }

  Admission save(PageId count) { return rig.commit(fill(pages, count)); }

  Rig rig;

 private:
  SharedDisks disks_;
};

TEST(StoreFullDisk, BL1TheLogOfALargeSaveGetsTheRoomOfFreeSlabs) {
  for (const auto& layout : {SharedDisks::one, SharedDisks::state_apart}) {
    LargeSave scene(layout);
    scene.fill_disks();
    EXPECT_EQ(scene.save(140), Admission::granted);
    scene.rest();
    scene.rig.restart();
  }
}

TEST(StoreFullDisk, BL1ASaveThatNoSlabsCanHelpIsRefused) {
  for (const auto& layout : {SharedDisks::log_apart, SharedDisks::pages_apart}) {
    LargeSave scene(layout);
    scene.fill_disks();
    EXPECT_EQ(scene.save(140), Admission::disk_full);
    scene.rest();
    EXPECT_EQ(scene.save(1), Admission::granted);
  }
}

TEST(StoreFullDisk, BL3ALoadIsNotRefusedTheRoomThatTheLogGivesBack) {
  for (std::uint64_t free = 4 << 20; free < (5 << 20); free += 64 << 10) {
    for (const PageId count : {4, 8, 16}) {
      Rig rig(1, Scene().options());
      SharedDisks disks(rig.disk, SharedDisks::one);
      disks.leave_free("pages", 2 * free);
      PageId next = 0;
      while (rig.commit(LargeSave::fill(next, count)) == Admission::granted) next += count;
      rig.idle();
      EXPECT_EQ(rig.commit(LargeSave::fill(next, count)), Admission::disk_full)
          << count << " pages at a time, in " << 2 * free << " bytes";
    }
  }
}

// One of the caps is what fills a file of the log.
TEST(StoreFullDisk, BR4ASaveAfterAnIdleSpellIsAnswered) {
  for (const auto& layout : {SharedDisks::one, SharedDisks::log_apart}) {
    for (const auto& [odd, pages] : {std::pair(0, 250), {1, 250}, {0, 260}, {1, 260}}) {
      LargeSave scene(layout);
      Rig& rig = scene.rig;
      scene.fill_disks();
      PageId next = 0;
      const auto erase = [&] {
        return rig.commit(Rig::erase(object_id(first_of_files + next++, 0)));
      };
      ASSERT_TRUE(odd == 0 || erase() == Admission::granted);
      for (std::uint64_t log = 0; log <= rig.options.segment_bytes; log += 4 * block_size) {
        ASSERT_EQ(erase(), Admission::granted);
        rig.store->cap_log();
        scene.rest();
        const Admission answer = scene.save(pages);
        // The erases can free just enough for the smaller save.
        ASSERT_TRUE(answer == Admission::disk_full ||
                    (pages == 250 && answer == Admission::granted));
      }
    }
  }
}

TEST(StoreFullDisk, AR6AnEmptyFileIsDroppedAfterAnUpgradeOnTwoFullDisks) {
  constexpr std::uint64_t seed = 7021;
  Dice dice(seed);
  Story(seed, Scene::draw(dice)).play();
}

std::vector<std::uint64_t> seeds() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread has started.
  const char* chosen = std::getenv("STRAKE_ROOM_SEEDS");
  const std::string range = chosen != nullptr ? chosen : "0-24";
  const std::uint64_t first = std::stoull(range);
  std::vector<std::uint64_t> all(std::stoull(range.substr(range.find('-') + 1)) - first);
  std::iota(all.begin(), all.end(), first);
  return all;
}

class StoreRoom : public testing::TestWithParam<std::uint64_t> {};

TEST_P(StoreRoom, ErasingMakesProgress) {
  Dice dice(GetParam());
  Story(GetParam(), Scene::draw(dice)).play();
}

INSTANTIATE_TEST_SUITE_P(Store, StoreRoom, testing::ValuesIn(seeds()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace strake::test

#include "fuzz/targets.hpp"
#include "store/rig.hpp"
#include "store/state/journal.hpp"
#include "support/mutations.hpp"

namespace strake::test {
namespace {

using namespace storage;

constexpr int rounds = 200;

TEST(StoreDecoders, LogSurvivesMutations) {
  const auto sound_records = [](Dice& dice) {
    const auto redo = [&](PageId page) {
      return Rig::put(object_id(page, dice.below(9)), dice.text(dice.below(20))).parts.front();
    };
    const TransactionId id{1, 1, 1, 1};
    return encode(std::vector<LogRecord>{EpochRecord{0, {1, 0}}, PartRecord{id, redo(1)},
                                         ExtentRecord{2, {}}, CommitRecord{id, 1, redo(2)}});
  };
  run_fuzzer(fuzz::log, sound_records, rounds);
}

TEST(StoreDecoders, CheckpointSurvivesMutations) {
  const auto sound_entries = [](Dice& dice) {
    struct OneRun {
      PageRun run{1, 1};
      PageRow row;
    };
    const OneRun run{.row = {1, Location(dice.below(100) * Location::unit, 8192).bits()}};
    return encode(std::vector<JournalEntry>{
        PageRuns{encode(run)}, std::vector<ExtentRecord>{{2, {}}},
        std::vector<SessionRecord>{{{1, 1}, {{{1, 4}}, 1, 4}}}, std::vector<EpochRecord>(1),
        ReceiptFiles{}, std::vector<Receipt>{{{1, 1}, 1, 1}}});
  };
  run_fuzzer(fuzz::checkpoint, sound_entries, rounds);
}

}  // namespace
}  // namespace strake::test

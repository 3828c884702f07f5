// The table of entries, through checkpoints and power cuts.
#include <gtest/gtest.h>
#include <strake/text.hpp>

#include "store/rig.hpp"

namespace strake::test {
namespace {

using EntryTexts = std::map<std::string, std::string>;

EntryTexts texts_of(const EntriesRecord& record) {
  EntryTexts texts;
  for (const auto& [key, value] : record.entries) texts[key] = text_of(value.value().bytes());
  return texts;
}

// Puts and erases a few, in the store's log and in `model`.
void change_entries(Rig& rig, EntryTexts& model) {
  std::vector<StoredEntry> entries;
  for (int i = 0; i < 3; ++i) {
    StoredEntry& entry = entries.emplace_back(StoredEntry{"test/" + std::to_string(rig.draw(20))});
    if (rig.draw(3) == 0) {
      model.erase(entry.key);
    } else {
      model[entry.key] = std::string(rig.draw(3000), static_cast<char>('a' + rig.draw(26)));
      entry.value = Buffer::copy(bytes_of(model[entry.key]));
    }
  }
  while (rig.store->append_entries(entries) != Admission::granted) rig.store->maintain();
}

TEST(StoreEntries, OutliveCheckpointsAndPowerCuts) {
  Rig rig(1);
  EntryTexts model;
  for (std::uint64_t record = 1; record <= 150; ++record) {
    change_entries(rig, model);
    rig.flush_all();
    rig.churn(static_cast<int>(rig.draw(8)));
    if (rig.draw(4) == 0) rig.idle();
    if (rig.draw(4) == 0) rig.restart();
    ASSERT_EQ(rig.store->entries().number, record);
    ASSERT_EQ(texts_of(rig.store->entries()), model);
  }
}

TEST(StoreEntries, AreNeitherSeenNorKeptUntilForced) {
  Rig rig(2);
  EntryTexts model;
  change_entries(rig, model);
  EXPECT_EQ(rig.store->entries().number, 0);
  rig.restart();
  EXPECT_TRUE(rig.store->entries().entries.empty());
}

}  // namespace
}  // namespace strake::test

// What the heap gives back to the system, and from which huge pages.
#include "heap/idle_memory.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <thread>
#include <vector>

#include <gtest/gtest.h>

namespace strake::heap {
namespace {

class Idle : public testing::Test {
 protected:
  static constexpr std::size_t pages = 8;
  static constexpr std::size_t hole = 64 << 10;
  static constexpr std::size_t mapped = (pages + 1) * huge_page;
  static constexpr std::byte in_use{7};

  void SetUp() override {
    mapping = mmap(nullptr, mapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    ASSERT_NE(mapping, MAP_FAILED);
    madvise(mapping, mapped, MADV_NOHUGEPAGE);  // Lest the kernel fill the holes again.
    const std::size_t skipped = -reinterpret_cast<std::uintptr_t>(mapping) % huge_page;
    memory = {static_cast<std::byte*>(mapping) + skipped, pages * huge_page};
    std::ranges::fill(memory, in_use);
  }
  void TearDown() override { munmap(mapping, mapped); }

  [[nodiscard]] IdleMemory::Range hole_at(std::size_t page, std::size_t number) const {
    return memory.subspan((page * huge_page) + (2 * number * hole), hole);
  }
  void keep_holes(std::size_t page, std::size_t first, std::size_t count) {
    for (std::size_t i = 0; i < count; ++i) ASSERT_TRUE(idle.keep(hole_at(page, first + i)));
  }
  // For each huge page, how many holes' worth the system has got back.
  [[nodiscard]] std::vector<std::size_t> gone() const {
    const std::size_t system_page = getpagesize();
    std::vector<std::size_t> holes;
    for (std::size_t page = 0; page < pages; ++page) {
      std::vector<unsigned char> resident(huge_page / system_page);
      EXPECT_EQ(mincore(&memory[page * huge_page], huge_page, resident.data()), 0);
      const std::size_t absent =
          std::ranges::count_if(resident, [](unsigned char bits) { return bits % 2 == 0; });
      holes.push_back(absent * system_page / hole);
    }
    return holes;
  }

  void* mapping = nullptr;
  IdleMemory::Range memory;
  IdleMemory idle;
};

using Holes = std::vector<std::size_t>;

TEST_F(Idle, OnlyWhatMustGoesBackAndFromTheEmptiestHugePages) {
  for (std::size_t page = 0; const std::size_t holes : {1, 2, 9, 1, 5, 1, 2, 1}) {
    keep_holes(page++, 0, holes);
  }
  EXPECT_EQ(gone(), Holes(pages));
  idle.release(12 * hole);
  EXPECT_EQ(gone(), (Holes{0, 0, 9, 0, 5, 0, 0, 0}));
  idle.release(memory.size());
  EXPECT_EQ(gone(), (Holes{1, 2, 9, 1, 5, 1, 2, 1}));
  EXPECT_EQ(std::ranges::count(memory, in_use), memory.size() - (22 * hole));
}

TEST_F(Idle, AHugePageThatIsSplitAlreadyGoesFirst) {
  keep_holes(3, 0, 1);
  idle.release(hole);
  keep_holes(3, 1, 2);
  keep_holes(1, 0, 9);
  idle.release(2 * hole);
  EXPECT_EQ(gone(), (Holes{0, 0, 0, 3, 0, 0, 0, 0}));
}

TEST_F(Idle, WhatIsReusedHasZerosAndNoLongerGoesBack) {
  const auto kept = memory.subspan(huge_page - hole, huge_page + (3 * hole));
  ASSERT_TRUE(idle.keep(kept));
  idle.release(hole);
  ASSERT_EQ(gone(), (Holes{0, 32, 0, 0, 0, 0, 0, 0}));
  const auto reused = kept.first(kept.size() - hole);
  idle.reuse(reused);
  EXPECT_EQ(std::ranges::count(reused, std::byte{0}), reused.size());
  std::ranges::fill(reused, in_use);
  idle.release(memory.size());
  EXPECT_EQ(gone(), (Holes{0, 0, 1, 0, 0, 0, 0, 0}));
  EXPECT_EQ(std::ranges::count(memory, in_use), memory.size() - hole);
}

TEST_F(Idle, WhileOneRangeLeavesOnlyItsOwnReuseWaits) {
  static std::function<void(IdleMemory::Range)> meanwhile;
  IdleMemory watched([](IdleMemory::Range range) {
    meanwhile(range);
    return IdleMemory::discard(range);
  });
  ASSERT_TRUE(watched.keep(hole_at(0, 0)) && watched.keep(hole_at(0, 1)));
  const auto use = [&](IdleMemory::Range range) {
    watched.reuse(range);
    std::ranges::fill(range, in_use);
  };
  std::jthread rival;
  meanwhile = [&](IdleMemory::Range leaving) {
    ASSERT_EQ(leaving.data(), hole_at(0, 0).data());
    rival = std::jthread(use, leaving);
    std::jthread(use, hole_at(0, 1)).join();
    std::jthread([&] { EXPECT_TRUE(watched.keep(hole_at(1, 0))); }).join();
  };
  watched.release(hole);
  rival.join();
  EXPECT_EQ(std::ranges::count(memory, in_use), memory.size());
}

}  // namespace
}  // namespace strake::heap

#include <deque>

#include <gtest/gtest.h>

#include "bench/library/vessel.hpp"
#include "bench/run/process.hpp"
#include "support/process.hpp"

namespace strake::bench {
namespace {

TEST(SharedVessel, IsReadByOneProcessForAll) {
  constexpr std::size_t count = 8;
  const Vessel original{Shape(20'000), {ObjectId{5}, ObjectId{3}, ObjectId{9}}, {FileId{2}}};
  const SharedVessel shared;
  const Shared<Counter> askers;
  const Shared<Counter> reads;
  const auto is_shared_whole = [&] {
    askers->add();
    const SharedVessel::Ids ids = shared.get([&] {
      reads->add();
      if (!test::eventually([&] { return askers->get() >= count; })) std::abort();
      return Vessel(original);
    });
    return ids.shape.objects() == original.shape.objects() &&
           std::ranges::equal(ids.assemblies, original.assemblies) &&
           std::ranges::equal(ids.files, original.files);
  };

  std::deque<Process> processes;
  for (std::size_t i = 0; i < count; ++i) {
    processes.emplace_back([&] {
      if (!is_shared_whole()) throw std::runtime_error("the ids differ");
    });
  }
  ASSERT_TRUE(test::eventually([&] { return std::ranges::none_of(processes, &Process::running); }));
  ASSERT_TRUE(std::ranges::none_of(processes, &Process::crashed));
  EXPECT_TRUE(is_shared_whole());
  EXPECT_EQ(reads->get(), 1);
}

}  // namespace
}  // namespace strake::bench

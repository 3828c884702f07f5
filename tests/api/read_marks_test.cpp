// An update's reads from its cache take no mutex, while other threads disclose them.
#include "engine/read_marks.hpp"

#include <mutex>
#include <thread>

#include <gtest/gtest.h>

namespace strake::client {
namespace {

TEST(ReadMarks, EachReadIsEitherTakenOrRefused) {
  const Part part;
  ReadMarks marks;
  std::mutex mutex;
  std::uint64_t taken = 0;
  const std::jthread other([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::yield()) {
      const std::scoped_lock lock(mutex);
      taken |= marks.take().bits;
    }
  });
  for (int round = 0; round < 5000; ++round) {
    std::unique_lock lock(mutex);
    marks.open(1, part, 0);
    lock.unlock();
    std::uint64_t read = 1;
    for (std::size_t slot = 1; marks.mark(slot); ++slot) read |= std::uint64_t{1} << slot;
    lock.lock();
    ASSERT_EQ(std::exchange(taken, 0) | marks.take().bits, read);
  }
}

}  // namespace
}  // namespace strake::client

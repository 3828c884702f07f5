#include "runtime/threads/workers.hpp"

#include <sys/eventfd.h>

#include <latch>

#include <gmock/gmock.h>

#include "runtime/threads/job_pool.hpp"
#include "runtime/threads/timer.hpp"
#include "support/process.hpp"

namespace strake::test {
namespace {

using namespace std::chrono_literals;
using server::Reasons;
namespace reason = server::reason;

// Does `step` in each turn that was asked for.
class PendingReply final : public server::Task {
 public:
  using Step = std::function<void(PendingReply&, Reasons)>;
  using Task::leave;

  explicit PendingReply(Step step) : step_(std::move(step)) {}
  [[nodiscard]] int descriptor() const { return descriptor_.get(); }

 private:
  void run(Reasons reasons) override {
    if ((reasons & ~reason::writable) != 0) step_(*this, reasons);
  }

  const Descriptor descriptor_{eventfd(0, EFD_CLOEXEC)};
  const Step step_;
};

class Turns : public testing::Test {
 protected:
  void start(std::size_t threads) { workers.emplace(threads, alarm); }

  // It has no turn until it asks for one.
  std::shared_ptr<PendingReply> add_unwatched(PendingReply::Step step) {
    auto task = std::make_shared<PendingReply>(std::move(step));
    workers->add(task);
    return task;
  }

  std::shared_ptr<PendingReply> add(PendingReply::Step step) {
    auto task = add_unwatched(std::move(step));
    task->watch(task->descriptor());
    return task;
  }

  Alarm alarm{[] {}};
  std::atomic<int> turns = 0;
  std::string order;
  std::optional<server::Workers> workers;
};

TEST_F(Turns, NoneIsLeftWhileEveryWorkerSleeps) {
  start(3);
  const auto task = add([this](PendingReply& /*task*/, Reasons /*reasons*/) {
    ++turns;
    turns.notify_one();
  });
  for (int round = 0; round < 9000; ++round) {
    if (round % 3 == 0) task->wake();
    if (round % 3 == 1) task->continue_later();
    if (round % 3 == 2) eventfd_write(task->descriptor(), 1);
    turns.wait(round);
  }
  EXPECT_GT(workers->waits().total, 0ns);
}

TEST_F(Turns, OfOneTaskNeverOverlap) {
  start(4);
  std::atomic<bool> inside = false;
  const auto task = add([&](PendingReply& self, Reasons /*reasons*/) {
    EXPECT_FALSE(inside.exchange(true));
    if (++turns < 5000) {
      self.continue_later();
      eventfd_write(self.descriptor(), 1);
    }
    inside = false;
  });
  task->wake();
  EXPECT_TRUE(eventually([&] { return turns >= 5000; }));
  workers.reset();
}

TEST_F(Turns, PassToAnotherWorkerWhileOneIsHeldUp) {
  std::latch released(1);
  std::atomic<bool> held = false;
  start(2);
  add([&](PendingReply& /*task*/, Reasons /*reasons*/) {
    held = true;
    released.wait();
  })->wake();
  ASSERT_TRUE(eventually([&] { return held.load(); }));
  // Both workers are home to some of these, and half are woken while the rest have news.
  std::vector<std::shared_ptr<PendingReply>> others;
  std::array<std::atomic<bool>, 8> served{};
  others.reserve(served.size());
  for (auto& flag : served) {
    others.push_back(add([&flag](PendingReply& /*task*/, Reasons /*reasons*/) { flag = true; }));
  }
  for (std::size_t i = 0; i < others.size(); ++i) {
    i < others.size() / 2 ? others[i]->wake() : void(eventfd_write(others[i]->descriptor(), 1));
  }
  EXPECT_TRUE(eventually([&] { return std::ranges::all_of(served, std::identity()); }));
  released.count_down();
  workers.reset();
}

TEST_F(Turns, InFrontGoBeforeThoseBehind) {
  const Time began = LeaseClock::now();
  start(1);
  const auto note = [this](char letter) {
    return [this, letter](PendingReply& /*task*/, Reasons /*reasons*/) {
      order += letter;
      ++turns;
    };
  };
  const auto handshake = add(note('h'));
  const auto scan = add(note('s'));
  const auto commit = add(note('c'));
  const auto fetch = add(note('f'));
  add([&](PendingReply& self, Reasons reasons) {
    // New tasks have a turn in front. Let those pass, and use up what they earn the tasks behind.
    if ((reasons & reason::spare) == 0) return self.continue_later();
    std::this_thread::sleep_for(LeaseClock::now() - began);
    handshake->continue_later();
    scan->continue_later();
    commit->wake();
    fetch->wake();
  })->wake();
  ASSERT_TRUE(eventually([&] { return turns == 4; }));
  EXPECT_EQ(order, "cfhs");
}

TEST_F(Turns, OfWorkThatHasBegunAlternateWithTheBacklog) {
  start(1);
  std::vector<std::shared_ptr<PendingReply>> tasks;
  for (const char letter : std::string("ffffbb")) {
    tasks.push_back(add_unwatched([this, letter](PendingReply& /*task*/, Reasons /*reasons*/) {
      order += letter;
      ++turns;
    }));
  }
  // There is no news, which would hold the backlog up.
  add_unwatched([tasks](PendingReply& /*task*/, Reasons /*reasons*/) {
    for (std::size_t i = 0; i < tasks.size(); ++i)
      tasks[i]->continue_later(i < 4 ? PendingReply::Work::fresh : PendingReply::Work::begun);
  })->continue_later();
  ASSERT_TRUE(eventually([&] { return turns == 6; }));
  EXPECT_THAT(order, testing::AnyOf("bfbfff", "fbfbff"));
}

TEST_F(Turns, OfBulkWorkGiveWayToAllOthers) {
  using Work = PendingReply::Work;
  constexpr int each = 100;
  Duration took{};
  const Time began = LeaseClock::now();
  start(1);
  std::vector<std::shared_ptr<PendingReply>> tasks;
  for (const char letter : std::string(each, 'b') + std::string(each, 's')) {
    tasks.push_back(add_unwatched([&, letter](PendingReply& /*task*/, Reasons /*reasons*/) {
      order += letter;
      if (letter == 's') took = LeaseClock::now() - began;
      ++turns;
    }));
  }
  add_unwatched([tasks](PendingReply& /*task*/, Reasons /*reasons*/) {
    for (int i = 0; i < 2 * each; ++i)
      tasks[i]->continue_later(i < each ? Work::bulk : Work::begun);
  })->continue_later();
  ASSERT_TRUE(eventually([&] { return turns == 2 * each; }));
  workers.reset();
  const auto passed = std::ranges::count(order.substr(0, order.rfind('s')), 'b');
  EXPECT_LE(passed, 1 + took / server::Workers::fresh_work_interval);
}

TEST_F(Turns, OfBulkWorkGoOnThoughThereIsAlwaysNews) {
  start(1);
  add([](PendingReply& self, Reasons /*reasons*/) { self.wake(); })->wake();
  add_unwatched([this](PendingReply& self, Reasons reasons) {
    EXPECT_EQ(reasons, reason::bulk);
    if (++turns < 10) self.continue_later(PendingReply::Work::bulk);
  })->continue_later(PendingReply::Work::bulk);
  EXPECT_TRUE(eventually([&] { return turns == 10; }));
  workers.reset();
}

TEST_F(Turns, OfTheBacklogGoToAnyWorker) {
  std::latch released(1);
  std::atomic<int> held = 0;
  start(3);
  std::vector<std::shared_ptr<PendingReply>> fresh(6);  // With every pair of a home and a deputy.
  for (auto& task : fresh) {
    task = add_unwatched([this](PendingReply& /*task*/, Reasons reasons) {
      if ((reasons & reason::spare) != 0) ++turns;
    });
  }
  for (int i = 0; i < 2; ++i) {
    add_unwatched([&](PendingReply& /*task*/, Reasons reasons) {
      if ((reasons & reason::spare) == 0) return;
      ++held;
      released.wait();
    })->continue_later(PendingReply::Work::fresh);
  }
  EXPECT_TRUE(eventually([&] { return held == 2; }));
  for (const auto& task : fresh) task->continue_later(PendingReply::Work::fresh);
  EXPECT_TRUE(eventually([&] { return turns == 6; }));
  released.count_down();
  workers.reset();
}

TEST_F(Turns, BehindGoOnThoughThereIsAlwaysNews) {
  start(1);
  add([](PendingReply& self, Reasons /*reasons*/) { eventfd_write(self.descriptor(), 1); })->wake();
  add([this](PendingReply& self, Reasons /*reasons*/) {
    if (++turns < 100) self.continue_later();
  })->continue_later();
  EXPECT_TRUE(eventually([&] { return turns == 100; }));
}

TEST_F(Turns, OfTheBacklogOnlyTrickleWhileThereIsAlwaysNews) {
  constexpr int count = 20;
  std::atomic<bool> busy = false;
  start(1);
  add([&](PendingReply& self, Reasons /*reasons*/) {
    self.wake();
    busy = true;
  })->wake();
  ASSERT_TRUE(eventually([&] { return busy.load(); }));
  const Time began = LeaseClock::now();
  add([this](PendingReply& self, Reasons /*reasons*/) {
    if (++turns < count) self.continue_later(PendingReply::Work::fresh);
  })->continue_later(PendingReply::Work::fresh);
  EXPECT_TRUE(eventually([&] { return turns == count; }));
  EXPECT_GE(LeaseClock::now() - began, (count - 1) * server::Workers::fresh_work_interval);
  EXPECT_EQ(workers->backlog().held, count);
  EXPECT_EQ(workers->backlog().waiting, 0U);
  workers.reset();
}

TEST_F(Turns, BehindAreGivenToATaskThatIsInTheBacklogToo) {
  start(1);
  add_unwatched([this](PendingReply& self, Reasons reasons) {
    if ((reasons & reason::woken) != 0) {
      self.continue_later(PendingReply::Work::fresh);
      self.continue_later();
    } else if ((reasons & reason::spare) != 0) {
      turns += (reasons & reason::start) != 0 ? 10 : 1;
    }
  })->wake();
  EXPECT_TRUE(eventually([&] { return turns == 11; }));
  workers.reset();
}

TEST_F(Turns, BehindDoNotKeepNewsOut) {
  start(1);
  add([](PendingReply& self, Reasons /*reasons*/) { self.continue_later(); })->continue_later();
  add([this](PendingReply& self, Reasons /*reasons*/) {
    if (++turns < 100) eventfd_write(self.descriptor(), 1);
  })->wake();
  EXPECT_TRUE(eventually([&] { return turns == 100; }));
}

TEST_F(Turns, EndWhenTheTaskLeaves) {
  start(1);
  std::weak_ptr<PendingReply> left;
  {
    const auto task = add([this](PendingReply& self, Reasons /*reasons*/) {
      ++turns;
      self.wake();
      self.continue_later();
      self.leave();
    });
    task->wake();
    left = task;
  }
  EXPECT_TRUE(eventually([&] { return left.expired(); }));
  EXPECT_EQ(turns, 1);
}

TEST_F(Turns, GoOnAfterOneHasSoundedTheAlarm) {
  start(1);
  add([](PendingReply& /*task*/, Reasons /*reasons*/) { throw std::bad_alloc(); })->wake();
  add([this](PendingReply& /*task*/, Reasons /*reasons*/) { ++turns; })->wake();
  EXPECT_TRUE(eventually([&] { return turns == 1 && alarm.sounded(); }));
}

TEST_F(Turns, OfATimerComeAtTheSoonestTimeAskedFor) {
  start(2);
  const auto timer = server::Timer::start(*workers, [this] { ++turns; });
  for (int round = 1; round <= 20; ++round) {
    const Time due = LeaseClock::now() + 1ms;
    timer->set(due + 1h);
    timer->set(round == 1 ? Time::min() : due);
    timer->set(due + 2h);
    ASSERT_TRUE(eventually([&] { return turns == round; }));
    EXPECT_TRUE(round == 1 || LeaseClock::now() >= due);
  }
  timer->stop();
}

TEST(JobPools, GrowWhileJobsWaitAndThenShrink) {
  std::atomic<int> begun = 0;
  std::latch disk(1);
  server::JobPool pool({.name = "pool", .most_threads = 5, .longest_idle = 20ms});
  EXPECT_EQ(pool.threads(), 1);
  for (int i = 0; i < 9; ++i) {
    pool.post([&] {
      ++begun;
      disk.wait();
    });
  }
  EXPECT_TRUE(eventually([&] { return begun == 5; }));
  EXPECT_EQ(pool.threads(), 5);
  disk.count_down();
  EXPECT_TRUE(eventually([&] { return begun == 9 && pool.threads() == 1; }));
  pool.post([&] { ++begun; });
  EXPECT_TRUE(eventually([&] { return begun == 10; }));
}

TEST(JobPools, TakeJobsWhileIdleThreadsAreSlowToEnd) {
  constexpr int threads = 4;
  std::latch all_busy(threads);
  std::latch may_end(1);
  std::atomic<bool> ran = false;
  server::JobPool pool({.name = "pool", .most_threads = threads, .longest_idle = 20ms});
  for (int i = 0; i < threads; ++i) {
    pool.post([&] {
      thread_local const std::shared_ptr<std::latch> waits_at_exit(&may_end,
                                                                   std::mem_fn(&std::latch::wait));
      all_busy.arrive_and_wait();
    });
  }
  all_busy.wait();
  const std::jthread poster([&] {
    EXPECT_TRUE(eventually([&] { return pool.threads() == 1; }));
    pool.post([&] { ran = true; });
  });
  EXPECT_TRUE(eventually([&] { return ran.load(); }));
  may_end.count_down();
}

TEST(JobPools, DropWhatHasNotBegunWhenTheyStop) {
  server::JobPool pool({.name = "pool"});
  auto kept = std::make_shared<int>();
  const std::weak_ptr<int> watched = kept;
  pool.stop();
  pool.post([kept = std::move(kept)] { ADD_FAILURE(); });
  EXPECT_TRUE(watched.expired());
  EXPECT_EQ(pool.threads(), 0);
}

}  // namespace
}  // namespace strake::test

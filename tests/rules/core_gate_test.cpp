#include <gmock/gmock.h>

#include "serving/service.hpp"
#include "store/store.hpp"
#include "support/sim_disk.hpp"

namespace strake::test {
namespace {

// The core asks it for the time, so it can fail a thread that is inside.
struct FailingHost final : serving::Host {
  void flush() override {}
  void halt(const std::string& /*reason*/) override {}
  void set_timer(Time /*due*/) override {}
  void defer(serving::Job /*job*/) override {}
  Time now() override {
    if (std::exchange(fails, false)) throw std::bad_alloc();
    return {};
  }

  bool fails = false;
};

// The failure stops the server, which waits for the threads that were on their way into the core.
TEST(CoreGate, AFailureInsideKeepsNobodyOut) {
  SimDisk disk(1);
  Store::create(disk, 1, StoreOptions::tiny());
  Store store(disk, StoreOptions::tiny(), 1);
  FailingHost host;
  serving::Service service({.signing_key = "unused"}, store, host, nullptr);

  host.fails = true;
  EXPECT_THROW(std::ignore = service.on_timer(), std::bad_alloc);
  EXPECT_NE(service.report(), nullptr);
}

}  // namespace
}  // namespace strake::test

#include "server/guarded_server.hpp"

#include "model/limits.hpp"

namespace strake::test {
namespace {

// Sanitizers hold freed memory back, and reserve more address space than any limit allows.
constexpr std::size_t most_growth = (STRAKE_SANITIZED ? 1024 : 128) * limits::mib;
constexpr const char* address_space = STRAKE_SANITIZED ? "--as=unlimited" : "--as=4294967296";

ServerOptions capped(const Command& limits) {
  Command wrapper = {"prlimit", address_space};
  wrapper.insert(wrapper.end(), limits.begin(), limits.end());
  return {.memory = "64MiB", .wrapper = wrapper};
}

}  // namespace

GuardedServer::GuardedServer(const Command& limits)
    : server(capped(limits)),
      database(Database::connect(server.url())),
      file_(database.update([](Transaction& edit) { return edit.create_file("parts"); })),
      counter_(create("0")),
      memory_at_start_(server.peak_memory()),
      bystander_([this](const std::stop_token& stop) { stand_by(stop); }) {
  expect_bystander_served();
}

void GuardedServer::TearDown() {
  expect_bystander_served();
  bystander_ = {};
  EXPECT_LE(server.peak_memory() - memory_at_start_, most_growth);
  server.restart();
  EXPECT_EQ(read(counter_), std::to_string(rounds_));
}

void GuardedServer::expect_bystander_served() {
  const std::uint64_t goal = rounds_ + 3;
  EXPECT_TRUE(eventually([&] { return rounds_ >= goal; })) << server.log();
}

ObjectId GuardedServer::create(std::string_view text) {
  return database.update([&](Transaction& edit) { return edit.create(file_, bytes_of(text)); });
}

std::string GuardedServer::read(ObjectId id) {
  return database.view([&](View& view) { return std::string(text_of(view.read(id))); });
}

void GuardedServer::stand_by(const std::stop_token& stop) {
  try {
    Database own = Database::connect(server.url());
    for (; !stop.stop_requested(); ++rounds_) {
      own.update([&](Transaction& edit) {
        EXPECT_EQ(text_of(edit.read(counter_)), std::to_string(rounds_));
        edit.write(counter_, bytes_of(std::to_string(rounds_ + 1)));
      });
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
    EXPECT_EQ(own.counters().sessions, 1) << "the bystander lost its session";
  } catch (const Error& error) {
    ADD_FAILURE() << "the bystander failed: " << error.what();
  }
}

}  // namespace strake::test

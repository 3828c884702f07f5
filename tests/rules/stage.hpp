#pragma once
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "rules/actor.hpp"

namespace strake::sim {

// A server with default settings, three idle clients and a few quiet objects that all hold "0".
// Time is simulated: it passes only while a test waits. Set STRAKE_TRACE to see every message.
class Stage : public testing::Test {
 public:
  ~Stage() override;

 protected:
  explicit Stage(ServerOptions options = {}, std::uint64_t seed = 1);

  [[nodiscard]] Duration now() { return scheduler.now(); }
  void pass(Duration span) { scheduler.sleep(span); }
  // How long `action` takes.
  Duration timed(const Action& action);

  // Holds up every disk operation that `which` picks, or else every one but a read.
  using Picker = std::function<bool(const SimDisk::Operation&)>;
  void stall_disk(Picker which = {});
  void resume_disk();
  // Waits until the server serves or gives up.
  void start_server();
  void restart_server(Crash how = Crash::power_loss);

  [[nodiscard]] nlohmann::json status();
  [[nodiscard]] std::uint64_t counter(const char* name) { return status().at("counters").at(name); }
  // What a client with an empty cache reads.
  [[nodiscard]] std::string truth(ObjectId id);

  struct Objects {
    FileId file{};  // Holds only p and its neighbour.
    ObjectId p{};
    ObjectId p2{};  // On p's page.
    ObjectId q{};   // In a file of its own, as is r.
    ObjectId r{};
    std::vector<ObjectId> many;  // One on each of many full pages of another file.
  };

  World world;
  Scheduler& scheduler = world.scheduler();
  Server& server = world.server();
  const core::Settings& settings = server.options.core;
  const Duration lease = settings.read_lease;
  const Objects objects = populate();
  const FileId file = objects.file;
  const ObjectId p = objects.p;
  const ObjectId p2 = objects.p2;
  const ObjectId q = objects.q;
  const ObjectId r = objects.r;
  Actor a{world, "a"};
  Actor b{world, "b"};
  Actor c{world, "c"};

 private:
  Objects populate();

  Signal disk_resumed_{scheduler};
};

// Patience is as long as it ever is, so a wait that ends sooner was not ended by overruling.
class PatientStage : public Stage {
 protected:
  explicit PatientStage(ServerOptions options = {}) : Stage(patient(std::move(options))) {}

 private:
  static ServerOptions patient(ServerOptions options) {
    options.core.first_patience = options.core.longest_patience;
    return options;
  }
};

}  // namespace strake::sim

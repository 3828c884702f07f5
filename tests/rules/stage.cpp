#include "rules/stage.hpp"

#include <iostream>

#include "model/address.hpp"

namespace strake::sim {

Stage::Stage(ServerOptions options, std::uint64_t seed) : world(seed, std::move(options)) {
  if (std::getenv("STRAKE_TRACE") != nullptr) {  // NOLINT(concurrency-mt-unsafe)
    scheduler.tracer = [](const std::string& line) { std::cout << line << '\n'; };
  }
}

Stage::~Stage() {
  resume_disk();
  server.machine().resume();
}

Stage::Objects Stage::populate() {
  server.start();
  Objects made = Actor(world, "loader").db.update([](Transaction& txn) {
    const Bytes zero = bytes_of("0");
    Objects fresh{.file = txn.create_file("p")};
    fresh.p = txn.create(fresh.file, zero);
    fresh.p2 = txn.create_near(fresh.p, zero);
    fresh.q = txn.create(txn.create_file("q"), zero);
    fresh.r = txn.create(txn.create_file("r"), zero);
    for (const FileId large = txn.create_file("many"); fresh.many.size() < 12;) {
      const ObjectId id = txn.create(large, zero);
      if (fresh.many.empty() || page_of(id) != page_of(fresh.many.back())) fresh.many.push_back(id);
      txn.create(large, bytes_of(std::string(500, '-')));
    }
    return fresh;
  });
  EXPECT_EQ(page_of(made.p), page_of(made.p2));
  pass(15s);  // Pages that were written lately are not retained.
  return made;
}

Duration Stage::timed(const Action& action) {
  const Duration start = now();
  action();
  return now() - start;
}

void Stage::stall_disk(Picker which) {
  server.before_disk = [this, which = std::move(which)](const SimDisk::Operation& operation) {
    if (which ? which(operation) : operation.kind != SimDisk::Operation::Kind::read)
      disk_resumed_.wait(10min);
    return false;
  };
}

void Stage::resume_disk() {
  server.before_disk = nullptr;
  disk_resumed_.notify();
}

void Stage::start_server() {
  server.start();
  scheduler.wait_until([this] { return server.serving() || !server.running(); }, 1min);
}

void Stage::restart_server(Crash how) {
  server.crash(how);
  resume_disk();
  start_server();
}

nlohmann::json Stage::status() {
  return nlohmann::json::parse(Actor(world, "operator").db.status_json());
}

std::string Stage::truth(ObjectId id) { return Actor(world, "newcomer").read(id); }

}  // namespace strake::sim

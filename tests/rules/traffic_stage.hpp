#pragma once
#include <random>

#include "rules/stage.hpp"

namespace strake::sim {

// For tests that count what a client with an empty cache waits for, and is sent.
class TrafficStage : public PatientStage {
 protected:
  explicit TrafficStage(StoreOptions store = ServerOptions().store) : PatientStage(roomy(store)) {}

  struct Cost {
    std::uint64_t round_trips = 0;
    std::uint64_t messages = 0;
    std::uint64_t bytes = 0;
  };

  template <class Body>
  static Cost cost_of(Database& db, Body body) {
    const Counters before = db.counters();
    body();
    const Counters after = db.counters();
    return {after.round_trips - before.round_trips, after.messages_sent - before.messages_sent,
            after.bytes_received - before.bytes_received};
  }

  template <class Body>
  static Cost cost_of_view(Database& db, Body body) {
    return cost_of(db, [&] { db.view(body); });
  }

  FileId new_file() {
    return a.db.update(
        [&](Transaction& txn) { return txn.create_file(std::to_string(++files_made_)); });
  }

  std::vector<ObjectId> fill(FileId into, std::size_t count, std::size_t size) {
    return a.db.update([&](Transaction& txn) {
      std::vector<ObjectId> ids(count);
      for (ObjectId& id : ids) id = txn.create(into, bytes_of(noise(size)));
      return ids;
    });
  }

  std::string noise(std::size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    return bytes;
  }

  // Leaves the server with no page in memory.
  void leave_all_on_disk() {
    server.options.store = StoreOptions::tiny();
    restart_server();
    cold.exchange();
    server.before_disk = [this](const SimDisk::Operation& operation) {
      disk_reads += operation.kind == SimDisk::Operation::Kind::read ? 1 : 0;
      return false;
    };
  }

  void TearDown() override { resume_disk(); }

  std::size_t disk_reads = 0;
  std::mt19937_64 random{7};  // NOLINT(cert-msc32-c,cert-msc51-cpp): tests must repeat.
  Actor cold{world, "cold", 16 * limits::mib};

 private:
  // Guesses are made only of what is in memory.
  static ServerOptions roomy(const StoreOptions& store) {
    ServerOptions options;
    options.store = store;
    options.store.memory_bytes = 64 * limits::mib;
    return options;
  }

  int files_made_ = 0;
};

}  // namespace strake::sim

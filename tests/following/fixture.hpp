#pragma once
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>
#include <strake/strake.hpp>

#include "support/server_process.hpp"

namespace strake::test {

// A real server with a file of two objects on one page, and two connections to it.
class TwoConnections : public testing::Test {
 protected:
  TwoConnections() {
    writer.update([&](Transaction& tx) {
      file = tx.create_file("parts");
      bolt = tx.create(file, bytes_of("bolt"));
      nut = tx.create(file, bytes_of("nut"));
    });
  }

  // Commits `edit(Transaction&)` on the writer's connection.
  template <class Edit>
  CommitNumber commit(Edit edit) {
    const TransactionId id = writer.new_transaction_id();
    writer.update(edit, {.id = id});
    return writer.outcome(id).commit.value();
  }
  CommitNumber write(ObjectId id, std::string_view text) {
    return commit([&](Transaction& tx) { tx.write(id, bytes_of(text)); });
  }
  nlohmann::json status() { return nlohmann::json::parse(writer.status_json()); }

  ServerProcess server;
  Database writer = Database::connect(server.url());
  Database reader = Database::connect(server.url());
  FileId file{};
  ObjectId bolt{};
  ObjectId nut{};
};

}  // namespace strake::test

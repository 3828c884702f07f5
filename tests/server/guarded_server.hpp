#pragma once
#include <atomic>
#include <thread>

#include <gmock/gmock.h>
#include <strake/strake.hpp>

#include "protocol/failure.hpp"
#include "support/server_process.hpp"

namespace strake::test {

// A server under a cap on memory, with a bystander who commits and reads throughout. Whatever the
// test does to the server, the bystander must keep its session and see no error, the server must
// stay within its memory, and it must then restart with all that was committed.
class GuardedServer : public testing::Test {
 protected:
  explicit GuardedServer(const Command& limits = {});
  void TearDown() override;

  // Returns once the bystander has done a few more rounds.
  void expect_bystander_served();
  [[nodiscard]] ObjectId create(std::string_view text);
  [[nodiscard]] std::string read(ObjectId id);

  ServerProcess server;
  Database database;

 private:
  void stand_by(const std::stop_token& stop);

  FileId file_;
  ObjectId counter_;
  std::size_t memory_at_start_;
  std::atomic<std::uint64_t> rounds_ = 0;
  std::jthread bystander_;
};

[[nodiscard]] inline auto is_failure(protocol::Cause cause, const std::string& words) {
  return testing::AllOf(testing::Field(&protocol::Failure::cause, cause),
                        testing::Field(&protocol::Failure::message, testing::HasSubstr(words)));
}

}  // namespace strake::test

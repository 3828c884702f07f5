#pragma once
#include <strake/strake.hpp>

#include "bench/check/connection.hpp"
#include "bench/work/target.hpp"

// What the targets for Strake have in common.
namespace strake::bench {

// A client's connection, and the attempt that is running on it.
class Workstation {
 public:
  explicit Workstation(const std::string& url)
      : database_(Database::connect(url, {.cache_bytes = client_cache_bytes})) {}

  [[nodiscard]] Database& database() { return database_; }
  // These two are for `body`.
  [[nodiscard]] View& view() const { return *view_; }
  [[nodiscard]] Transaction& transaction() const { return *transaction_; }

  // Reruns `body` until it has committed. A missing or damaged object is a WrongAnswer.
  template <class Body>
  void transact(Connection::Purpose purpose, Body body) {
    try {
      if (purpose == Connection::Purpose::update) {
        database_.update([&](Transaction& transaction) {
          view_ = transaction_ = &transaction;
          body();
        });
      } else {
        database_.view([&](View& view) {
          view_ = &view;
          body();
        });
      }
    } catch (const NotFound& error) {
      throw WrongAnswer(error.what());
    } catch (const Corrupt& error) {
      throw WrongAnswer(error.what());
    }
  }

 private:
  Database database_;
  View* view_ = nullptr;
  Transaction* transaction_ = nullptr;
};

// As Target::cpu_use.
[[nodiscard]] std::optional<CpuUse> strake_cpu_use(const std::string& url);

}  // namespace strake::bench

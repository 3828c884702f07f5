#pragma once
#include "bench/check/connection.hpp"
#include "bench/check/ledger.hpp"
#include "bench/work/target.hpp"

namespace strake::bench {

// Carries out plans on a store, and checks every answer, in attempts that abort too.
class Engineer final : public Client {
 public:
  Engineer(std::unique_ptr<Connection> connection, Shape shape, Ledger& ledger);

  void execute(const Plan& plan, std::uint32_t& attempts) override;
  void inspect(const Tour& tour, std::uint32_t& attempts) override;
  Counters counters() override { return connection_->counters(); }
  std::optional<Watch> watch(std::span<const RunNumber> runs) override {
    return connection_->watch(runs);
  }

 private:
  // What the transaction knows of one run that it reads.
  struct Seen {
    Ledger::Mark floor = 0;
    Ledger::Mark mark = 0;  // As read, or as written.
    RunNumber partner = 0;
    std::uint32_t partner_version = 0;
    std::uint32_t version = 0;  // As read.
  };

  void read(Access& access, const Plan& plan, bool thinks);
  void verify(RunNumber number, const Run& run, bool whole, Seen& seen) const;
  void verify_partners(const Plan& plan) const;
  void write(Access& access, const Plan& plan);
  void note_written(const Revision& revision) const;
  void record(const Plan& plan);

  std::unique_ptr<Connection> connection_;
  Shape shape_;
  Ledger& ledger_;
  std::uint32_t author_;  // Of the present edit.
  std::vector<Run> runs_;
  std::vector<Seen> seen_;
};

}  // namespace strake::bench

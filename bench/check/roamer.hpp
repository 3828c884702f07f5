#pragma once
#include "bench/check/ledger.hpp"
#include "bench/check/ship.hpp"
#include "bench/work/target.hpp"

namespace strake::bench {

// Carries out the trips of `roam` on a store, and checks every answer, in attempts that abort too.
// The ledger follows each assembly and each route.
class Roamer final : public Client {
 public:
  Roamer(std::unique_ptr<ObjectStore> store, const Ship& ship, Ledger& ledger);

  void execute(const Plan& plan, std::uint32_t& attempts) override;
  // Reads whatever is known to have been edited, in the areas that count as the tour's first block.
  void inspect(const Tour& tour, std::uint32_t& attempts) override;
  Counters counters() override { return store_->counters(); }

 private:
  struct Found {
    ObjectId id{};
    Node node;
  };
  // An assembly or a route that the transaction reads.
  struct Subject {
    std::uint32_t place = 0;  // In its area. The route comes after the assemblies.
    Ledger::Mark floor = 0;
    Ledger::Mark mark = 0;  // As read, or as written.
    Found found{};
  };

  void add_subject(std::uint32_t place);
  void verify(Subject& subject, const Found& found) const;
  void record() const;

  [[nodiscard]] Found read(Objects& objects, ObjectId id);
  void browse(Objects& objects, const Node& header, std::size_t opened);
  void follow_route(Objects& objects, const Node& header);

  void write(Objects& objects, ObjectId id, Bytes bytes);
  void edit_assembly(Objects& objects, std::size_t index, Random& random);
  void edit_route(Objects& objects, Random& random);

  std::unique_ptr<ObjectStore> store_;
  const Ship& ship_;
  Ledger& ledger_;
  Random authors_;
  std::uint32_t area_ = 0;  // Of the present transaction, as are the rest.
  std::vector<Subject> subjects_;
  std::vector<Found> parts_;  // Of the opened assemblies in turn, or the links of the route.
  std::vector<ObjectId> ids_;
};

}  // namespace strake::bench

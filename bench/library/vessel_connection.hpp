#pragma once
#include "bench/check/ledger.hpp"
#include "bench/library/vessel.hpp"
#include "bench/library/workstation.hpp"

namespace strake::bench {

// Reads and saves the runs of `yard` in Strake. The other models' connections override its steps.
class VesselConnection : public Connection, protected Access {
 public:
  VesselConnection(const std::string& url, const SharedVessel::Ids& vessel, Model model)
      : station_(url), vessel_(vessel), model_(model) {}

  void prepare(const Plan& plan, const Client& client) override;
  void transact(Purpose purpose, const std::function<void(Access&)>& body) final;
  Counters counters() final { return station_.database().counters(); }
  std::optional<Watch> watch(std::span<const RunNumber> runs) final;

 protected:
  // The last step of each attempt at a plan, and the step after it has committed.
  virtual void finish_attempt() {}
  virtual void record() {}

  void read(std::span<const RunNumber> numbers, std::span<Run> runs) override;
  void save(const Run& old, Revision& revision) override;
  [[nodiscard]] virtual ObjectId find_assembly(RunNumber run) { return known_assembly(run); }

  void read_assemblies(std::span<const RunNumber> numbers, std::span<Run> runs);
  // Those of the slots from `first` that are still empty. Their ids are learned from their
  // assembly, so a miss can take a round trip each step.
  void read_parts(std::span<const RunNumber> numbers, std::span<Run> runs, std::uint32_t first,
                  std::uint32_t count);

  [[nodiscard]] Workstation& station() { return station_; }
  [[nodiscard]] const Shape& shape() const { return vessel_.shape; }
  [[nodiscard]] ObjectId known_assembly(RunNumber run) const { return vessel_.assemblies[run]; }
  // As given to prepare().
  [[nodiscard]] const Plan& plan() const { return *plan_; }
  [[nodiscard]] const Client& client() const { return *client_; }

  // Something that is not a run, whose versions the ledger follows too.
  struct Followed {
    std::uint32_t number = 0;  // Counts the model's such things.
    Ledger::Mark floor = 0;    // From before the transaction.
    Ledger::Mark mark = 0;     // As read, or as written.
  };
  [[nodiscard]] Followed follow(const Ledger& ledger, std::uint32_t number) const {
    return {number, ledger.floor(entry_of(number))};
  }
  // In these objects' headers, `run` is the number and `weight` the author. Throws WrongAnswer.
  void verify(Followed& followed, const Header& read, std::string_view what) const;
  static void advance(Followed& followed, Header& header, std::uint32_t author);
  void record_in(Ledger& ledger, const Followed& followed) const;
  // For Client::saw(), apart from the objects of runs.
  [[nodiscard]] static std::uint64_t other_object(std::uint64_t number) { return ~number; }

 private:
  void glance(std::span<const RunNumber> numbers, std::span<Run> runs) final;
  void scan(const Block& block, const std::function<void(Bytes)>& visit) final;
  [[nodiscard]] RunNumber entry_of(std::uint32_t number) const {
    return shape().top(top_pages * tops_per_page) + number;
  }

  Workstation station_;
  const SharedVessel::Ids& vessel_;
  Model model_;
  const Plan* plan_ = nullptr;
  const Client* client_ = nullptr;
  std::vector<ObjectId> ids_;
  std::vector<Bytes*> places_;  // Where the parts with those ids go.
};

}  // namespace strake::bench

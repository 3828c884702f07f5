#include "bench/library/vessel_target.hpp"

#include "bench/check/engineer.hpp"
#include "bench/library/keys.hpp"
#include "bench/library/refit.hpp"
#include "bench/library/reissue.hpp"
#include "bench/library/spatial.hpp"
#include "bench/library/tangle.hpp"
#include "bench/library/vessel_connection.hpp"

namespace strake::bench {
namespace {

// `share` reads in six steps: the index, the assemblies, and the parts in four.
class ShareConnection final : public VesselConnection {
 public:
  ShareConnection(const std::string& url, const SharedVessel::Ids& vessel)
      : VesselConnection(url, vessel, Model::share),
        index_(index_in(station().database(), Model::share, assemblies_index)) {}

 private:
  ObjectId find_assembly(RunNumber run) override {
    if (!shape().is_in_yard(run)) return known_assembly(run);
    const auto id = station().view().lookup(index_, index_key(run));
    if (!id) wrong_run(run, "the index has lost it");
    return *id;
  }

  void read(std::span<const RunNumber> numbers, std::span<Run> runs) override {
    constexpr std::uint32_t step = 5;
    read_assemblies(numbers, runs);
    for (std::uint32_t first = 0; first < run_parts; first += step) {
      read_parts(numbers, runs, first, std::min(step, run_parts - first));
    }
  }

  IndexId index_;
};

std::unique_ptr<Connection> connect_to(Model model, const std::string& url,
                                       const SharedVessel::Ids& vessel, Ledger& ledger) {
  switch (model) {
    case Model::share: return std::make_unique<ShareConnection>(url, vessel);
    case Model::spatial: return connect_spatial(url, vessel, ledger);
    case Model::keys: return connect_keys(url, vessel, ledger);
    case Model::tangle: return connect_tangle(url, vessel, ledger);
    case Model::refit: return connect_refit(url, vessel, ledger);
    case Model::reissue: return connect_reissue(url, vessel, ledger);
    default: return std::make_unique<VesselConnection>(url, vessel, model);
  }
}

class VesselTarget final : public Target {
 public:
  VesselTarget(std::string url, Model model, std::shared_ptr<const SharedVessel> shared)
      : url_(std::move(url)),
        model_(model),
        shared_(std::move(shared)),
        vessel_(
            shared_->get([this] { return Vessel::read(Workstation(url_).database(), model_); })) {}

  Shape shape() override { return vessel_.shape; }

  std::unique_ptr<Client> connect(const std::string& url, Ledger& ledger) override {
    return std::make_unique<Engineer>(connect_to(model_, url, vessel_, ledger), vessel_.shape,
                                      ledger);
  }

  std::optional<CpuUse> cpu_use() override { return strake_cpu_use(url_); }

 private:
  std::string url_;
  Model model_;
  std::shared_ptr<const SharedVessel> shared_;
  SharedVessel::Ids vessel_;
};

}  // namespace

OpenTarget vessel_opener(Model model) {
  return [model, shared = std::make_shared<const SharedVessel>()](const std::string& url) {
    return std::make_unique<VesselTarget>(url, model, shared);
  };
}

}  // namespace strake::bench

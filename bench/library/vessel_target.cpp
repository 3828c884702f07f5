#include "bench/library/vessel_target.hpp"

#include "bench/check/engineer.hpp"
#include "bench/library/vessel.hpp"
#include "bench/library/workstation.hpp"

namespace strake::bench {
namespace {

// `share` reads in six steps: the index, the assemblies, and the parts in four.
constexpr std::uint32_t parts_per_share_step = 5;

class VesselConnection final : public Connection, Access {
 public:
  VesselConnection(const std::string& url, const SharedVessel::Ids& vessel, Model model)
      : station_(url), vessel_(vessel), model_(model) {
    if (model == Model::share) index_ = station_.database().view(index_of_assemblies);
  }

  void transact(Purpose purpose, const std::function<void(Access&)>& body) override {
    station_.transact(purpose, [&] { body(*this); });
  }

  Counters counters() override { return station_.database().counters(); }

  std::optional<Watch> watch(std::span<const RunNumber> runs) override {
    std::vector<ObjectId> tops;
    for (const RunNumber top : vessel_.shape.tops()) tops.push_back(vessel_.assemblies[top]);
    std::vector<FileId> files;
    for (const RunNumber run : runs) files.push_back(vessel_.files[vessel_.shape.block_of(run)]);
    return station_.database().watch(tops, files);
  }

 private:
  // The ids of parts are learned from their assembly, so a miss can take a round trip each step.
  void read(std::span<const RunNumber> numbers, std::span<Run> runs) override {
    View& view = station_.view();
    ids_.clear();
    for (const RunNumber number : numbers) ids_.push_back(find_assembly(number));
    view.prefetch(ids_);
    for (std::size_t i = 0; i < numbers.size(); ++i) {
      runs[i].assembly = view.read(ids_[i]);
      if (runs[i].assembly.size() != sizeof(Assembly)) wrong_run(numbers[i], "it has no assembly");
    }
    const std::uint32_t step = model_ == Model::share ? parts_per_share_step : run_parts;
    for (std::uint32_t first = 0; first < run_parts; first += step) {
      read_parts(numbers, runs, first, std::min(step, run_parts - first));
    }
  }

  ObjectId find_assembly(RunNumber run) {
    if (!index_ || !vessel_.shape.is_in_yard(run)) return vessel_.assemblies[run];
    const auto id = station_.view().lookup(*index_, index_key(run));
    if (!id) wrong_run(run, "the index has lost it");
    return *id;
  }

  void read_parts(std::span<const RunNumber> numbers, std::span<Run> runs, std::uint32_t first,
                  std::uint32_t count) {
    View& view = station_.view();
    ids_.clear();
    for (std::size_t i = 0; i < numbers.size(); ++i) {
      if (vessel_.shape.is_top(numbers[i])) continue;
      const auto links = load<Assembly>(runs[i].assembly.data()).parts;
      for (const ObjectId link : std::span(links).subspan(first, count)) {
        ids_.push_back(masked(link, model_));
      }
    }
    view.prefetch(ids_);
    auto id = ids_.begin();
    for (std::size_t i = 0; i < numbers.size(); ++i) {
      if (vessel_.shape.is_top(numbers[i])) continue;
      for (Bytes& part : std::span(runs[i].parts).subspan(first, count)) part = view.read(*id++);
    }
  }

  void save(const Run&, Revision& revision) override {
    Transaction& transaction = station_.transaction();
    for (std::uint32_t slot = 0; slot < run_parts; ++slot) {
      const Bytes bytes = revision.parts[slot].bytes();
      ObjectId& link = revision.assembly.parts[slot];
      const ObjectId id = masked(link, model_);
      if (slot == revision.replaced) {
        link = masked(transaction.create_near(id, bytes), model_);
        transaction.erase(id);
      } else if (!bytes.empty()) {
        transaction.write(id, bytes);
      }
    }
    transaction.write(vessel_.assemblies[revision.assembly.header.run], sealed(revision.assembly));
  }

  void scan(const Block& block, const std::function<void(Bytes)>& visit) override {
    View& view = station_.view();
    view.release();
    for (const Entry& entry : view.scan(vessel_.files[block.number])) visit(entry.bytes);
  }

  Workstation station_;
  const SharedVessel::Ids& vessel_;
  Model model_;
  std::optional<IndexId> index_;
  std::vector<ObjectId> ids_;
};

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
    return std::make_unique<Engineer>(std::make_unique<VesselConnection>(url, vessel_, model_),
                                      vessel_.shape, ledger);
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

#include "bench/library/strake_target.hpp"

#include <nlohmann/json.hpp>

#include "bench/check/engineer.hpp"
#include "bench/library/vessel.hpp"

namespace strake::bench {
namespace {

class StrakeConnection final : public Connection, Access {
 public:
  StrakeConnection(const std::string& url, const SharedVessel::Ids& vessel)
      : database_(Database::connect(url, {.cache_bytes = client_cache_bytes})), vessel_(vessel) {}

  void transact(Purpose purpose, const std::function<void(Access&)>& body) override {
    try {
      if (purpose == Purpose::update) {
        database_.update([&](Transaction& transaction) {
          view_ = transaction_ = &transaction;
          body(*this);
        });
      } else {
        database_.view([&](View& view) {
          view_ = &view;
          body(*this);
        });
      }
    } catch (const NotFound& error) {
      throw WrongAnswer(error.what());
    } catch (const Corrupt& error) {
      throw WrongAnswer(error.what());
    }
  }

  Counters counters() override { return database_.counters(); }

  std::optional<Watch> watch(std::span<const RunNumber> runs) override {
    std::vector<ObjectId> tops;
    for (const RunNumber top : vessel_.shape.tops()) tops.push_back(vessel_.assemblies[top]);
    std::vector<FileId> files;
    for (const RunNumber run : runs) files.push_back(vessel_.files[vessel_.shape.block_of(run)]);
    return database_.watch(tops, files);
  }

 private:
  // The ids of parts are learned from their assembly, so a miss can take two round trips.
  void read(std::span<const RunNumber> numbers, std::span<Run> runs) override {
    ids_.clear();
    for (const RunNumber number : numbers) ids_.push_back(vessel_.assemblies[number]);
    view_->prefetch(ids_);
    for (std::size_t i = 0; i < numbers.size(); ++i) runs[i].assembly = view_->read(ids_[i]);

    ids_.clear();
    for (std::size_t i = 0; i < numbers.size(); ++i) {
      if (runs[i].assembly.size() != sizeof(Assembly)) wrong_run(numbers[i], "it has no assembly");
      if (vessel_.shape.is_top(numbers[i])) continue;
      const auto parts = load<Assembly>(runs[i].assembly.data()).parts;
      ids_.insert(ids_.end(), parts.begin(), parts.end());
    }
    view_->prefetch(ids_);
    auto id = ids_.begin();
    for (std::size_t i = 0; i < numbers.size(); ++i) {
      if (vessel_.shape.is_top(numbers[i])) continue;
      for (Bytes& part : runs[i].parts) part = view_->read(*id++);
    }
  }

  void save(const Run&, Revision& revision) override {
    for (std::uint32_t slot = 0; slot < run_parts; ++slot) {
      const Bytes bytes = revision.parts[slot].bytes();
      ObjectId& link = revision.assembly.parts[slot];
      if (slot == revision.replaced) {
        transaction_->erase(std::exchange(link, transaction_->create_near(link, bytes)));
      } else if (!bytes.empty()) {
        transaction_->write(link, bytes);
      }
    }
    transaction_->write(vessel_.assemblies[revision.assembly.header.run],
                        sealed(revision.assembly));
  }

  void scan(const Block& block, const std::function<void(Bytes)>& visit) override {
    view_->release();
    for (const Entry& entry : view_->scan(vessel_.files[block.number])) visit(entry.bytes);
  }

  Database database_;
  const SharedVessel::Ids& vessel_;
  View* view_ = nullptr;
  Transaction* transaction_ = nullptr;
  std::vector<ObjectId> ids_;
};

class StrakeTarget final : public Target {
 public:
  StrakeTarget(std::string url, std::shared_ptr<const SharedVessel> shared)
      : url_(std::move(url)), shared_(std::move(shared)), vessel_(shared_->get([this] {
          Database database = Database::connect(url_, {.cache_bytes = client_cache_bytes});
          return Vessel::read(database);
        })) {}

  Shape shape() override { return vessel_.shape; }

  std::unique_ptr<Client> connect(const std::string& url, Ledger& ledger) override {
    return std::make_unique<Engineer>(std::make_unique<StrakeConnection>(url, vessel_),
                                      vessel_.shape, ledger);
  }

  std::optional<CpuUse> cpu_use() override {
    try {
      Database database = Database::connect(url_, {.timeout = std::chrono::seconds(2)});
      const auto status = nlohmann::json::parse(database.status_json());
      if (!status.contains("cpu_seconds")) return std::nullopt;
      return CpuUse{status["cpu_seconds"], database.new_transaction_id().epoch};
    } catch (const Error&) {
      return std::nullopt;
    }
  }

 private:
  std::string url_;
  std::shared_ptr<const SharedVessel> shared_;
  SharedVessel::Ids vessel_;
};

}  // namespace

OpenTarget strake_opener() {
  return [shared = std::make_shared<const SharedVessel>()](const std::string& url) {
    return std::make_unique<StrakeTarget>(url, shared);
  };
}

}  // namespace strake::bench

#include "bench/library/ship_target.hpp"

#include "bench/check/roamer.hpp"
#include "bench/library/workstation.hpp"

namespace strake::bench {
namespace {

constexpr std::string_view ship_name = "roam";

class StrakeObjects final : public ObjectStore, Objects {
 public:
  explicit StrakeObjects(const std::string& url) : station_(url) {}

  void transact(Connection::Purpose purpose, const std::function<void(Objects&)>& body) override {
    station_.transact(purpose, [&] { body(*this); });
  }
  Counters counters() override { return station_.database().counters(); }

 private:
  Bytes read(ObjectId id) override { return station_.view().read(id); }
  void prefetch(std::span<const ObjectId> ids) override { station_.view().prefetch(ids); }
  void write(ObjectId id, Bytes bytes) override { station_.transaction().write(id, bytes); }
  void erase(ObjectId id) override { station_.transaction().erase(id); }
  ObjectId create_near(ObjectId neighbour, Bytes bytes) override {
    return station_.transaction().create_near(neighbour, bytes);
  }

  void begin_file(const std::string& name) override {
    file_ = station_.transaction().create_file(name);
  }
  ObjectId create(Bytes bytes) override { return station_.transaction().create(file_, bytes); }
  std::optional<ObjectId> root() override { return station_.view().lookup(ship_name); }
  void set_root(ObjectId id) override { station_.transaction().bind(ship_name, id); }

  Workstation station_;
  FileId file_{};
};

class ShipTarget final : public Target {
 public:
  explicit ShipTarget(std::string url)
      : url_(std::move(url)), ship_(Ship::read(*connect_to_ship(url_))) {}

  Shape shape() override { return ship_.shape; }
  std::unique_ptr<Client> connect(const std::string& url, Ledger& ledger) override {
    return std::make_unique<Roamer>(connect_to_ship(url), ship_, ledger);
  }
  std::optional<CpuUse> cpu_use() override { return strake_cpu_use(url_); }

 private:
  std::string url_;
  Ship ship_;
};

}  // namespace

std::unique_ptr<ObjectStore> connect_to_ship(const std::string& url) {
  return std::make_unique<StrakeObjects>(url);
}

std::unique_ptr<Target> open_ship(const std::string& url) {
  return std::make_unique<ShipTarget>(url);
}

}  // namespace strake::bench

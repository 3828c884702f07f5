#include "bench/check/ship.hpp"

#include <random>
#include <unordered_map>

#include <fmt/format.h>

#include "bench/work/parallel.hpp"

namespace strake::bench {
namespace {

constexpr std::uint32_t areas_per_file = 32;

// The root is the size of the model, and then the id of each header.
std::optional<Ship> find_ship(ObjectStore& store) {
  std::optional<Ship> ship;
  store.transact(Connection::Purpose::view, [&](Objects& objects) {
    const auto root = objects.root();
    if (!root) return;
    const Bytes bytes = objects.read(*root);
    ship = {Shape(load<std::uint64_t>(bytes.data())), {}};
    for (std::size_t at = sizeof(std::uint64_t); at < bytes.size(); at += sizeof(ObjectId)) {
      ship->headers.push_back(load<ObjectId>(&bytes[at]));
    }
  });
  return ship;
}

class Shipwright {
 public:
  Shipwright(std::function<std::unique_ptr<ObjectStore>()> connect, Shape shape,
             std::size_t connections)
      : connect_(std::move(connect)),
        shape_(shape),
        connections_(connections),
        headers_(areas_in(shape)),
        links_(headers_.size() * area_assemblies) {}

  void build() {
    const std::string prefix = fmt::format("roam/{:08x}/", std::random_device{}());
    each_area([&](Objects& objects, std::uint32_t area) {
      if (area % areas_per_file == 0) objects.begin_file(prefix + std::to_string(area));
      create_area(objects, area);
    });
    deal_routes();
    each_area([&](Objects& objects, std::uint32_t area) { join_routes(objects, area); });

    std::vector root{ObjectId{shape_.objects()}};
    root.insert(root.end(), headers_.begin(), headers_.end());
    connect_()->transact(Connection::Purpose::update, [&](Objects& objects) {
      objects.begin_file(prefix + "root");
      objects.set_root(objects.create(std::as_bytes(std::span(root))));
    });
  }

 private:
  // The areas of one file share a transaction.
  void each_area(const std::function<void(Objects&, std::uint32_t)>& visit) const {
    Dealer files((headers_.size() + areas_per_file - 1) / areas_per_file);
    in_parallel(connections_, [&](std::size_t) {
      const auto store = connect_();
      while (const auto file = files.next()) {
        store->transact(Connection::Purpose::update, [&](Objects& objects) {
          const std::size_t end = std::min((*file + 1) * areas_per_file, headers_.size());
          for (std::size_t area = *file * areas_per_file; area < end; ++area) visit(objects, area);
        });
      }
    });
  }

  // Its routes are not joined yet.
  void create_area(Objects& objects, std::uint32_t area) {
    static constexpr std::array<ObjectId, 1> no_route{};
    Random random{area};
    std::vector<ObjectId> contents(no_route.begin(), no_route.end());
    for (std::uint32_t number = 0; number < area_assemblies; ++number) {
      std::array<ObjectId, run_parts> parts{};
      std::uint32_t weight = 0;
      for (std::uint32_t slot = 0; slot < run_parts; ++slot) {
        Draft part(random.between(smallest_object, largest_object),
                   std::span(no_route).first(slot == 0 ? 1 : 0));
        weight += part.head().weight = random.word();
        parts[slot] = objects.create(part.finish(random));
      }
      links_[std::size_t{area} * area_assemblies + number] = parts.front();
      Draft assembly(random.between(170, largest_object), parts);
      assembly.head().weight = weight;
      contents.push_back(objects.create(assembly.finish(random)));
    }
    headers_[area] = objects.create(Draft(random.between(600, 700), contents).finish(random));
  }

  // Each two routes have 120 links between them, so every link is used.
  void deal_routes() {
    Random random{'r'};
    std::vector<ObjectId> deck = links_;
    for (std::size_t area = 0, length = 0; area < headers_.size(); ++area) {
      if (area % 2 == 1) {
        length = std::size_t{2} * area_assemblies - length;
      } else {
        const bool paired = area + 1 < headers_.size();
        length = paired ? random.between(shortest_route, longest_route) : deck.size();
      }
      ObjectId last = headers_[area];
      for (std::size_t i = 0; i < length; ++i, deck.pop_back()) {
        std::swap(deck.back(), deck[random.below(deck.size())]);
        last = successors_[last] = deck.back();
      }
      successors_[last] = ObjectId{};
    }
  }

  void join_routes(Objects& objects, std::uint32_t area) const {
    Random random{area, 'j'};
    const auto links =
        std::span(links_).subspan(std::size_t{area} * area_assemblies, area_assemblies);
    std::vector ids(links.begin(), links.end());
    ids.push_back(headers_[area]);
    objects.prefetch(ids);
    for (const ObjectId id : ids) {
      Draft draft{Node(objects.read(id))};
      draft.refer(0, successors_.at(id));
      objects.write(id, draft.finish(random));
    }
  }

  std::function<std::unique_ptr<ObjectStore>()> connect_;
  Shape shape_;
  std::size_t connections_;
  std::vector<ObjectId> headers_;
  std::vector<ObjectId> links_;
  std::unordered_map<ObjectId, ObjectId> successors_;
};

}  // namespace

Ship Ship::read(ObjectStore& store) {
  std::optional<Ship> ship = find_ship(store);
  if (!ship) throw no_model(Model::roam);
  return *std::move(ship);
}

bool load_ship(const std::function<std::unique_ptr<ObjectStore>()>& connect, Shape shape,
               std::size_t connections) {
  if (const auto loaded = find_ship(*connect())) {
    require_size(loaded->shape, shape);
    return false;
  }
  Shipwright(connect, shape, connections).build();
  return true;
}

}  // namespace strake::bench

#include "bench/library/spatial.hpp"

#include <random>

namespace strake::bench {
namespace {

constexpr const char* tree_name = "tree";
constexpr std::uint32_t leaf_runs = 32;
constexpr std::uint32_t leaf_level = tree_levels - 1;

struct TreeNode {
  Header header;
  // The node or drawing below it that its last edit changed, and the version that it gave that.
  std::uint32_t changed = UINT32_MAX;
  std::uint32_t changed_version = 0;
  std::uint32_t payload = 0;
  std::array<ObjectId, leaf_runs> links{};
  ObjectId drawing{};
};

// A drawing is 16 to 128 of these, and a patch replaces one. The newest has the drawing's version.
struct Tile {
  Header header;
  std::uint32_t place = 0;
  std::uint32_t patches = 0;  // Those of all the tiles add up to the drawing's version.
  // A run that the last patch's edit changed, and the version that it gave that run.
  RunNumber run = 0;
  std::uint32_t run_version = 0;
  std::array<std::byte, 220> payload{};
};
static_assert(sizeof(Tile) == 256);
constexpr std::uint32_t most_tiles = 128;

// Numbers the nodes from the root down, and then the drawings. The standard model has an octree.
class TreeShape {
 public:
  explicit TreeShape(const Shape& shape) : runs_(shape.runs()) {
    for (; cover() < runs_; ++fan_out_) {
    }
    runs_under_[leaf_level] = leaf_runs;
    for (auto level = leaf_level; level > 0; --level) {
      runs_under_[level - 1] = runs_under_[level] * fan_out_;
    }
    for (std::uint32_t level = 0; level < tree_levels; ++level) {
      first_[level + 1] = first_[level] + nodes(level);
    }
  }

  [[nodiscard]] std::uint32_t nodes(std::uint32_t level) const {
    return above(runs_ - 1, level) + 1;
  }
  [[nodiscard]] std::uint32_t fan_out(std::uint32_t level) const {
    return level == leaf_level ? leaf_runs : fan_out_;
  }
  // These count within a level.
  [[nodiscard]] std::uint32_t above(RunNumber run, std::uint32_t level) const {
    return static_cast<std::uint32_t>(run / runs_under_[level]);
  }
  [[nodiscard]] std::uint32_t number(std::uint32_t level, std::uint32_t index) const {
    return first_[level] + index;
  }
  [[nodiscard]] std::uint32_t drawing_number(std::uint32_t leaf) const {
    return first_.back() + leaf;
  }

 private:
  [[nodiscard]] std::uint64_t cover() const {
    std::uint64_t runs = leaf_runs;
    for (std::uint32_t level = 0; level < leaf_level; ++level) runs *= fan_out_;
    return runs;
  }

  std::uint32_t runs_;
  std::uint32_t fan_out_ = 2;
  std::array<std::uint64_t, tree_levels> runs_under_{};
  std::array<std::uint32_t, tree_levels + 1> first_{};
};

ObjectId mask(ObjectId id) { return masked(id, Model::spatial); }

std::uint32_t tiles_in(std::uint32_t drawing) {
  return Random{drawing, 't'}.between(16, most_tiles);
}

ObjectId create_drawing(Transaction& transaction, FileId file, std::uint32_t number) {
  Random random{number};
  std::vector<Tile> tiles(tiles_in(number));
  for (std::uint32_t place = 0; place < tiles.size(); ++place) {
    Tile& tile = tiles[place] = {.header = {.run = number, .slot = group_slot}, .place = place};
    random.fill(tile.payload);
    (void)sealed(tile);
  }
  return transaction.create(file, std::as_bytes(std::span(tiles)));
}

class SpatialConnection final : public VesselConnection {
 public:
  SpatialConnection(const std::string& url, const SharedVessel::Ids& vessel, Ledger& ledger)
      : VesselConnection(url, vessel, Model::spatial),
        ledger_(ledger),
        tree_(vessel.shape),
        root_(object_in(station().database(), Model::spatial, tree_name)) {}

  void prepare(const Plan& plan, const Client& client) override {
    VesselConnection::prepare(plan, client);
    // Changed runs come first. Only a top assembly can be before them.
    const auto runs = std::span(plan.runs).subspan(shape().is_top(plan.runs.front()) ? 1 : 0);
    aim_at(runs);
  }

  // Every edit patches a drawing, so the paths to those have every node that has changed.
  void audit(const Tour& tour) override {
    for (std::uint32_t leaf = 0; leaf < tree_.nodes(leaf_level); ++leaf) {
      const std::uint32_t number = tree_.drawing_number(leaf);
      if (number % shape().blocks() != tour.first_block || follow(ledger_, number).floor == 0)
        continue;
      aim_at(std::array{leaf * leaf_runs});
      station().transact(Purpose::view, [&] {
        descend();
        (void)read_drawing();
      });
      tour.objects_read->add(tree_levels + 1);
    }
  }

 private:
  struct Visit {
    std::uint32_t index = 0;
    Followed followed;
    ObjectId id{};
    Bytes bytes;

    [[nodiscard]] TreeNode node() const { return load<TreeNode>(bytes.data()); }
  };

  void aim_at(std::span<const RunNumber> runs) {
    drawn_run_ = runs.front();
    drawing_ = follow(ledger_, tree_.drawing_number(tree_.above(drawn_run_, leaf_level)));
    for (std::uint32_t level = 0; level < tree_levels; ++level) {
      std::vector<Visit>& visits = visits_[level];
      visits.clear();
      for (const RunNumber run : runs) {
        const std::uint32_t index = tree_.above(run, level);
        if (std::ranges::find(visits, index, &Visit::index) != visits.end()) continue;
        visits.push_back({index, follow(ledger_, tree_.number(level, index))});
      }
    }
  }

  [[nodiscard]] Visit& visit_to(std::uint32_t level, std::uint32_t index) {
    return *std::ranges::find(visits_[level], index, &Visit::index);
  }
  [[nodiscard]] Visit& visit_above(RunNumber run, std::uint32_t level) {
    return visit_to(level, tree_.above(run, level));
  }
  // Of a node of a level below the root.
  [[nodiscard]] TreeNode parent_of(std::uint32_t level, const Visit& visit) {
    return visit_to(level - 1, visit.index / tree_.fan_out(level - 1)).node();
  }

  void descend() {
    View& view = station().view();
    for (std::uint32_t level = 0; level < tree_levels; ++level) {
      ids_.clear();
      for (Visit& visit : visits_[level]) {
        visit.id =
            level == 0
                ? root_
                : mask(parent_of(level, visit).links[visit.index % tree_.fan_out(level - 1)]);
        ids_.push_back(visit.id);
      }
      view.prefetch(ids_);
      for (Visit& visit : visits_[level]) {
        visit.bytes = view.read(visit.id);
        const Header header = open_as<TreeNode>(visit.bytes).header;
        verify(visit.followed, header, "a node of the tree");
        if (level > 0) verify_below(parent_of(level, visit), header);
      }
    }
  }

  static void verify_below(const TreeNode& parent, const Header& child) {
    if (parent.changed == child.run && parent.changed_version > child.version) {
      throw WrongAnswer("a node of the tree shows an edit that the level below lacks");
    }
  }

  // Returns its newest tile.
  Tile read_drawing() {
    const TreeNode leaf = visit_above(drawn_run_, leaf_level).node();
    drawing_bytes_ = station().view().read(mask(leaf.drawing));
    const std::uint32_t tiles = tiles_in(drawing_.number);
    if (drawing_bytes_.size() != tiles * sizeof(Tile))
      throw WrongAnswer("a drawing has the wrong size");
    Tile newest;
    std::uint32_t patches = 0;
    for (std::uint32_t place = 0; place < tiles; ++place) {
      const auto tile = open_as<Tile>(tile_bytes(place));
      if (tile.place != place || tile.header.run != drawing_.number) {
        throw WrongAnswer("a patch of a drawing is in the wrong place");
      }
      patches += tile.patches;
      if (place == 0 || tile.header.version > newest.header.version) newest = tile;
    }
    if (patches != newest.header.version) throw WrongAnswer("a drawing has lost a patch");
    verify(drawing_, newest.header, "a drawing");
    verify_below(leaf, newest.header);
    return newest;
  }

  [[nodiscard]] Bytes tile_bytes(std::uint32_t place) const {
    return drawing_bytes_.subspan(place * sizeof(Tile), sizeof(Tile));
  }
  void saw_node(const Visit& visit, Bytes bytes, Sighting::Use use) const {
    client().saw(other_object(std::uint64_t{visit.followed.number} * most_tiles), bytes, use);
  }
  void saw_tile(std::uint32_t place, Bytes bytes, Sighting::Use use) const {
    client().saw(other_object(std::uint64_t{drawing_.number} * most_tiles + place), bytes, use);
  }

  void read(std::span<const RunNumber> numbers, std::span<Run> runs) override {
    // A tour reads only top assemblies.
    if (shape().is_top(numbers.back())) return VesselConnection::read(numbers, runs);
    descend();
    VesselConnection::read(numbers, runs);
    newest_tile_ = read_drawing();
    for (std::size_t i = 0; i < numbers.size(); ++i) {
      const std::uint32_t version = load<Header>(runs[i].assembly.data()).version;
      if (numbers[i] == drawn_run_) drawn_version_ = version;
      if (numbers[i] == newest_tile_.run && version < newest_tile_.run_version) {
        wrong_run(numbers[i], "it lacks an edit that its drawing shows");
      }
    }
    for (const std::vector<Visit>& visits : visits_) {
      for (const Visit& visit : visits) saw_node(visit, visit.bytes, Sighting::read);
    }
    for (std::uint32_t place = 0; place < drawing_bytes_.size() / sizeof(Tile); ++place) {
      saw_tile(place, tile_bytes(place), Sighting::read);
    }
  }

  ObjectId find_assembly(RunNumber run) override {
    if (shape().is_top(run)) return known_assembly(run);
    return mask(visit_above(run, leaf_level).node().links[run % leaf_runs]);
  }

  void finish_attempt() override {
    if (!plan().edits()) return;
    Random random{plan().seed, 's'};
    Header below = patch_drawing(random);
    for (std::uint32_t i = 0; i < plan().levels_rewritten; ++i) {
      Visit& visit = visit_above(drawn_run_, leaf_level - i);
      TreeNode node = visit.node();
      advance(visit.followed, node.header, authors_.word());
      node.changed = below.run;
      node.changed_version = below.version;
      node.payload = random.word();
      const Bytes bytes = sealed(node);
      station().transaction().write(visit.id, bytes);
      saw_node(visit, bytes, Sighting::written);
      below = node.header;
    }
  }

  // Returns the drawing's new header.
  Header patch_drawing(Random& random) {
    const std::uint32_t place = random.below(drawing_bytes_.size() / sizeof(Tile));
    auto tile = load<Tile>(tile_bytes(place).data());
    tile.header = newest_tile_.header;
    advance(drawing_, tile.header, authors_.word());
    ++tile.patches;
    tile.run = drawn_run_;
    tile.run_version = drawn_version_ + 1;
    random.fill(tile.payload);
    const Bytes bytes = sealed(tile);
    const ObjectId id = mask(visit_above(drawn_run_, leaf_level).node().drawing);
    station().transaction().patch(id, place * sizeof(Tile), bytes);
    saw_tile(place, bytes, Sighting::written);
    return tile.header;
  }

  void record() override {
    record_in(ledger_, drawing_);
    for (const std::vector<Visit>& visits : visits_) {
      for (const Visit& visit : visits) record_in(ledger_, visit.followed);
    }
  }

  Ledger& ledger_;
  TreeShape tree_;
  ObjectId root_;
  Random authors_{std::random_device{}()};
  // The rest are of the present transaction.
  std::array<std::vector<Visit>, tree_levels> visits_;
  RunNumber drawn_run_ = 0;
  std::uint32_t drawn_version_ = 0;  // That run's, as read.
  Followed drawing_;
  Bytes drawing_bytes_;
  Tile newest_tile_;
  std::vector<ObjectId> ids_;
};

}  // namespace

void build_tree(const Loading& loading, std::span<const ObjectId> assemblies) {
  constexpr std::uint32_t nodes_per_commit = 128;
  const TreeShape tree(loading.shape);
  Database database = Database::connect(loading.url);
  const auto [nodes, drawings] = database.update([&](Transaction& transaction) {
    return std::pair(transaction.create_file(loading.prefix + tree_name),
                     transaction.create_file(loading.prefix + "drawings"));
  });

  std::vector below(assemblies.begin(), assemblies.end());
  for (std::uint32_t level = tree_levels; level-- > 0;) {
    std::vector<ObjectId> ids(tree.nodes(level));
    const auto create = [&, nodes = nodes, drawings = drawings](
                            Transaction& transaction, std::uint32_t first, std::uint32_t end) {
      for (std::uint32_t index = first; index < end; ++index) {
        TreeNode node{.header = {.run = tree.number(level, index), .slot = group_slot}};
        const auto rest = std::span(below).subspan(std::size_t{index} * tree.fan_out(level));
        std::ranges::transform(rest.first(std::min<std::size_t>(rest.size(), tree.fan_out(level))),
                               node.links.begin(), mask);
        if (level == leaf_level) {
          node.drawing = mask(create_drawing(transaction, drawings, tree.drawing_number(index)));
        }
        ids[index] = transaction.create(nodes, sealed(node));
      }
    };
    if (level == leaf_level) {
      loading.in_stretches(tree.nodes(level), nodes_per_commit, create);
    } else {
      database.update([&](Transaction& transaction) { create(transaction, 0, tree.nodes(level)); });
    }
    below = std::move(ids);
  }
  database.update([&](Transaction& transaction) {
    transaction.bind(loading.prefix + tree_name, below.front());
  });
}

std::unique_ptr<Connection> connect_spatial(const std::string& url, const SharedVessel::Ids& vessel,
                                            Ledger& ledger) {
  return std::make_unique<SpatialConnection>(url, vessel, ledger);
}

}  // namespace strake::bench

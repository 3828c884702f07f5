#include "bench/library/vessel.hpp"

#include <random>
#include <thread>

#include <fmt/format.h>

#include "bench/work/parallel.hpp"

namespace strake::bench {
namespace {

constexpr std::string_view vessel_name = "vessel";
constexpr std::uint32_t model_format = 1;
constexpr std::uint32_t runs_per_commit = 500;

struct Group {
  Header header{.slot = group_slot};
  std::uint16_t height = 0;  // Groups of height 0 link to what the tree is for.
  std::uint16_t count = 0;
  std::array<ObjectId, 32> links{};
};

struct Root {
  Header header{.slot = group_slot};
  std::uint32_t format = model_format;
  std::uint64_t objects = 0;
  std::uint64_t stamp = 0;  // In the names of its files, to tell them from an unfinished load's.
  ObjectId tops{};
  ObjectId blocks{};
  std::array<std::byte, 48> padding{};
};

std::string file_name(const Root& root, std::string_view file) {
  return fmt::format("{}/{:016x}/{}", vessel_name, root.stamp, file);
}

std::string block_name(const Root& root, std::uint32_t block) {
  return file_name(root, fmt::format("block-{}", block));
}

// Returns the root of a tree of groups over `ids`.
ObjectId link_up(Transaction& transaction, FileId file, std::vector<ObjectId> ids) {
  for (std::uint16_t height = 0;; ++height) {
    std::vector<ObjectId> groups;
    for (std::span rest(ids); !rest.empty();) {
      Group group{.height = height};
      group.count = static_cast<std::uint16_t>(std::min(rest.size(), group.links.size()));
      std::ranges::copy(rest.first(group.count), group.links.begin());
      rest = rest.subspan(group.count);
      groups.push_back(transaction.create(file, sealed(group)));
    }
    if (groups.size() == 1) return groups.front();
    ids = std::move(groups);
  }
}

// What the trees with these roots were made over, in order.
std::vector<ObjectId> leaves(View& view, const std::vector<ObjectId>& roots) {
  std::vector<ObjectId> found;
  view.prefetch(roots);
  for (const ObjectId root : roots) {
    std::vector level{root};
    for (bool more = true; more; view.release()) {
      view.prefetch(level);
      std::vector<ObjectId> below;
      for (const ObjectId id : level) {
        const auto group = open_as<Group>(view.read(id));
        below.insert(below.end(), group.links.begin(), group.links.begin() + group.count);
        more = group.height > 0;
      }
      level = std::move(below);
    }
    found.insert(found.end(), level.begin(), level.end());
  }
  return found;
}

ObjectId create_run(Transaction& transaction, FileId file, Revision& run) {
  for (std::uint32_t slot = 0; slot < run_parts; ++slot) {
    run.assembly.parts[slot] = transaction.create(file, run.parts[slot].bytes());
  }
  return transaction.create(file, sealed(run.assembly));
}

ObjectId load_block(Database& database, const Root& root, const Block& block) {
  const Shape shape(root.objects);
  const FileId file = database.update([&](Transaction& transaction) {
    return transaction.create_file(block_name(root, block.number));
  });
  std::vector<ObjectId> assemblies(block.runs);
  Revision run;
  for (std::uint32_t done = 0; done < block.runs; done += runs_per_commit) {
    database.update([&](Transaction& transaction) {
      for (std::uint32_t i = done; i < std::min(done + runs_per_commit, block.runs); ++i) {
        run.make_original(shape, block.first + i);
        assemblies[i] = create_run(transaction, file, run);
      }
    });
  }
  return database.update(
      [&](Transaction& transaction) { return link_up(transaction, file, assemblies); });
}

std::vector<ObjectId> create_tops(Transaction& transaction, const Root& root) {
  const Shape shape(root.objects);
  std::vector<ObjectId> tops;
  Revision top;
  for (std::uint32_t page = 0; page < top_pages; ++page) {
    const FileId file = transaction.create_file(file_name(root, fmt::format("tops-{}", page)));
    for (std::uint32_t i = 0; i < tops_per_page; ++i) {
      top.make_original(shape, shape.top(page * tops_per_page + i));
      const Bytes bytes = sealed(top.assembly);
      tops.push_back(i == 0 ? transaction.create(file, bytes)
                            : transaction.create_near(tops.back(), bytes));
    }
  }
  return tops;
}

std::optional<Root> find_root(View& view) {
  const auto id = view.lookup(vessel_name);
  if (!id) return std::nullopt;
  const Bytes bytes = view.read(*id);
  if (bytes.size() != sizeof(Root) || load<Root>(bytes.data()).format != model_format) {
    throw std::runtime_error(
        "the name \"vessel\" is not a model that this strake-bench made: use a new database");
  }
  return open_as<Root>(bytes);
}

}  // namespace

Vessel Vessel::read(Database& database) {
  return database.view([](View& view) {
    const auto root = find_root(view);
    if (!root) throw std::runtime_error("the database has no model: run `strake-bench load` first");
    Vessel vessel{Shape(root->objects)};
    std::vector<ObjectId> trees = leaves(view, {root->blocks});
    trees.push_back(root->tops);
    vessel.assemblies = leaves(view, trees);
    for (std::uint32_t block = 0; block < vessel.shape.blocks(); ++block) {
      const auto file = view.file(block_name(*root, block));
      if (!file) throw WrongAnswer(fmt::format("block {} has lost its file", block));
      vessel.files.push_back(*file);
    }
    return vessel;
  });
}

SharedVessel::Ids SharedVessel::get(const std::function<Vessel()>& read) const {
  if (summary_->callers.add() == 0) {
    const Vessel vessel = read();
    if (vessel.assemblies.size() > assemblies_.size() || vessel.files.size() > files_.size()) {
      throw std::runtime_error("the model is larger than any that this strake-bench makes");
    }
    std::ranges::copy(vessel.assemblies, &assemblies_[0]);
    std::ranges::copy(vessel.files, &files_[0]);
    summary_->assemblies.add(vessel.assemblies.size());
    summary_->files.add(vessel.files.size());
    summary_->objects.add(vessel.shape.objects());
  }
  while (summary_->objects.get() == 0) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  return {Shape(summary_->objects.get()),
          {&assemblies_[0], summary_->assemblies.get()},
          {&files_[0], summary_->files.get()}};
}

bool load_vessel(const std::string& url, Shape shape, std::size_t connections) {
  Database database = Database::connect(url);
  if (const auto loaded = database.view(find_root)) {
    if (loaded->objects == shape.objects()) return false;
    throw std::runtime_error(fmt::format(
        "the database already has a model of {} objects: use a new database", loaded->objects));
  }

  std::random_device entropy;
  Root root{.objects = shape.objects(), .stamp = std::uint64_t{entropy()} << 32 | entropy()};
  std::vector<ObjectId> blocks(shape.blocks());
  Dealer dealer(blocks.size());
  in_parallel(connections, [&](std::size_t) {
    Database own = Database::connect(url, {.cache_bytes = std::size_t{16} << 20});
    while (const auto block = dealer.next()) {
      blocks[*block] = load_block(own, root, shape.block(*block));
    }
  });

  database.update([&](Transaction& transaction) {
    const FileId file = transaction.create_file(file_name(root, "root"));
    root.tops = link_up(transaction, file, create_tops(transaction, root));
    root.blocks = link_up(transaction, file, blocks);
    transaction.bind(vessel_name, transaction.create(file, sealed(root)));
  });
  return true;
}

}  // namespace strake::bench

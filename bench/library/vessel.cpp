#include "bench/library/vessel.hpp"

#include <random>
#include <thread>

#include <fmt/format.h>

#include "bench/library/keys.hpp"
#include "bench/library/refit.hpp"
#include "bench/library/reissue.hpp"
#include "bench/library/spatial.hpp"
#include "bench/library/tangle.hpp"
#include "bench/work/parallel.hpp"

namespace strake::bench {
namespace {

constexpr std::uint32_t model_format = 1;
constexpr std::uint32_t runs_per_commit = 63 * interleaved_runs;
constexpr std::size_t loader_cache_bytes = std::size_t{16} << 20;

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
  Model model = Model::yard;
  std::array<std::byte, 47> padding{};
};

std::string_view root_name(Model model) { return model == Model::yard ? "vessel" : name_of(model); }

std::string file_name(const Root& root, std::string_view file) {
  return fmt::format("{}/{:016x}/{}", root_name(root.model), root.stamp, file);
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

// What loading the blocks makes, by run.
struct Loaded {
  std::vector<ObjectId> assemblies;
  std::vector<ObjectId> links;  // In `tangle`, from the first run after the catalogue.
  std::vector<ObjectId> parts;  // In `keys` and `reissue`, all of each run's.
};

// Creates consecutive runs with their objects interleaved.
void create_runs(Transaction& transaction, const Root& root, FileId file, RunNumber first,
                 std::uint32_t count, Loaded& loaded) {
  const Shape shape(root.objects);
  std::vector<Revision> runs(count);
  for (std::uint32_t i = 0; i < count; ++i) runs[i].make_original(shape, first + i);
  for (std::uint32_t slot = 0; slot < run_parts; ++slot) {
    for (std::uint32_t i = 0; i < count; ++i) {
      const ObjectId part = transaction.create(file, runs[i].parts[slot].bytes());
      runs[i].assembly.parts[slot] = masked(part, root.model);
      if (!loaded.parts.empty()) loaded.parts[std::size_t{first + i} * run_parts + slot] = part;
    }
  }
  for (std::uint32_t i = 0; i < count; ++i) {
    loaded.assemblies[first + i] = transaction.create(file, sealed(runs[i].assembly));
    if (const RunNumber place = first + i - shape.catalogue_runs(); place < loaded.links.size()) {
      loaded.links[place] = create_link(transaction, file);
    }
  }
}

ObjectId load_block(Database& database, const Root& root, const Block& block, Loaded& loaded) {
  const Shape shape(root.objects);
  const FileId file = database.update([&](Transaction& transaction) {
    return transaction.create_file(block_name(root, block.number));
  });
  const RunNumber block_end = block.first + block.runs;
  for (RunNumber done = block.first; done < block_end; done += runs_per_commit) {
    database.update([&](Transaction& transaction) {
      const RunNumber end = std::min(done + runs_per_commit, block_end);
      for (RunNumber run = done; run < end;) {
        const bool interleaves = root.model == Model::share && shape.is_in_yard(run);
        const std::uint32_t count = interleaves ? std::min(interleaved_runs, end - run) : 1;
        create_runs(transaction, root, file, run, count, loaded);
        run += count;
      }
    });
  }
  const auto own = std::span(loaded.assemblies).subspan(block.first, block.runs);
  return database.update([&](Transaction& transaction) {
    return link_up(transaction, file, {own.begin(), own.end()});
  });
}

void build_index(Database& database, const Root& root, std::span<const ObjectId> assemblies) {
  constexpr std::uint32_t keys_per_commit = 50'000;
  const Shape shape(root.objects);
  const IndexId index = database.update([&](Transaction& transaction) {
    return transaction.create_index(file_name(root, assemblies_index));
  });
  for (RunNumber done = shape.catalogue_runs(); done < shape.runs(); done += keys_per_commit) {
    database.update([&](Transaction& transaction) {
      for (RunNumber run = done; run < std::min(done + keys_per_commit, shape.runs()); ++run) {
        transaction.bind(index, index_key(run), assemblies[run]);
      }
    });
  }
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

std::optional<Root> find_root(View& view, Model model) {
  const auto id = view.lookup(root_name(model));
  if (!id) return std::nullopt;
  const Bytes bytes = view.read(*id);
  if (bytes.size() != sizeof(Root) || load<Root>(bytes.data()).format != model_format) {
    throw std::runtime_error(fmt::format(
        "the name \"{}\" is not a model that this strake-bench made: use a new database",
        root_name(model)));
  }
  return open_as<Root>(bytes);
}

// `find` takes a view and the full name.
template <class Find>
auto find_in(Database& database, Model model, std::string_view name, Find find) {
  return database.view([&](View& view) {
    const auto root = find_root(view, model);
    const auto found = root ? find(view, file_name(*root, name)) : std::nullopt;
    if (!found) throw WrongAnswer(fmt::format("the model has lost its {}", name));
    return *found;
  });
}

}  // namespace

void Loading::in_stretches(
    std::uint32_t count, std::uint32_t each,
    const std::function<void(Transaction&, std::uint32_t, std::uint32_t)>& body,
    std::uint32_t skipped) const {
  // Each connection has one long range, so that they seldom meet.
  in_parallel(connections, [&](std::size_t connection) {
    Database database = Database::connect(url, {.cache_bytes = loader_cache_bytes});
    const std::uint32_t end = range_start(count, connection + 1);
    for (auto first = range_start(count, connection) + skipped; first < end; first += each) {
      database.update(
          [&](Transaction& transaction) { body(transaction, first, std::min(first + each, end)); });
    }
  });
}

IndexId index_in(Database& database, Model model, std::string_view name) {
  return find_in(database, model, name,
                 [](View& view, const auto& full) { return view.index(full); });
}

FileId file_in(Database& database, Model model, std::string_view name) {
  return find_in(database, model, name,
                 [](View& view, const auto& full) { return view.file(full); });
}

ObjectId object_in(Database& database, Model model, std::string_view name) {
  return find_in(database, model, name,
                 [](View& view, const auto& full) { return view.lookup(full); });
}

std::string index_key(RunNumber run) { return fmt::format("A{:09}", run); }

void Loading::fill_index(
    std::string_view name,
    const std::function<void(Transaction&, IndexId, std::size_t)>& bind) const {
  constexpr std::uint32_t runs_per_commit = 1000;
  const std::uint32_t runs = shape.runs();
  IndexId index{};
  const auto bind_runs = [&](Transaction& transaction, RunNumber first, RunNumber end) {
    for (auto at = std::size_t{first} * run_parts; at < std::size_t{end} * run_parts; ++at) {
      bind(transaction, index, at);
    }
  };
  // In an empty index, all connections would fill the same leaf, and overrule each other until they
  // timed out. So the transaction that creates it gives each range several leaves to start from.
  const auto seeded = static_cast<std::uint32_t>(std::max<std::size_t>(8000 / connections, 100));
  Database::connect(url).update([&](Transaction& transaction) {
    index = transaction.create_index(prefix + std::string(name));
    for (std::size_t connection = 0; connection < connections; ++connection) {
      const RunNumber first = range_start(runs, connection);
      bind_runs(transaction, first, std::min(first + seeded, range_start(runs, connection + 1)));
    }
  });
  in_stretches(runs, runs_per_commit, bind_runs, seeded);
}

Vessel Vessel::read(Database& database, Model model) {
  return database.view([&](View& view) {
    const auto root = find_root(view, model);
    if (!root) throw no_model(model);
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

bool load_vessel(const std::string& url, Model model, Shape shape, std::size_t connections) {
  Database database = Database::connect(url);
  if (const auto found = database.view([&](View& view) { return find_root(view, model); })) {
    require_size(Shape(found->objects), shape);
    return false;
  }

  std::random_device entropy;
  Root root{.objects = shape.objects(),
            .stamp = std::uint64_t{entropy()} << 32 | entropy(),
            .model = model};
  std::vector<ObjectId> blocks(shape.blocks());
  Loaded loaded;
  loaded.assemblies.resize(shape.runs());
  if (model == Model::tangle) loaded.links.resize(shape.links());
  if (model == Model::keys || model == Model::reissue) {
    loaded.parts.resize(std::size_t{shape.runs()} * run_parts);
  }
  Dealer dealer(blocks.size());
  in_parallel(connections, [&](std::size_t) {
    Database own = Database::connect(url, {.cache_bytes = loader_cache_bytes});
    while (const auto block = dealer.next()) {
      blocks[*block] = load_block(own, root, shape.block(*block), loaded);
    }
  });
  const Loading loading{url, connections, shape, file_name(root, "")};
  if (model == Model::share) build_index(database, root, loaded.assemblies);
  if (model == Model::spatial) build_tree(loading, loaded.assemblies);
  if (model == Model::keys) name_parts(loading, loaded.assemblies, loaded.parts);
  if (model == Model::tangle) join_chains(loading, loaded.links);
  if (model == Model::refit) build_spools(loading);
  if (model == Model::reissue) index_parts(loading, loaded.parts);

  database.update([&](Transaction& transaction) {
    const FileId file = transaction.create_file(file_name(root, "root"));
    root.tops = link_up(transaction, file, create_tops(transaction, root));
    root.blocks = link_up(transaction, file, blocks);
    transaction.bind(root_name(model), transaction.create(file, sealed(root)));
  });
  return true;
}

}  // namespace strake::bench

#include "bench/library/reissue.hpp"

#include <bit>

#include <fmt/compile.h>
#include <fmt/format.h>

namespace strake::bench {
namespace {

constexpr std::uint32_t most_replaced = 3;  // Parts of a run, in one edit.
constexpr std::uint32_t range_length = 20;
constexpr std::array type_names{"plate", "stiffener", "bracket", "pipe", "flange", "valve"};

ObjectId remask(ObjectId id) { return masked(id, Model::reissue); }

std::string run_prefix(const Shape& shape, RunNumber run) {
  return fmt::format(FMT_COMPILE("B{:04}/{:07}/"), shape.block_of(run), run);
}

// What a part's keys follow from.
struct Tag {
  RunNumber run = 0;
  std::uint32_t slot = 0;
  std::uint64_t serial = 0;  // When it was issued, in nanoseconds. Zero if it was loaded.

  [[nodiscard]] static Tag loaded(std::uint32_t number) {
    return {number / run_parts, number % run_parts};
  }
  // Once a part has been written, its serial number follows its header.
  [[nodiscard]] static Tag of(Bytes part) {
    const Header header = open_object(part);
    return {header.run, header.slot,
            header.version == 0 ? 0 : load<std::uint64_t>(&part[sizeof header])};
  }
  void stamp(Part& part) const {
    store(&part.content[sizeof(Header)], serial);
    seal({part.content.data(), part.size});
  }

  [[nodiscard]] std::uint32_t number() const { return (run * run_parts) + slot; }
  [[nodiscard]] std::uint64_t guid() const { return Random{number(), serial, 'g'}.next(); }
  [[nodiscard]] std::string_view type() const {
    const auto rank =
        std::countr_zero(Random{number(), 't'}.next() | 1U << (type_names.size() - 1));
    return type_names.at(static_cast<std::size_t>(rank));
  }
  [[nodiscard]] std::string key(PartIndex index, const Shape& shape) const {
    switch (index) {
      case PartIndex::name:
        return fmt::format(FMT_COMPILE("{}{:02}-{:04x}"), run_prefix(shape, run), slot,
                           guid() >> 48);
      case PartIndex::guid: return fmt::format(FMT_COMPILE("{:016x}{:08x}"), guid(), number());
      case PartIndex::serial: return fmt::format(FMT_COMPILE("{:016x}{:08x}"), serial, number());
      case PartIndex::type: break;
    }
    return fmt::format(FMT_COMPILE("{}/{:016x}{:08x}"), type(), serial, number());
  }
};

class ReissueConnection final : public VesselConnection {
 public:
  ReissueConnection(const std::string& url, const SharedVessel::Ids& vessel, Ledger& ledger)
      : VesselConnection(url, vessel, Model::reissue), ledger_(ledger) {
    for (const PartIndex index : part_indexes) {
      ids_.push_back(index_in(station().database(), Model::reissue, name_of(index)));
    }
  }

  void prepare(const Plan& plan, const Client& client) override {
    VesselConnection::prepare(plan, client);
    newest_before_ = ledger_.newest_entry();
  }

  void audit(const Tour& tour) override {
    const Block block = shape().block(tour.first_block);
    std::vector<RunNumber> edited;
    for (RunNumber run = block.first; run < block.first + block.runs; ++run) {
      if (ledger_.floor(run) != 0) edited.push_back(run);
    }
    std::vector<Run> runs(edited.size());
    station().transact(Purpose::view, [&] {
      VesselConnection::read(edited, runs);
      for (const PartIndex index : part_indexes) audit_keys(index, runs);
    });
    if (tour.reads_tops) audit_counts();
  }

 private:
  [[nodiscard]] IndexId id_of(PartIndex index) const {
    return ids_[static_cast<std::size_t>(index)];
  }
  [[nodiscard]] static ObjectId part_in(const Run& run, std::uint32_t slot) {
    return remask(load<Assembly>(run.assembly.data()).parts[slot]);
  }
  static void expect_key(const Run& run, std::uint32_t slot, std::optional<ObjectId> found) {
    if (found == part_in(run, slot)) return;
    wrong_run(load<Header>(run.assembly.data()).run, "a part's key does not lead to it");
  }

  void read(std::span<const RunNumber> numbers, std::span<Run> runs) override {
    VesselConnection::read(numbers, runs);
    // A tour reads only top assemblies.
    if (numbers.empty() || shape().is_top(numbers.back())) return;
    if (plan().lookups > 0) {  // It fills the cache.
      for (const Run& run : runs.first(numbers.size())) list_names(run);
      return;
    }
    search(runs.first(numbers.size()).subspan(shape().is_top(numbers.front()) ? 1 : 0));
  }

  void search(std::span<const Run> runs) {
    Random random{plan().seed, 'i'};
    const auto any_run = [&]() -> const Run& { return runs[random.below(runs.size())]; };
    for (std::uint32_t left = random.between(4, 12); left > 0; --left) {
      const Run& run = any_run();
      const std::uint32_t slot = random.below(run_parts);
      const PartIndex index = random.chance(0.125) ? PartIndex::guid : PartIndex::name;
      const std::string key = Tag::of(run.parts[slot]).key(index, shape());
      expect_key(run, slot, station().view().lookup(id_of(index), key));
    }
    const double range = random.unit();
    if (range < 0.3) return list_names(any_run());
    if (plan().edits()) return;
    if (range < 0.35) return list_type(any_run(), random.below(run_parts));
    if (range < 0.4 || plan().reads_newest) list_newest();
  }

  void list_names(const Run& run) {
    const RunNumber number = load<Header>(run.assembly.data()).run;
    std::uint32_t slot = 0;
    for (const auto& [key, id] : station().view().scan(
             id_of(PartIndex::name), KeyRange::prefix(run_prefix(shape(), number)))) {
      if (slot == run_parts || key != Tag::of(run.parts[slot]).key(PartIndex::name, shape())) {
        wrong_run(number, "its names are not those of its parts");
      }
      expect_key(run, slot++, id);
    }
    if (slot != run_parts) wrong_run(number, "its names are not those of its parts");
  }

  // The parts of one's type that were issued next.
  void list_type(const Run& run, std::uint32_t slot) {
    list(PartIndex::type, {Tag::of(run.parts[slot]).key(PartIndex::type, shape())},
         Order::ascending);
    expect_key(run, slot, listed_.empty() ? std::nullopt : std::optional(listed_.front()));
  }

  void list_newest() {
    list(PartIndex::serial, {}, Order::descending);
    if (listed_.size() < range_length ||
        Tag::of(station().view().read(listed_.front())).serial < newest_before_) {
      throw WrongAnswer("the newest serial numbers lack an acknowledged edit");
    }
  }

  // Reads the first parts of a range, each of which must have the key that led to it.
  void list(PartIndex index, const KeyRange& range, Order order) {
    View& view = station().view();
    listed_.clear();
    std::vector<std::string> keys;
    for (const auto& [key, id] : view.scan(id_of(index), range, order)) {
      if (!keys.empty() && (order == Order::ascending ? key <= keys.back() : key >= keys.back())) {
        throw WrongAnswer("a range of keys is out of order");
      }
      keys.emplace_back(key);
      listed_.push_back(id);
      if (keys.size() == range_length) break;
    }
    view.prefetch(listed_);
    for (std::size_t i = 0; i < keys.size(); ++i) {
      const Bytes part = view.read(listed_[i]);
      const Tag tag = Tag::of(part);
      if (tag.key(index, shape()) != keys[i]) wrong_run(tag.run, "a foreign key leads to its part");
      client().saw((std::uint64_t{tag.run} * run_objects) + tag.slot, part, Sighting::read);
    }
  }

  void save(const Run& old, Revision& revision) override {
    const RunNumber run = revision.assembly.header.run;
    const std::uint32_t replaced =
        revision.replaced ? Random{plan().seed, run, 'n'}.between(1, most_replaced) : 0;
    const std::uint32_t first = std::exchange(revision.replaced, std::nullopt).value_or(0);
    for (std::uint32_t step = 0; step < run_parts; ++step) {
      const std::uint32_t slot = (first + step) % run_parts;
      Part& part = revision.parts[slot];
      if (part.size == 0) continue;
      const Tag tag = Tag::of(old.parts[slot]);
      ObjectId& link = revision.assembly.parts[slot];
      if (step < replaced) {
        link = remask(replace(remask(link), tag, part));
      } else {
        tag.stamp(part);
        station().transaction().write(remask(link), part.bytes());
      }
    }
    station().transaction().write(known_assembly(run), sealed(revision.assembly));
  }

  // Gives the successor's id.
  ObjectId replace(ObjectId id, const Tag& old, Part& part) {
    const std::chrono::nanoseconds now = std::chrono::system_clock::now().time_since_epoch();
    issued_ = std::max(static_cast<std::uint64_t>(now.count()), old.serial + 1);
    const Tag tag{old.run, old.slot, issued_};
    tag.stamp(part);
    Transaction& transaction = station().transaction();
    const ObjectId successor = transaction.create_near(id, part.bytes());
    transaction.erase(id);
    try {
      for (const PartIndex index : part_indexes) {
        transaction.unbind(id_of(index), old.key(index, shape()));
        transaction.bind(id_of(index), tag.key(index, shape()), successor);
      }
    } catch (const AlreadyExists&) {
      wrong_run(old.run, "a new part's key was bound already");
    }
    return successor;
  }

  void record() override {
    if (issued_ != 0) ledger_.note_entry(std::exchange(issued_, 0));
  }

  void audit_keys(PartIndex index, std::span<const Run> runs) {
    std::vector<std::string> keys;
    for (const Run& run : runs) {
      for (const Bytes part : run.parts) keys.push_back(Tag::of(part).key(index, shape()));
    }
    const View::Found found = station().view().lookup_many(id_of(index), keys);
    for (std::uint32_t i = 0; i < found.size(); ++i) {
      expect_key(runs[i / run_parts], i % run_parts, found[i]);
    }
  }

  // Finds the keys of erased parts, if any were left.
  void audit_counts() {
    const std::uint64_t parts = std::uint64_t{shape().runs()} * run_parts;
    for (const PartIndex index : part_indexes) {
      station().transact(Purpose::view, [&] {
        View& view = station().view();
        std::uint64_t keys = 0;
        for ([[maybe_unused]] const auto& binding : view.scan(id_of(index))) {
          if (++keys % 100'000 == 0) view.release();
        }
        if (keys == parts) return;
        throw WrongAnswer(
            fmt::format("the index by {} has {} keys for {} parts", name_of(index), keys, parts));
      });
    }
  }

  Ledger& ledger_;
  std::vector<IndexId> ids_;  // By PartIndex.
  // The rest are of the present transaction.
  std::uint64_t newest_before_ = 0;
  std::uint64_t issued_ = 0;  // The last serial number that it gave.
  std::vector<ObjectId> listed_;
};

// The numbers of the parts as loaded, in the order of their keys.
std::vector<std::uint32_t> in_order_of(PartIndex index, std::size_t parts) {
  std::vector<std::uint32_t> numbers(parts);
  std::iota(numbers.begin(), numbers.end(), 0);
  const auto sort_by = [&](auto rank_of) {
    std::vector<std::pair<std::uint64_t, std::uint32_t>> ranked;
    ranked.reserve(parts);
    for (const std::uint32_t number : numbers) {
      ranked.emplace_back(rank_of(Tag::loaded(number)), number);
    }
    std::ranges::sort(ranked);
    std::ranges::transform(ranked, numbers.begin(), [](const auto& one) { return one.second; });
  };
  if (index == PartIndex::guid) sort_by([](const Tag& tag) { return tag.guid(); });
  if (index == PartIndex::type) {
    sort_by([](const Tag& tag) { return std::uint64_t(tag.type()[0] << 8 | tag.type()[1]); });
  }
  return numbers;
}

}  // namespace

const char* name_of(PartIndex index) {
  static constexpr std::array names{"name", "guid", "serial", "type"};
  return names.at(static_cast<std::size_t>(index));
}

void index_parts(const Loading& loading, std::span<const ObjectId> parts) {
  for (const PartIndex index : part_indexes) {
    const std::vector<std::uint32_t> order = in_order_of(index, parts.size());
    loading.fill_index(name_of(index), [&](Transaction& transaction, IndexId id, std::size_t at) {
      transaction.bind(id, Tag::loaded(order[at]).key(index, loading.shape), parts[order[at]]);
    });
  }
}

std::unique_ptr<Connection> connect_reissue(const std::string& url, const SharedVessel::Ids& vessel,
                                            Ledger& ledger) {
  return std::make_unique<ReissueConnection>(url, vessel, ledger);
}

}  // namespace strake::bench

// A real CAD model, stored as an object for each entity, and opened from far away.
#include <fstream>
#include <sstream>
#include <unordered_map>
#include <unordered_set>

#include <fmt/format.h>

#include "bench/paths/far.hpp"
#include "bench/paths/ifc.hpp"
#include "bench/work/parallel.hpp"

namespace strake::bench {
namespace {

constexpr std::size_t most_elements_opened = 300;
constexpr std::size_t elements_at_once = 32;

// What a program tells the library of the entities that it is about to read.
enum class Aid : std::uint8_t { none, each_level, hint };
constexpr std::array aid_names{"", ", prefetching each level", " with a hint"};

// An object is a count of references, their ids, and the entity's text.
class StoredModel {
 public:
  StoredModel(Lab& lab, ifc::Entities entities)
      : entities_(std::move(entities)),
        ids_(entities_.size()),
        by_global_id_(lab.new_index()),
        file_(lab.new_file()) {
    const IndexId by_type = lab.new_index();
    const auto began = Clock::now();
    each_entity(lab, [&](Transaction& update, std::size_t place) {
      ids_[place] = update.reserve(file_, encode(place).size());
    });
    each_entity(lab, [&](Transaction& update, std::size_t place) {
      const ifc::Entity& entity = entities_[place];
      update.create_at(ids_[place], encode(place));
      update.bind(by_type, fmt::format("{}/{:08}", entity.type(), place), ids_[place]);
      if (const auto key = entity.global_id()) update.rebind(by_global_id_, *key, ids_[place]);
    });
    lab.report({"load a CAD model", "entity", 1, static_cast<double>(ids_.size()),
                seconds_in(Clock::now() - began)});
    for (std::size_t place = 0; place < ids_.size(); ++place) places_[ids_[place]] = place;
  }

  struct Opened {
    std::size_t entities = 0;
    std::size_t bytes = 0;
  };

  // Finds an element by its GlobalId, and reads all that it refers to, a level at a time.
  Opened open(View& view, std::size_t element, Aid aid) const {
    const auto root = view.lookup(by_global_id_, entities_[element].global_id().value_or(""));
    if (!root) throw WrongAnswer("the index has lost an element");
    if (aid == Aid::hint) view.prefetch({&*root, 1}, Follow{});
    Opened opened;
    std::unordered_set seen{*root};
    for (std::vector level{*root}; !level.empty();) {
      if (aid == Aid::each_level) view.prefetch(level);
      for (const ObjectId id : std::exchange(level, {})) {
        const Bytes bytes = view.read(id);
        if (!std::ranges::equal(bytes, encode(places_.at(id))))
          throw WrongAnswer("an entity has changed");
        opened = {opened.entities + 1, opened.bytes + bytes.size()};
        for (std::size_t i = 1; i <= load<std::uint64_t>(bytes.data()); ++i) {
          const auto reference = load<ObjectId>(&bytes[i * sizeof(ObjectId)]);
          if (seen.insert(reference).second) level.push_back(reference);
        }
      }
    }
    return opened;
  }

  // Says how many entities it read.
  std::size_t scan(View& view) const {
    return expect(count_of(view.scan(file_)), ids_.size(), "entities");
  }

 private:
  void each_entity(Lab& lab, const std::function<void(Transaction&, std::size_t)>& change) const {
    constexpr std::size_t per_commit = 20'000;
    for (std::size_t first = 0; first < ids_.size(); first += per_commit) {
      lab.database().update([&](Transaction& update) {
        for (auto place = first; place < std::min(first + per_commit, ids_.size()); ++place)
          change(update, place);
      });
    }
  }

  [[nodiscard]] std::vector<std::byte> encode(std::size_t place) const {
    const auto& [text, references] = entities_[place];
    std::vector words{ObjectId{references.size()}};
    for (const std::size_t reference : references) words.push_back(ids_[reference]);
    std::vector<std::byte> bytes(words.size() * sizeof(ObjectId) + text.size());
    const auto end = std::ranges::copy(std::as_bytes(std::span(words)), bytes.begin()).out;
    std::ranges::copy(bytes_of(text), end);
    return bytes;
  }

  ifc::Entities entities_;
  std::vector<ObjectId> ids_;  // By place.
  std::unordered_map<ObjectId, std::size_t> places_;
  IndexId by_global_id_;
  FileId file_;
};

// Each on a new connection. Reports the means.
void open_elements(Lab& lab, const StoredModel& model, std::span<const std::size_t> elements,
                   Aid aid) {
  const FarSite site(lab);
  const std::size_t count = std::min(elements.size(), lab.sized(most_elements_opened));
  Counter microseconds;
  Counter round_trips;
  Counter most_round_trips;
  Counter received;
  Counter lacked;
  Counter entities;
  Dealer dealer(count);
  in_parallel(elements_at_once, [&](std::size_t) {
    while (const auto turn = dealer.next()) {
      const std::size_t element = elements[*turn * elements.size() / count];
      Database database = site.connect();
      StoredModel::Opened opened;
      const auto [seconds, traffic] = Outlay::of(database, [&] {
        opened = database.view([&](View& view) { return model.open(view, element, aid); });
      });
      microseconds.add(static_cast<std::uint64_t>(seconds * 1e6));
      round_trips.add(traffic.round_trips);
      most_round_trips.raise_to(traffic.round_trips);
      received.add(traffic.bytes_received);
      lacked.add(opened.bytes);
      entities.add(opened.entities);
    }
  });
  const auto mean = [&](const Counter& sum) {
    return static_cast<double>(sum.get()) / static_cast<double>(count);
  };
  lab.report({fmt::format("far, open an element{}", aid_names.at(static_cast<std::size_t>(aid))),
              "entity",
              count,
              mean(entities),
              mean(microseconds) / 1e6,
              {{"round_trips", mean(round_trips)},
               {"most_round_trips", most_round_trips.get()},
               {"bytes_received", mean(received)},
               {"bytes_lacked", mean(lacked)}}});
}

void open_over_a_slow_link(Lab& lab, const StoredModel& model) {
  const FarSite site(lab, FarSite::slow_link);
  Database database = site.connect();
  std::size_t entities = 0;
  const Outlay outlay = Outlay::of(
      database, [&] { entities = database.view([&](View& view) { return model.scan(view); }); });
  const Counters counters = database.counters();
  lab.report({"slow link, scan the model",
              "entity",
              1,
              static_cast<double>(entities),
              outlay.seconds,
              {{"bytes_on_the_link", counters.bytes_received}}});
}

}  // namespace

void time_cad_model(Lab& lab) {
  if (lab.ifc_file().empty()) return;
  std::ostringstream file;
  file << std::ifstream(lab.ifc_file()).rdbuf();
  ifc::Entities entities = ifc::parse(file.view());
  const std::vector<std::size_t> elements = ifc::elements(entities);
  if (elements.empty()) throw std::runtime_error("the IFC file has no element with a shape");
  const StoredModel model(lab, std::move(entities));
  for (const Aid aid : {Aid::none, Aid::each_level, Aid::hint})
    open_elements(lab, model, elements, aid);
  open_over_a_slow_link(lab, model);
}

}  // namespace strake::bench

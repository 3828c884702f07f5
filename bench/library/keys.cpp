#include "bench/library/keys.hpp"

#include <charconv>

#include <fmt/format.h>

namespace strake::bench {
namespace {

constexpr std::uint32_t newest_entries = 20;

ObjectId mask_part(ObjectId id) { return masked(id, Model::keys); }

// An entry of the index of edits, which is bound to the assembly of a run that the edit changed.
struct EditEntry {
  std::uint64_t time = 0;  // In nanoseconds.
  RunNumber run = 0;

  // Scans only ascend, so later times have lower keys.
  [[nodiscard]] std::string key() const { return fmt::format("{:016x}{:08x}", ~time, run); }

  [[nodiscard]] static EditEntry parse(std::string_view key) {
    EditEntry entry;
    if (key.size() != 24) throw WrongAnswer("the index of edits has a foreign key");
    std::from_chars(key.data(), &key[16], entry.time, 16);
    std::from_chars(&key[16], key.data() + key.size(), entry.run, 16);
    entry.time = ~entry.time;
    return entry;
  }
};

class KeysConnection final : public VesselConnection {
 public:
  KeysConnection(const std::string& url, const SharedVessel::Ids& vessel, Ledger& ledger)
      : VesselConnection(url, vessel, Model::keys),
        ledger_(ledger),
        names_(index_in(station().database(), Model::keys, names_index)),
        edits_(index_in(station().database(), Model::keys, edits_index)) {}

  void prepare(const Plan& plan, const Client& client) override {
    VesselConnection::prepare(plan, client);
    newest_before_ = plan.reads_newest ? ledger_.newest_entry() : 0;
  }

  void audit(const Tour& tour) override {
    const Block block = shape().block(tour.first_block);
    std::vector<RunNumber> edited;
    for (RunNumber run = block.first; run < block.first + block.runs; ++run) {
      if (ledger_.floor(run) != 0) edited.push_back(run);
    }
    std::vector<Run> runs(edited.size());
    station().transact(Purpose::view, [&] {
      read_assemblies(edited, runs);
      for (std::size_t i = 0; i < edited.size(); ++i) {
        for (std::uint32_t slot = 0; slot < run_parts; ++slot)
          (void)look_up(edited[i], runs[i], slot);
      }
    });
    if (tour.reads_tops) audit_entries();
  }

 private:
  void read(std::span<const RunNumber> numbers, std::span<Run> runs) override {
    read_assemblies(numbers, runs);
    // A tour reads only top assemblies.
    if (!numbers.empty() && !shape().is_top(numbers.back())) read_by_name(numbers, runs);
    read_parts(numbers, runs, 0, run_parts);
  }

  // The lookups are spread over the runs. Each that will be changed has at least a tenth, which is
  // more than it rebinds. Those runs come first.
  void read_by_name(std::span<const RunNumber> numbers, std::span<Run> runs) {
    std::uint32_t left = plan().lookups;
    for (std::size_t i = shape().is_top(numbers.front()) ? 1 : 0; i < numbers.size(); ++i) {
      const bool rebinds = std::ranges::any_of(plan().changes, [&](const Change& change) {
        return change.index == i && change.extent == Change::Extent::whole;
      });
      const auto even = static_cast<std::uint32_t>(left / (numbers.size() - i));
      const std::uint32_t count =
          std::min({std::max(even, rebinds ? plan().lookups / 10 : 0), left, run_parts});
      left -= count;
      const std::uint32_t first = plan().replaced_slot(numbers[i]);
      for (std::uint32_t step = 0; step < count; ++step) {
        const std::uint32_t slot = (first + step) % run_parts;
        const ObjectId id = look_up(numbers[i], runs[i], slot);
        saw_name(numbers[i], slot, id, Sighting::read);
        runs[i].parts[slot] = station().view().read(id);
      }
    }
    rebinds_left_ = plan().lookups / 3;
    runs_left_ = runs_per_edit;
  }

  ObjectId look_up(RunNumber number, const Run& run, std::uint32_t slot) {
    const ObjectId linked = mask_part(load<Assembly>(run.assembly.data()).parts[slot]);
    if (station().view().lookup(names_, name_of_part(number, slot)) != linked) {
      wrong_run(number, "a name and its assembly lead to different parts");
    }
    return linked;
  }

  void saw_name(RunNumber run, std::uint32_t slot, ObjectId id, Sighting::Use use) const {
    const auto bits = static_cast<std::uint64_t>(id);
    client().saw({other_object(std::uint64_t{run} * run_parts + slot),
                  static_cast<std::uint32_t>(bits ^ bits >> 32), sizeof id, use});
  }

  // The new part takes its name, and the next few parts pass theirs round.
  void save(const Run& old, Revision& revision) override {
    if (!revision.replaced) return VesselConnection::save(old, revision);
    // An importer changes more than five runs, and rebinds only its new parts in the rest.
    const std::uint32_t rebinds = runs_left_ == 0 ? 1 : rebinds_left_ / runs_left_--;
    rebinds_left_ -= std::min(rebinds, rebinds_left_);
    const auto slot_at = [first = *revision.replaced](std::uint32_t step) {
      return (first + step) % run_parts;
    };

    const auto links = revision.assembly.parts;
    Random random{plan().seed, revision.assembly.header.run, 'k'};
    for (std::uint32_t step = 1; step < rebinds; ++step) {
      const std::uint32_t slot = slot_at(step);
      const std::uint32_t next = slot_at(step + 1 < rebinds ? step + 1 : 1);
      revision.assembly.parts[slot] = links[next];
      // An object changes size no more often than in `yard`.
      if (Part& part = revision.parts[slot]; part.size == old.parts[slot].size()) {
        part.make(load<Header>(part.content.data()),
                  static_cast<std::uint32_t>(old.parts[next].size()), random);
      }
    }
    VesselConnection::save(old, revision);

    const RunNumber run = entry_.run = revision.assembly.header.run;
    for (std::uint32_t step = 0; step < rebinds; ++step) {
      const ObjectId id = mask_part(revision.assembly.parts[slot_at(step)]);
      station().transaction().rebind(names_, name_of_part(run, slot_at(step)), id);
      saw_name(run, slot_at(step), id, Sighting::written);
    }
  }

  void finish_attempt() override {
    if (plan().reads_newest) read_newest();
    if (!plan().edits()) return;
    const std::chrono::nanoseconds now = std::chrono::system_clock::now().time_since_epoch();
    entry_.time = static_cast<std::uint64_t>(now.count());
    station().transaction().bind(edits_, entry_.key(), known_assembly(entry_.run));
  }

  void record() override {
    if (plan().edits()) ledger_.note_entry(entry_.time);
  }

  // Gives `visit` each entry, newest first, until it returns false.
  template <class Visit>
  void scan_entries(Visit visit) {
    std::uint64_t last = UINT64_MAX;
    for (const auto& [key, id] : station().view().scan(edits_)) {
      const EditEntry entry = EditEntry::parse(key);
      if (entry.run >= shape().runs() || id != known_assembly(entry.run) ||
          entry.time > std::exchange(last, entry.time)) {
        throw WrongAnswer("the index of edits has a wrong entry");
      }
      if (!visit(entry)) return;
    }
  }

  void read_newest() {
    std::uint32_t count = 0;
    scan_entries([&](const EditEntry& entry) {
      if (count == 0 && entry.time < newest_before_) {
        throw WrongAnswer("the newest entries of the index of edits lack an acknowledged edit");
      }
      client().saw({entry.time, 0, sizeof entry + sizeof(ObjectId)});
      return ++count < newest_entries;
    });
    if (count < newest_entries) throw WrongAnswer("the index of edits has lost entries");
  }

  void audit_entries() {
    std::vector<std::uint64_t> times = ledger_.entries();
    std::ranges::sort(times, std::greater());
    station().transact(Purpose::view, [&] {
      std::span wanted(times);
      scan_entries([&](const EditEntry& entry) {
        if (!wanted.empty() && entry.time == wanted.front()) wanted = wanted.subspan(1);
        return !wanted.empty() && entry.time >= wanted.front();
      });
      if (!wanted.empty()) throw WrongAnswer("the index of edits lacks an acknowledged edit");
    });
  }

  Ledger& ledger_;
  IndexId names_;
  IndexId edits_;
  // The rest are of the present transaction.
  std::uint64_t newest_before_ = 0;
  std::uint32_t rebinds_left_ = 0;
  std::uint32_t runs_left_ = 0;
  EditEntry entry_;
};

}  // namespace

std::string name_of_part(RunNumber run, std::uint32_t slot) {
  return fmt::format("P{:09}-{:02}", run, slot);
}

void name_parts(const Loading& loading, std::span<const ObjectId> assemblies,
                std::span<const ObjectId> parts) {
  Database::connect(loading.url).update([&](Transaction& transaction) {
    const IndexId edits = transaction.create_index(loading.prefix + edits_index);
    for (RunNumber run = 0; run < newest_entries; ++run) {
      transaction.bind(edits, EditEntry{run + 1, run}.key(), assemblies[run]);
    }
  });
  loading.fill_index(names_index, [&](Transaction& transaction, IndexId names, std::size_t at) {
    const auto run = static_cast<RunNumber>(at / run_parts);
    transaction.bind(names, name_of_part(run, static_cast<std::uint32_t>(at % run_parts)),
                     parts[at]);
  });
}

std::unique_ptr<Connection> connect_keys(const std::string& url, const SharedVessel::Ids& vessel,
                                         Ledger& ledger) {
  return std::make_unique<KeysConnection>(url, vessel, ledger);
}

}  // namespace strake::bench

#include "bench/library/vessel_connection.hpp"

#include <fmt/format.h>

namespace strake::bench {

void VesselConnection::prepare(const Plan& plan, const Client& client) {
  plan_ = &plan;
  client_ = &client;
}

void VesselConnection::transact(Purpose purpose, const std::function<void(Access&)>& body) {
  station_.transact(purpose, [&] {
    body(*this);
    if (purpose != Purpose::tour) finish_attempt();
  });
  if (purpose != Purpose::tour) record();
}

std::optional<Watch> VesselConnection::watch(std::span<const RunNumber> runs) {
  std::vector<ObjectId> tops;
  for (const RunNumber top : shape().tops()) tops.push_back(known_assembly(top));
  std::vector<FileId> files;
  for (const RunNumber run : runs) files.push_back(vessel_.files[shape().block_of(run)]);
  return station_.database().watch(tops, files);
}

void VesselConnection::read(std::span<const RunNumber> numbers, std::span<Run> runs) {
  read_assemblies(numbers, runs);
  read_parts(numbers, runs, 0, run_parts);
}

void VesselConnection::glance(std::span<const RunNumber> numbers, std::span<Run> runs) {
  read_assemblies(numbers, runs);
  read_parts(numbers, runs, run_parts - 1, 1);
}

void VesselConnection::read_assemblies(std::span<const RunNumber> numbers, std::span<Run> runs) {
  View& view = station_.view();
  ids_.clear();
  for (const RunNumber number : numbers) ids_.push_back(find_assembly(number));
  view.prefetch(ids_);
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    runs[i] = {.assembly = view.read(ids_[i])};
    if (runs[i].assembly.size() != sizeof(Assembly)) wrong_run(numbers[i], "it has no assembly");
  }
}

void VesselConnection::read_parts(std::span<const RunNumber> numbers, std::span<Run> runs,
                                  std::uint32_t first, std::uint32_t count) {
  View& view = station_.view();
  ids_.clear();
  places_.clear();
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    if (shape().is_top(numbers[i])) continue;
    const auto links = load<Assembly>(runs[i].assembly.data()).parts;
    for (std::uint32_t slot = first; slot < first + count; ++slot) {
      if (!runs[i].parts[slot].empty()) continue;
      ids_.push_back(masked(links[slot], model_));
      places_.push_back(&runs[i].parts[slot]);
    }
  }
  view.prefetch(ids_);
  for (std::size_t i = 0; i < ids_.size(); ++i) *places_[i] = view.read(ids_[i]);
}

void VesselConnection::save(const Run&, Revision& revision) {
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
  transaction.write(known_assembly(revision.assembly.header.run), sealed(revision.assembly));
}

void VesselConnection::scan(const Block& block, const std::function<void(Bytes)>& visit) {
  View& view = station_.view();
  view.release();
  for (const Entry& entry : view.scan(vessel_.files[block.number])) visit(entry.bytes);
}

void VesselConnection::verify(Followed& followed, const Header& read, std::string_view what) const {
  try {
    if (read.run != followed.number || read.slot != group_slot) {
      wrong_run(entry_of(followed.number), "another object stands in for it");
    }
    followed.mark = Ledger::mark(read.version, read.weight);
    Ledger::verify(entry_of(followed.number), followed.mark, followed.floor);
  } catch (const WrongAnswer& error) {
    throw WrongAnswer(fmt::format("{}, kept as {}", what, error.what()));
  }
}

void VesselConnection::advance(Followed& followed, Header& header, std::uint32_t author) {
  header.weight = author;
  followed.mark = Ledger::mark(++header.version, author);
}

void VesselConnection::record_in(Ledger& ledger, const Followed& followed) const {
  if (followed.mark == followed.floor) return;
  ledger.record(entry_of(followed.number), followed.mark);
  ledger.note_edit_in(followed.number % shape().blocks());
}

}  // namespace strake::bench

#include "bench/check/inspection.hpp"

#include <fmt/format.h>

namespace strake::bench {
namespace {

// A run's objects, gathered in whatever order a scan meets them.
struct Tally {
  std::uint32_t slots = 0;   // A bit for each.
  std::uint32_t weight = 0;  // The assembly's, less its parts'.
  std::uint32_t version = 0;
  std::uint32_t newest_part = 0;

  void add(const Header& header) {
    if ((slots >> header.slot & 1U) != 0) wrong_run(header.run, "an erased object is still there");
    slots |= 1U << header.slot;
    if (header.slot == assembly_slot) {
      weight += header.weight;
      version = header.version;
    } else {
      weight -= header.weight;
      newest_part = std::max(newest_part, header.version);
    }
  }

  void verify(RunNumber run) const {
    if (slots != (1U << run_objects) - 1) wrong_run(run, "a scan missed some of its objects");
    if (weight != 0 || newest_part > version) wrong_run(run, "a scan saw part of an edit");
  }
};

std::vector<Ledger::Mark> floors_from(const Ledger& ledger, RunNumber first, std::uint32_t runs) {
  std::vector<Ledger::Mark> floors(runs);
  for (std::uint32_t i = 0; i < runs; ++i) floors[i] = ledger.floor(first + i);
  return floors;
}

}  // namespace

Inspection::Inspection(const Tour& tour, Shape shape, const Ledger& ledger)
    : tour_(tour),
      shape_(shape),
      top_floors_(floors_from(ledger, shape.top(0), top_pages * tops_per_page)),
      floors_(shape.blocks()) {
  for (std::uint32_t i = 0; i < std::min(tour.blocks, shape.blocks()); ++i) {
    const Block block = shape.block((tour.first_block + i) % shape.blocks());
    route_.push_back(block);
    floors_[block.number] = floors_from(ledger, block.first, block.runs);
  }
}

void Inspection::carry_out(Access& access) const {
  access.foresee(route_);
  Guide guide(tour_, shape_);
  const std::uint64_t tops = tour_.reads_tops ? read_tops(access) : 0;
  std::optional<std::uint64_t> first;
  guide.each_block([&](const Block& block) {
    const std::uint64_t digest = read_block(access, block, guide);
    if (!first) first = digest;
  });
  if (!tour_.returns) return;
  if (read_block(access, shape_.block(tour_.first_block), guide) != first ||
      (tour_.reads_tops && read_tops(access) != tops)) {
    throw WrongAnswer("what a design check read first had changed when it looked again");
  }
}

std::uint64_t Inspection::read_tops(Access& access) const {
  const std::vector<RunNumber> numbers = shape_.tops();
  std::vector<Run> runs(numbers.size());
  access.read(numbers, runs);
  std::uint64_t digest = 0;
  for (std::size_t i = 0; i < runs.size(); ++i) {
    const auto assembly = open_as<Assembly>(runs[i].assembly);
    Ledger::verify(assembly, top_floors_[i]);
    digest += assembly.header.checksum;
  }
  return digest;
}

std::uint64_t Inspection::read_block(Access& access, const Block& block, Guide& guide) const {
  std::vector<Tally> tallies(block.runs);
  std::uint32_t ballast = 0;
  std::uint64_t digest = 0;
  access.scan(block, [&](Bytes object) {
    const Header header = open_object(object);
    if (header.slot >= group_slot) return;
    const std::uint32_t index = header.run - block.first;
    if (index >= block.runs) wrong_run(header.run, "one of its objects is in another block");
    tallies[index].add(header);
    if (header.slot == assembly_slot) {
      const auto assembly = open_as<Assembly>(object);
      Ledger::verify(assembly, floors_[block.number][index]);
      ballast += assembly.ballast;
    }
    digest += header.checksum;
    guide.count(1);
  });
  for (std::uint32_t i = 0; i < block.runs; ++i) tallies[i].verify(block.first + i);
  if (ballast != 0) {
    throw WrongAnswer(fmt::format("block {}: its ballast shows part of an edit", block.number));
  }
  return digest;
}

}  // namespace strake::bench

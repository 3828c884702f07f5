#include "bench/model/objects.hpp"

#include <fmt/format.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace strake::bench {
namespace {

std::uint32_t checksum(Bytes object) {
  const Bytes covered = object.subspan(sizeof(Header::checksum));
  return static_cast<std::uint32_t>(XXH3_64bits(covered.data(), covered.size()));
}

}  // namespace

void Part::make(const Header& header, std::uint32_t new_size, Random& random) {
  size = new_size;
  const auto object = std::span(content).first(size);
  store(object.data(), header);
  random.fill(object.subspan(sizeof header));
  seal(object);
}

void Revision::make_original(const Shape& shape, RunNumber run) {
  Random random{run};
  assembly = {.header = {.run = run, .slot = assembly_slot}};
  random.fill(assembly.payload);
  if (shape.is_top(run)) return;
  for (std::uint32_t slot = 0; slot < run_parts; ++slot) {
    const Header header{.run = run, .slot = slot, .weight = random.word()};
    parts[slot].make(header, random.between(smallest_object, largest_object), random);
    assembly.header.weight += header.weight;
  }
}

void seal(std::span<std::byte> object) { store(object.data(), checksum(object)); }

bool is_sealed(Bytes object) { return load<std::uint32_t>(object.data()) == checksum(object); }

Header open_object(Bytes object) {
  if (object.size() < smallest_object || object.size() > largest_object) {
    throw WrongAnswer(fmt::format("an object has {} bytes", object.size()));
  }
  const auto header = load<Header>(object.data());
  if (!is_sealed(object)) wrong_run(header.run, "an object fails its checksum");
  return header;
}

void wrong_run(RunNumber run, std::string_view fault) {
  throw WrongAnswer(fmt::format("run {}: {}", run, fault));
}

}  // namespace strake::bench

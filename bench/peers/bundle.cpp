#include "bench/peers/bundle.hpp"

#include <strake/text.hpp>

#include "base/codec.hpp"

namespace strake::bench {

std::string bundle(const Run& old, Revision& revision) {
  std::string all;
  const auto add = [&](Bytes object) {
    const auto size = static_cast<std::uint16_t>(object.size());
    all.append(text_of(std::as_bytes(std::span(&size, 1)))).append(text_of(object));
  };
  add(sealed(revision.assembly));
  for (std::uint32_t slot = 0; slot < run_parts; ++slot) {
    add(revision.parts[slot].size > 0 ? revision.parts[slot].bytes() : old.parts[slot]);
  }
  return all;
}

std::string original_bundle(const Shape& shape, RunNumber run) {
  Revision revision;
  revision.make_original(shape, run);
  return bundle({}, revision);
}

Run unbundle(Bytes bundle) {
  try {
    Decoder decoder(bundle);
    Run run{decoder.take(decoder.get<std::uint16_t>())};
    for (Bytes& part : run.parts) part = decoder.take(decoder.get<std::uint16_t>());
    return run;
  } catch (const Malformed&) {
    throw WrongAnswer("a run is missing or cut short");
  }
}

void visit_bundle(Bytes bundle, const std::function<void(Bytes)>& visit) {
  const Run run = unbundle(bundle);
  visit(run.assembly);
  for (const Bytes part : run.parts) visit(part);
}

}  // namespace strake::bench

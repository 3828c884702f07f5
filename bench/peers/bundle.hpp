#pragma once
#include <functional>
#include <string>

#include "bench/model/objects.hpp"

// A whole run as one value: the assembly and then the parts, each after its 16-bit size.
namespace strake::bench {

[[nodiscard]] std::string bundle(const Run& old, Revision& revision);
[[nodiscard]] std::string original_bundle(const Shape& shape, RunNumber run);

// These throw WrongAnswer if it is cut short.
[[nodiscard]] Run unbundle(Bytes bundle);
void visit_bundle(Bytes bundle, const std::function<void(Bytes)>& visit);

}  // namespace strake::bench

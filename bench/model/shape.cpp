#include "bench/model/shape.hpp"

#include <array>

#include <fmt/format.h>

namespace strake::bench {

const char* name_of(Model model) {
  static constexpr std::array names{"yard", "share",  "roam",  "spatial",
                                    "keys", "tangle", "refit", "reissue"};
  return names.at(static_cast<std::size_t>(model));
}

std::runtime_error no_model(Model model) {
  const std::string name = model == Model::yard ? "" : fmt::format(" {}", name_of(model));
  return std::runtime_error(
      fmt::format("the database has no model: run `strake-bench load{}` first", name));
}

void require_size(const Shape& loaded, const Shape& wanted) {
  if (loaded.objects() == wanted.objects()) return;
  throw std::runtime_error(fmt::format(
      "the database already has a model of {} objects: use a new database", loaded.objects()));
}

}  // namespace strake::bench

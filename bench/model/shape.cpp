#include "bench/model/shape.hpp"

#include <array>

#include <fmt/format.h>

namespace strake::bench {

std::runtime_error no_model(Model model) {
  const char* name = std::array{"", " share", " roam"}.at(static_cast<std::size_t>(model));
  return std::runtime_error(
      fmt::format("the database has no model: run `strake-bench load{}` first", name));
}

void require_size(const Shape& loaded, const Shape& wanted) {
  if (loaded.objects() == wanted.objects()) return;
  throw std::runtime_error(fmt::format(
      "the database already has a model of {} objects: use a new database", loaded.objects()));
}

}  // namespace strake::bench

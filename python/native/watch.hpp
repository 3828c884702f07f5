#pragma once
#include <strake/watch.hpp>

#include "native/handle.hpp"

namespace strake::python {

struct PyWatch : Handle<Watch> {
  explicit PyWatch(Watch watch) : Handle(std::move(watch), "watch") {}

  // For news that an exception kept from the script.
  void put_back(News news);
};

void define_watch(py::module_& module);

}  // namespace strake::python

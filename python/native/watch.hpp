#pragma once
#include <deque>

#include <strake/watch.hpp>

#include "native/handle.hpp"

namespace strake::python {

struct PyWatch : Handle<Watch> {
  explicit PyWatch(Watch watch) : Handle(std::move(watch), "watch") {}

  // News that an exception kept from the script. Guarded by the interpreter's lock.
  std::deque<News> undelivered;
};

void define_watch(py::module_& module);

}  // namespace strake::python

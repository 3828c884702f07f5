#include "native/errors.hpp"

#include <boost/core/demangle.hpp>

#include "native/convert.hpp"

namespace strake::python {
namespace {

void set_exception(const py::object& exception) {
  PyErr_SetObject(py::type::handle_of(exception).ptr(), exception.ptr());
}

}  // namespace

py::object to_exception(const Error& error) {
  const std::string name = boost::core::demangle(typeid(error).name());
  const py::object type =
      package_names().attr("get")(name.substr(name.rfind(':') + 1), value_class("Error"));
  const py::object exception = invoke(type, to_str(error.what(), "replace"));
  if (const auto* conflict = dynamic_cast<const Conflict*>(&error)) {
    exception.attr("object") = conflict->object();
  } else if (const auto* missing = dynamic_cast<const NotFound*>(&error)) {
    exception.attr("object") = missing->object();
  } else if (const auto* claimed = dynamic_cast<const Claimed*>(&error)) {
    exception.attr("object") = claimed->object();
    exception.attr("holder") = to_str(claimed->holder(), "replace");
  } else if (const auto* lost = dynamic_cast<const ClaimLost*>(&error)) {
    exception.attr("object") = lost->object();
  } else if (const auto* doubt = dynamic_cast<const OutcomeUnknown*>(&error)) {
    exception.attr("id") = doubt->id();
  } else if (const auto* gap = dynamic_cast<const TrailGap*>(&error)) {
    exception.attr("next") = gap->next();
  }
  return exception;
}

py::object take_exception() {
  const py::error_already_set error;
  if (error.trace()) PyException_SetTraceback(error.value().ptr(), error.trace().ptr());
  return error.value();
}

void throw_exception(const py::object& exception) {
  // It has been raised before, so it keeps the context that it has.
  PyErr_Restore(py::type::of(exception).release().ptr(), exception.inc_ref().ptr(),
                PyException_GetTraceback(exception.ptr()));
  throw py::error_already_set();
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): pybind11 fixes a translator's signature.
void set_error(std::exception_ptr thrown) {
  try {
    try {
      std::rethrow_exception(thrown);
    } catch (const Error& error) {
      set_exception(to_exception(error));
    }
  } catch (const std::exception&) {
    py::detail::translate_exception(std::current_exception());
  }
}

}  // namespace strake::python

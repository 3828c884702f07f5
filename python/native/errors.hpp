#pragma once
#include <pybind11/pybind11.h>

#include <strake/errors.hpp>

namespace strake::python {

// The exception of the same name in strake.errors.
[[nodiscard]] pybind11::object to_exception(const Error& error);
// Clears Python's error indicator, and returns the exception that it held.
[[nodiscard]] pybind11::object take_exception();
[[noreturn]] void throw_exception(const pybind11::object& exception);

// Sets Python's error indicator from whatever a call may throw.
void set_error(std::exception_ptr thrown);

}  // namespace strake::python

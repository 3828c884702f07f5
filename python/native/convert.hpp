#pragma once
#include <pybind11/stl.h>

#include <strake/strake.hpp>

#include "base/huge_pages.hpp"
#include "native/call.hpp"

// Python's values as the library's, and back. What goes to Python is always a copy, so no script
// can reach a transaction's memory. A wrong argument raises TypeError or ValueError.
namespace strake::python {

// A copy of what `strake` defines. It is taken at the first call, and serves even while the
// interpreter shuts down, when nothing can be imported.
[[nodiscard]] py::handle package_names();
// One of its classes.
[[nodiscard]] py::object value_class(const char* name);

[[nodiscard]] std::uint64_t to_number(py::handle value, std::uint64_t most, const char* noun);
[[nodiscard]] inline std::uint64_t to_size(py::handle value) {
  return to_number(value, UINT64_MAX, "a size or offset");
}
[[nodiscard]] std::int64_t to_amount(py::handle value);
[[nodiscard]] std::chrono::milliseconds to_duration(py::handle seconds);
// A str as UTF-8, or bytes as they are.
[[nodiscard]] std::string to_text(py::handle value);

// What an iterable yields. A str or bytes is refused, since it was surely meant as one item.
[[nodiscard]] py::tuple to_items(py::handle iterable);

// The class that marks each kind of id. Those of objects and savepoints are plain.
template <class Id>
inline constexpr const char* id_class = nullptr;
template <>
inline constexpr const char* id_class<FileId> = "FileId";
template <>
inline constexpr const char* id_class<IndexId> = "IndexId";

// Raises TypeError if the id is marked with another class. A plain int may be any kind.
void check_kind(py::handle id, const char* wanted);

template <class Id>
[[nodiscard]] Id to_id(py::handle value) {
  if (!PyLong_CheckExact(value.ptr())) check_kind(value, id_class<Id>);
  return static_cast<Id>(
      to_number(value, std::numeric_limits<std::underlying_type_t<Id>>::max(), "an id"));
}

template <class Id>
[[nodiscard]] std::vector<Id> to_ids(py::handle one_or_many) {
  // NumPy's arrays pass for numbers too.
  if (PyIndex_Check(one_or_many.ptr()) != 0 && PySequence_Check(one_or_many.ptr()) == 0) {
    return {to_id<Id>(one_or_many)};
  }
  const py::tuple items = steal(or_hang([&] { return PySequence_Tuple(one_or_many.ptr()); }));
  std::vector<Id> ids;
  ids.reserve(items.size());
  for (const py::handle item : items) ids.push_back(to_id<Id>(item));
  return ids;
}

// The memory of a bytes-like object, which cannot be resized or freed meanwhile.
class Borrowed {
 public:
  explicit Borrowed(py::handle object, int flags = PyBUF_SIMPLE) {
    if (PyObject_GetBuffer(object.ptr(), &buffer_, flags) != 0) throw py::error_already_set();
  }
  Borrowed(const Borrowed&) = delete;
  Borrowed& operator=(const Borrowed&) = delete;
  ~Borrowed() { PyBuffer_Release(&buffer_); }

  [[nodiscard]] std::span<std::byte> bytes() const {
    return {static_cast<std::byte*>(buffer_.buf), static_cast<std::size_t>(buffer_.len)};
  }

 private:
  Py_buffer buffer_{};
};

// `size` bytes, for `fill(std::span<std::byte>)` to write.
template <class Fill>
[[nodiscard]] py::object new_bytes(std::size_t size, Fill fill) {
  py::object bytes = steal(PyBytes_FromStringAndSize(nullptr, static_cast<Py_ssize_t>(size)));
  const auto into = std::as_writable_bytes(std::span(PyBytes_AS_STRING(bytes.ptr()), size));
  prefer_huge_pages(into);
  fill(into);
  return bytes;
}

[[nodiscard]] inline py::object to_bytes(Bytes bytes) {
  return new_bytes(bytes.size(),
                   [&](std::span<std::byte> into) { copy_bytes(bytes, into.data()); });
}
// By default, bytes that are not UTF-8 survive the way back through to_text().
[[nodiscard]] py::object to_str(std::string_view text, const char* errors = "surrogateescape");
// An instance of a named tuple of two fields, made without running Python code.
[[nodiscard]] py::object to_pair(py::handle type, py::object first, py::object second);

// A name, key, label or token.
struct Text {
  std::string text;
};

}  // namespace strake::python

namespace pybind11::detail {

template <class Id>
struct IdCaster {
  PYBIND11_TYPE_CASTER(Id, const_name("int"));

  bool load(handle source, bool /*convert*/) {
    value = strake::python::to_id<Id>(source);
    return true;
  }
  static handle cast(Id id, return_value_policy /*policy*/, handle /*parent*/) {
    int_ number(static_cast<std::uint64_t>(id));
    if constexpr (constexpr const char* name = strake::python::id_class<Id>; name != nullptr) {
      return strake::python::invoke(strake::python::value_class(name), number).release();
    }
    return number.release();
  }
};

template <>
struct type_caster<strake::ObjectId> : IdCaster<strake::ObjectId> {};
template <>
struct type_caster<strake::FileId> : IdCaster<strake::FileId> {};
template <>
struct type_caster<strake::IndexId> : IdCaster<strake::IndexId> {};
template <>
struct type_caster<strake::Savepoint> : IdCaster<strake::Savepoint> {};

template <>
struct type_caster<strake::python::Text> {
  PYBIND11_TYPE_CASTER(strake::python::Text, const_name("str | bytes"));

  bool load(handle source, bool /*convert*/) {
    value.text = strake::python::to_text(source);
    return true;
  }
};

// It is plain text, and None is no position.
template <>
struct type_caster<strake::TrailPosition> {
  PYBIND11_TYPE_CASTER(strake::TrailPosition, const_name("str | None"));

  bool load(handle source, bool /*convert*/) {
    if (!source.is_none()) value = strake::TrailPosition::parse(strake::python::to_text(source));
    return true;
  }
  static handle cast(const strake::TrailPosition& position, return_value_policy /*policy*/,
                     handle /*parent*/) {
    return position ? strake::python::to_str(position.to_string()).release() : none().release();
  }
};

template <>
struct type_caster<strake::TransactionId> {
  PYBIND11_TYPE_CASTER(strake::TransactionId, const_name("TransactionId"));

  bool load(handle source, bool /*convert*/) {
    value = strake::TransactionId::parse(strake::python::to_text(source));
    return true;
  }
  static handle cast(const strake::TransactionId& id, return_value_policy /*policy*/,
                     handle /*parent*/) {
    return strake::python::invoke(strake::python::value_class("TransactionId"), id.to_string())
        .release();
  }
};

}  // namespace pybind11::detail

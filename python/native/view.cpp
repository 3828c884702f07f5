#include <fmt/format.h>

#include "native/plain_method.hpp"
#include "native/revisions.hpp"
#include "native/transactions.hpp"

namespace strake::python {
namespace {

using namespace py::literals;

struct PyScan {
  std::function<py::object()> next;
};

template <class F>
auto reading(PyView& self, F f) {
  return self.use([&](Reading& open) { return f(*open.view); });
}

// A transaction keeps each large object that it has put together. The script has its own copy.
py::object copy_out(View& view, Bytes bytes) {
  constexpr std::size_t worth_releasing = std::size_t{4} << 20;
  py::object copy = to_bytes(bytes);
  if (bytes.size() > worth_releasing) call([&] { view.release(); });
  return copy;
}

py::object read(PyView& self, ObjectId id) {
  const auto open = self.hold();
  return copy_out(*open->view, open->call([&] { return open->view->read(id); }));
}

py::object find(PyView& self, ObjectId id) {
  const auto open = self.hold();
  const auto bytes = open->call([&] { return open->view->find(id); });
  return bytes ? copy_out(*open->view, *bytes) : py::none();
}

template <auto function>
PyObject* directly(PyObject* self, PyObject* id) {
  return plainly<PyView>(self, [&](PyView& view) { return function(view, to_id<ObjectId>(id)); });
}

void make_iterator(PyHeapTypeObject* type) {
  type->ht_type.tp_iter = PyObject_SelfIter;
  type->ht_type.tp_iternext = [](PyObject* self) {
    return plainly<PyScan>(self, [](PyScan& scan) { return scan.next(); });
  };
}

template <bool required>
py::list many(PyView& self, py::handle objects) {
  const auto ids = to_ids<ObjectId>(objects);
  const auto open = self.hold();
  const auto found =
      open->call([&] { return api::Attempt::read_many(*open->view, ids, required); });
  py::list list;
  for (const auto& bytes : found) list.append(bytes ? to_bytes(*bytes) : py::none());
  return list;
}

py::object read_range(PyView& self, ObjectId id, py::handle offset, py::handle size) {
  const std::uint64_t from = to_size(offset);
  const std::uint64_t most = to_size(size);
  const auto open = self.hold();
  const std::uint64_t whole = open->call([&] { return open->view->size(id); });
  return new_bytes(std::min(most, whole - std::min(from, whole)), [&](std::span<std::byte> into) {
    open->call([&] { return open->view->read_range(id, from, into); });
  });
}

std::size_t read_into(PyView& self, ObjectId id, py::handle offset, py::handle buffer) {
  const std::uint64_t from = to_size(offset);
  const Borrowed into(buffer, PyBUF_WRITABLE);
  return reading(self, [&](View& view) { return view.read_range(id, from, into.bytes()); });
}

// An iterator over what `begin(View&)` scans, each entry turned into a `type` by `convert`.
template <class Begin, class Convert>
std::shared_ptr<PyScan> iterate(PyView& self, const char* type, Begin begin, Convert convert) {
  auto iterator = std::make_shared<PyScan>();
  auto* scan = self.use([&](Reading& open) {
    std::erase_if(open.cursors, [](const auto& cursor) { return cursor.iterator.expired(); });
    const auto made = std::make_shared<decltype(begin(*open.view))>(begin(*open.view));
    open.cursors.push_back({iterator, made});
    return made.get();
  });
  iterator->next = [&self, keep = py::cast(self, py::return_value_policy::reference), scan,
                    pair = value_class(type), convert] {
    const auto open = self.hold();
    const auto* entry = open->call([&] { return scan->next(); });
    return entry != nullptr ? convert(pair, *entry) : py::object();
  };
  return iterator;
}

KeyRange to_range(const std::optional<Text>& start, const std::optional<Text>& before,
                  const std::optional<Text>& prefix) {
  KeyRange range;
  if (start) range.from = start->text;
  if (before) range.before = before->text;
  return prefix ? range.within(KeyRange::prefix(prefix->text)) : range;
}

Order to_order(bool reverse) { return reverse ? Order::descending : Order::ascending; }

// Files and indexes are numbered apart, so a plain number may be either or both.
bool is_number_of_index(View& view, std::uint32_t number) {
  auto indexes = view.indexes();
  const auto has_it = [&](const Binding<IndexId>& index) { return index.id == IndexId{number}; };
  if (std::ranges::none_of(indexes, has_it)) return false;
  try {
    std::ignore = view.scan(FileId{number});
  } catch (const NotFound&) {
    return true;
  }
  throw Misuse(fmt::format(
      "{0} is both a file and an index: scan strake.FileId({0}) or strake.IndexId({0})", number));
}

bool is_index(PyView& self, py::handle source) {
  if (py::isinstance(source, value_class("IndexId"))) return true;
  if (py::isinstance(source, value_class("FileId"))) return false;
  const auto number = static_cast<std::uint32_t>(to_id<FileId>(source));
  return reading(self, [&](View& view) { return is_number_of_index(view, number); });
}

std::shared_ptr<PyScan> scan(PyView& self, py::handle what, const std::optional<Text>& start,
                             const std::optional<Text>& before, const std::optional<Text>& prefix,
                             bool reverse, std::optional<ObjectId> after) {
  const bool by_key = start || before || prefix || reverse;
  if (by_key && after)
    throw py::type_error("`after` is for a file; the other keywords are for an index");
  if (by_key || (!after && is_index(self, what))) {
    const auto index = to_id<IndexId>(what);
    return iterate(
        self, "Binding",
        [&](View& view) {
          return view.scan(index, to_range(start, before, prefix), to_order(reverse));
        },
        [](py::handle type, const Binding<ObjectId>& binding) {
          return to_pair(type, to_bytes(bytes_of(binding.key)), py::cast(binding.id));
        });
  }
  const auto file = to_id<FileId>(what);
  return iterate(
      self, "Entry", [&](View& view) { return view.scan(file, after.value_or(ObjectId{})); },
      [](py::handle type, const Entry& entry) {
        return to_pair(type, py::cast(entry.id), to_bytes(entry.bytes));
      });
}

template <auto list>
std::shared_ptr<PyScan> named(PyView& self, const std::optional<Text>& start,
                              const std::optional<Text>& before, const std::optional<Text>& prefix,
                              bool reverse) {
  return iterate(
      self, "Named",
      [&](View& view) { return (view.*list)(to_range(start, before, prefix), to_order(reverse)); },
      [](py::handle type, const auto& binding) {
        return to_pair(type, to_str(binding.key), py::cast(binding.id));
      });
}

std::shared_ptr<PyScan> changes(PyView& self, py::handle revision, std::optional<FileId> file) {
  const Revision from = to_revision(revision);
  const std::array kinds{to_str("created"), to_str("changed"), to_str("erased")};
  return iterate(
      self, "Difference",
      [&](View& view) { return file ? view.changes(from, *file) : view.changes(from); },
      [kinds](py::handle type, const Difference& change) {
        return invoke(type, change.object, change.file, kinds.at(fmt::underlying(change.kind)));
      });
}

py::object to_key_difference(py::handle type, const py::object& key, const KeyDifference& change) {
  const auto bound = [](ObjectId id) {
    return id != ObjectId{} ? std::optional(id) : std::nullopt;
  };
  return invoke(type, key, bound(change.before), bound(change.after));
}

std::shared_ptr<PyScan> changed_keys(PyView& self, py::handle revision, IndexId index) {
  const Revision from = to_revision(revision);
  return iterate(
      self, "KeyDifference", [&](View& view) { return view.changed_keys(from, index); },
      [](py::handle type, const KeyDifference& change) {
        return to_key_difference(type, to_bytes(bytes_of(change.key)), change);
      });
}

std::shared_ptr<PyScan> changed_names(PyView& self, py::handle revision) {
  const Revision from = to_revision(revision);
  return iterate(
      self, "KeyDifference", [&](View& view) { return view.changed_names(from); },
      [](py::handle type, const KeyDifference& change) {
        return to_key_difference(type, to_str(change.key), change);
      });
}

std::optional<ObjectId> lookup(PyView& self, py::handle where, const std::optional<Text>& key) {
  if (key) {
    const auto index = to_id<IndexId>(where);
    return reading(self, [&](View& view) { return view.lookup(index, key->text); });
  }
  const std::string name = to_text(where);
  return reading(self, [&](View& view) { return view.lookup(name); });
}

View::Found lookup_many(PyView& self, py::handle where, py::handle keys) {
  std::vector<std::string> texts;
  for (const py::handle key : to_items(keys.is_none() ? where : keys))
    texts.push_back(to_text(key));
  if (keys.is_none()) return reading(self, [&](View& view) { return view.lookup_many(texts); });
  const auto index = to_id<IndexId>(where);
  return reading(self, [&](View& view) { return view.lookup_many(index, texts); });
}

Follow to_follow(py::handle given) {
  if (!py::isinstance(given, value_class("Follow")))
    throw py::type_error("expected a strake.Follow");
  Follow follow{.bytes = to_size(given.attr("bytes"))};
  if (const py::object depth = given.attr("depth"); !depth.is_none()) {
    follow.depth = static_cast<std::uint32_t>(to_number(depth, follow.depth, "a depth"));
  }
  return follow;
}

void prefetch(PyView& self, py::handle objects, py::handle how_far) {
  const auto ids = to_ids<ObjectId>(objects);
  if (how_far.is_none()) return reading(self, [&](View& view) { view.prefetch(ids); });
  reading(self, [&, follow = to_follow(how_far)](View& view) { view.prefetch(ids, follow); });
}

}  // namespace

void define_view(py::module_& module) {
  const py::class_<PyScan, std::shared_ptr<PyScan>> scans(module, "Scan",
                                                          py::custom_type_setup(make_iterator));

  auto view = closable<PyView>(module, "View");
  define_plainly<directly<read>>(view, "read", METH_O);
  define_plainly<directly<find>>(view, "find", METH_O);
  view.def("read_many", many</*required=*/true>, "ids"_a)
      .def("find_many", many</*required=*/false>, "ids"_a)
      .def(
          "size",
          [](PyView& self, ObjectId id) {
            return reading(self, [&](View& v) { return v.size(id); });
          },
          "id"_a)
      .def(
          "contains",
          [](PyView& self, ObjectId id) {
            return reading(self, [&](View& v) { return v.contains(id); });
          },
          "id"_a)
      .def("read_range", read_range, "id"_a, "offset"_a, "size"_a)
      .def("read_into", read_into, "id"_a, "offset"_a, "buffer"_a)
      .def("prefetch", prefetch, "ids"_a, "follow"_a = py::none())
      .def("release", [](PyView& self) { reading(self, std::mem_fn(&View::release)); })
      .def("share", [](PyView& self) { return reading(self, std::mem_fn(&View::share)); })
      .def("lookup", lookup, "name"_a, "key"_a = py::none())
      .def("lookup_many", lookup_many, "names"_a, "keys"_a = py::none())
      .def(
          "file",
          [](PyView& self, const Text& name) {
            return reading(self, [&](View& v) { return v.file(name.text); });
          },
          "name"_a)
      .def(
          "index",
          [](PyView& self, const Text& name) {
            return reading(self, [&](View& v) { return v.index(name.text); });
          },
          "name"_a);

  const py::arg_v start = "start"_a = py::none();
  const py::arg_v before = "before"_a = py::none();
  const py::arg_v prefix = "prefix"_a = py::none();
  const py::arg_v reverse = "reverse"_a = false;
  view.def("scan", scan, "source"_a, py::kw_only(), start, before, prefix, reverse,
           "after"_a = py::none())
      .def("changes", changes, "revision"_a, "file"_a = py::none())
      .def("changed_keys", changed_keys, "revision"_a, "index"_a)
      .def("changed_names", changed_names, "revision"_a)
      .def("names", named<&View::names>, py::kw_only(), start, before, prefix, reverse)
      .def("files", named<&View::files>, py::kw_only(), start, before, prefix, reverse)
      .def("indexes", named<&View::indexes>, py::kw_only(), start, before, prefix, reverse);
}

}  // namespace strake::python

#include <deque>

#include "native/revisions.hpp"
#include "native/transactions.hpp"

namespace strake::python {
namespace {

using namespace py::literals;

template <class F>
auto writing(PyTransaction& self, F f) {
  return self.use([&](Reading& open) { return f(static_cast<Transaction&>(*open.view)); });
}

// Calls `f(Transaction&, Bytes)`.
template <class F>
auto with_bytes(PyTransaction& self, py::handle data, F f) {
  const Borrowed borrowed(data);
  return writing(self, [&](Transaction& tx) { return f(tx, Bytes(borrowed.bytes())); });
}

// The same, or `f(Transaction&, Upload&)`.
template <class F>
auto with_content(PyTransaction& self, py::handle data, F f) {
  if (PyObject_CheckBuffer(data.ptr()) != 0 || !py::isinstance<PyUpload>(data)) {
    return with_bytes(self, data, f);
  }
  auto& owner = data.cast<PyUpload&>();
  owner.lead();
  const auto upload = owner.hold();
  return writing(self, [&](Transaction& tx) { return f(tx, *upload.value); });
}

py::object revert(PyTransaction& self, const Text& file, py::handle to,
                  std::optional<ObjectId> part_after) {
  const Revision revision = to_revision(to);
  const Reverted done =
      writing(self, [&](Transaction& tx) { return tx.revert(file.text, revision, part_after); });
  return invoke(value_class("Reverted"), done.revived, done.rewritten, done.erased,
                done.stopped_after);
}

py::object read_for_update(PyTransaction& self, ObjectId id) {
  const auto open = self.hold();
  return to_bytes(
      open->call([&] { return static_cast<Transaction&>(*open->view).read_for_update(id); }));
}

// Calls `f(Transaction&, key...)`, where the key is a name, or an index and a key in it.
template <class F>
void with_key(PyTransaction& self, const py::args& arguments, std::size_t others, F f) {
  if (arguments.size() == others + 1) {
    const std::string name = to_text(arguments[0]);
    writing(self, [&](Transaction& tx) { f(tx, name); });
  } else if (arguments.size() == others + 2) {
    const auto index = to_id<IndexId>(arguments[0]);
    const std::string key = to_text(arguments[1]);
    writing(self, [&](Transaction& tx) { f(tx, index, key); });
  } else {
    throw py::type_error(others == 0 ? "expected (name) or (index, key)"
                                     : "expected (name, id) or (index, key, id)");
  }
}

template <bool replace>
void bind(PyTransaction& self, const py::args& arguments) {
  // A key may stand for any number, whatever it names.
  const ObjectId id{
      arguments.size() < 2 ? 0 : to_number(arguments[arguments.size() - 1], UINT64_MAX, "an id")};
  with_key(self, arguments, 1, [&](Transaction& tx, const auto&... key) {
    replace ? tx.rebind(key..., id) : tx.bind(key..., id);
  });
}

void bind_many(PyTransaction& self, const py::args& arguments) {
  if (arguments.empty() || arguments.size() > 2) {
    throw py::type_error("expected (bindings) or (index, bindings)");
  }
  py::object pairs = arguments[arguments.size() - 1];
  if (py::hasattr(pairs, "items")) pairs = invoke(pairs.attr("items"));
  std::deque<std::string> keys;
  std::vector<Binding<ObjectId>> bindings;
  for (const py::handle item : to_items(pairs)) {
    const py::tuple pair = to_items(item);
    if (pair.size() != 2) throw py::type_error("expected pairs of a key and an id");
    bindings.push_back({keys.emplace_back(to_text(pair[0])), to_id<ObjectId>(pair[1])});
  }
  if (arguments.size() == 1) return writing(self, [&](Transaction& tx) { tx.bind_many(bindings); });
  const auto index = to_id<IndexId>(arguments[0]);
  writing(self, [&](Transaction& tx) { tx.bind_many(index, bindings); });
}

template <auto member>
auto by_name(PyTransaction& self, const Text& name) {
  return writing(self, [&](Transaction& tx) { return (tx.*member)(name.text); });
}

CommitNumber commit(PyTransaction& self) {
  self.decided = true;
  return writing(self, [&](Transaction& tx) {
    Call::current().end_if(nullptr);  // Misuse would say that nothing was saved.
    const CommitNumber number = tx.commit();
    Call::current().note_commit(self.id);
    return number;
  });
}

void abort(PyTransaction& self) {
  self.decided = true;
  writing(self, std::mem_fn(&Transaction::abort));
}

void leave_block(PyTransaction& self, py::handle exception_type, const py::args& /*rest*/) {
  try {
    if (exception_type.is_none() && !self.decided) {
      if (self.closed())
        throw Misuse(
            "the block's transaction was closed, and saved nothing: to mean that, call abort()");
      commit(self);
    }
  } catch (const std::exception&) {
    self.close();
    throw;
  }
  self.close(ends_the_program(exception_type));
}

}  // namespace

void define_transaction(py::module_& module) {
  py::class_<PyTransaction, PyView, std::shared_ptr<PyTransaction>> type(module, "Transaction");
  type.def("id", [](PyTransaction& self) { return self.id; });
  type.def("read_for_update", read_for_update, "id"_a);

  type.def(
      "create",
      [](PyTransaction& self, FileId file, py::handle data) {
        return with_content(self, data,
                            [&](Transaction& tx, const auto& it) { return tx.create(file, it); });
      },
      "file"_a, "data"_a);
  type.def(
      "create_near",
      [](PyTransaction& self, ObjectId neighbour, py::handle data) {
        return with_bytes(self, data,
                          [&](Transaction& tx, Bytes it) { return tx.create_near(neighbour, it); });
      },
      "neighbour"_a, "data"_a);
  type.def(
      "reserve",
      [](PyTransaction& self, FileId file, py::handle size) {
        return writing(
            self, [&, bytes = to_size(size)](Transaction& tx) { return tx.reserve(file, bytes); });
      },
      "file"_a, "size"_a);
  type.def(
      "create_at",
      [](PyTransaction& self, ObjectId id, py::handle data) {
        with_bytes(self, data, [&](Transaction& tx, Bytes it) { tx.create_at(id, it); });
      },
      "id"_a, "data"_a);
  type.def(
      "write",
      [](PyTransaction& self, ObjectId id, py::handle data) {
        with_content(self, data, [&](Transaction& tx, const auto& it) { tx.write(id, it); });
      },
      "id"_a, "data"_a);
  type.def(
      "patch",
      [](PyTransaction& self, ObjectId id, py::handle offset, py::handle data) {
        with_bytes(self, data,
                   [&, at = to_size(offset)](Transaction& tx, Bytes it) { tx.patch(id, at, it); });
      },
      "id"_a, "offset"_a, "data"_a);
  type.def(
      "add",
      [](PyTransaction& self, ObjectId id, py::handle offset, py::handle amount) {
        writing(self, [&, at = to_size(offset), by = to_amount(amount)](Transaction& tx) {
          tx.add(id, at, by);
        });
      },
      "id"_a, "offset"_a, "amount"_a);
  type.def(
      "require_check_out",
      [](PyTransaction& self, py::handle number) {
        const CheckOutNumber which = to_number(number, UINT64_MAX, "a check-out's number");
        writing(self, [&](Transaction& tx) { tx.require_check_out(which); });
      },
      "number"_a);
  type.def(
      "erase",
      [](PyTransaction& self, ObjectId id) {
        writing(self, [&](Transaction& tx) { tx.erase(id); });
      },
      "id"_a);

  type.def("create_file", by_name<&Transaction::create_file>, "name"_a);
  type.def("drop_file", by_name<&Transaction::drop_file>, "name"_a);
  type.def("revert", revert, "file"_a, "to"_a, py::kw_only(), "part_after"_a = py::none());
  type.def("create_index", by_name<&Transaction::create_index>, "name"_a);
  type.def("drop_index", by_name<&Transaction::drop_index>, "name"_a);
  type.def("bind", bind<false>);
  type.def("bind_many", bind_many);
  type.def("rebind", bind<true>);
  type.def("unbind", [](PyTransaction& self, const py::args& arguments) {
    with_key(self, arguments, 0, [](Transaction& tx, const auto&... key) { tx.unbind(key...); });
  });

  type.def("savepoint",
           [](PyTransaction& self) { return writing(self, std::mem_fn(&Transaction::savepoint)); });
  type.def(
      "roll_back",
      [](PyTransaction& self, Savepoint savepoint) {
        writing(self, [&](Transaction& tx) { tx.roll_back(savepoint); });
      },
      "savepoint"_a);
  type.def("commit", commit);
  type.def("abort", abort);
  type.def("__exit__", leave_block);
}

}  // namespace strake::python

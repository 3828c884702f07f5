#pragma once
#include "native/convert.hpp"
#include "native/errors.hpp"
#include "native/handle.hpp"

namespace strake::python {

// A transaction and its scans, which must end with it.
struct Reading {
  struct Cursor {
    std::weak_ptr<void> iterator;
    std::shared_ptr<void> scan;
  };

  std::shared_ptr<View> view;  // Inside Database.view and update, they end the transaction.
  std::vector<Cursor> cursors{};
};

struct PyView : Handle<Reading> {
  explicit PyView(std::shared_ptr<View> view) : Handle({std::move(view)}, "transaction") {}
};

struct PyTransaction : PyView {
  explicit PyTransaction(const std::shared_ptr<Transaction>& transaction)
      : PyView(transaction), id(transaction->id()) {}

  TransactionId id;
  bool decided = false;  // The script has called commit() or abort().
};

// Calls `commit`, which returns a Python object. If a signal handler raises meanwhile, and `id` by
// then names a transaction that may have committed, the exception's cause says so.
template <class Commit>
py::object committing(const std::optional<TransactionId>& id, Commit commit) {
  try {
    try {
      py::object result = commit();
      run_signal_handlers();
      return result;
    } catch (const OutcomeUnknown&) {
      run_signal_handlers();
      throw;
    }
  } catch (const py::error_already_set& interruption) {
    if (id) {
      const OutcomeUnknown doubt(
          "the commit of transaction " + id->to_string() + " was interrupted; ask for its outcome",
          *id);
      PyException_SetCause(interruption.value().ptr(), to_exception(doubt).release().ptr());
    }
    throw;
  }
}

using PyUpload = Handle<Upload>;

void define_view(py::module_& module);
void define_transaction(py::module_& module);

}  // namespace strake::python

#pragma once
#include "native/convert.hpp"
#include "native/handle.hpp"

namespace strake::python {

// A transaction and its scans, which must end with it.
struct Reading {
  struct Cursor {
    std::weak_ptr<void> iterator;
    std::shared_ptr<void> scan;
  };

  std::shared_ptr<View> view;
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

using PyUpload = Handle<Upload>;

void define_view(py::module_& module);
void define_transaction(py::module_& module);

}  // namespace strake::python

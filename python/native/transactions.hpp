#pragma once
#include "api/attempt.hpp"
#include "native/convert.hpp"
#include "native/handle.hpp"

namespace strake::python {

// A transaction and its scans, which must end with it.
struct Reading {
  struct Cursor {
    std::weak_ptr<void> iterator;
    std::shared_ptr<void> scan;
  };

  struct Withdraw {
    void operator()(const View* view) const { api::Attempt::withdraw(*view); }
  };

  std::shared_ptr<View> view;
  std::vector<Cursor> cursors{};
  // Set once its connection has closed, since that of a running function would outlast `view`.
  std::unique_ptr<const View, Withdraw> orphaned{};
  bool abandoned = false;  // It was closed beneath a call. The interpreter's lock guards this.

  // An interrupted call drops its result. So it fails the transaction, even if what waited was
  // another, of the library's own.
  template <class F>
  auto call(F f) const {
    return python::call([&] {
      const auto heed = [](const View* used) {
        if (Call::current().interrupted()) api::Attempt::interrupt(*used);
      };
      const std::unique_ptr<const View, decltype(heed)> at_exit(view.get(), heed);
      Call::current().end_if(&abandoned);
      return f();
    });
  }
};

struct PyView : Handle<Reading> {
  explicit PyView(std::shared_ptr<View> view) : Handle({std::move(view)}, "transaction") {}

  // Calls `f(Reading&)`, whose result must not point into the transaction.
  template <class F>
  auto use(F f) {
    const Held open = hold();
    return open->call([&] { return f(*open.value); });
  }
  [[nodiscard]] bool closed_beneath_a_call() const { return closed_beneath_a_call_; }

 private:
  void abandon() override {
    closed_beneath_a_call_ = true;
    if (value()) static_cast<Reading*>(value().get())->abandoned = true;
  }
  void orphan() override {
    if (auto* reading = static_cast<Reading*>(value().get())) {
      reading->orphaned.reset(reading->view.get());
    }
  }

  bool closed_beneath_a_call_ = false;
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

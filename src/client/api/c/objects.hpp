#pragma once
#include <variant>

#include <strake/strake.hpp>

#include "api/c/arguments.hpp"
#include "api/c/errors.hpp"
#include "api/c/handles.hpp"
#include "base/containers.hpp"

// What the handles that several files use stand for.

struct strake_db {
  static constexpr strake::c::Kind kind{"strake_db"};
  strake::Database database;
};

struct strake_upload {
  static constexpr strake::c::Kind kind{"strake_upload"};
  strake::Upload upload;
};

struct strake_txn {
  static constexpr strake::c::Kind kind{"strake_txn"};

  template <class Attempt>
  explicit strake_txn(Attempt begun)
      : attempt(std::in_place_type<Attempt>, std::move(begun)), view(std::get<Attempt>(attempt)) {}
  strake_txn(const strake_txn&) = delete;
  strake_txn& operator=(const strake_txn&) = delete;
  ~strake_txn();

  std::variant<strake::View, strake::Transaction> attempt;
  strake::View& view;                  // Whichever it is.
  strake::HashSet<const void*> scans;  // The handles of those that are open.
};

namespace strake::c {

[[nodiscard]] inline View& reading(strake_txn* txn) { return find(txn).view; }
// Throws Misuse for a view.
[[nodiscard]] Transaction& writing(strake_txn* txn);

[[nodiscard]] Revision to_revision(strake_revision_ref ref);

// Runs `f` as guarded() does, and puts what it returns at `place`, which is zero if it fails.
template <class T, class F>
strake_code give(T* place, F f) {
  return guarded([&] {
    *not_null(place, "the place for the result") = {};
    *place = f();
  });
}

// The same, but `place` may be null.
template <class T, class F>
strake_code give_if_wanted(T* place, F f) {
  T unwanted{};
  return give(place != nullptr ? place : &unwanted, f);
}

}  // namespace strake::c

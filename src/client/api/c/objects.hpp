#pragma once
#include <variant>
#include <vector>

#include <strake/strake.hpp>

#include "api/c/call.hpp"

// What the handles that several files use stand for.

namespace strake::c {

template <class T>
struct Holder : Resource {
  explicit Holder(T given) : value(std::move(given)) {}
  T value;
};

// Throws Misuse.
[[nodiscard]] Revision to_revision(const strake_revision* given);

struct Cursor;

// The scans of one transaction, which end no later than it does.
class Cursors {
 public:
  Cursors() = default;
  Cursors(const Cursors&) = delete;
  Cursors& operator=(const Cursors&) = delete;
  ~Cursors();

  void add(const std::shared_ptr<Cursor>& cursor);

 private:
  std::vector<std::shared_ptr<Cursor>> all_;  // Some may have been closed.
};

}  // namespace strake::c

struct strake_db : strake::c::Holder<strake::Database> {
  static constexpr strake::c::Kind kind{"strake_db", true};

  explicit strake_db(strake::Database database) : Holder(std::move(database)) {
    origin = std::make_shared<strake::c::Flag>(false);
  }
  void on_close() override { *origin = true; }
};

struct strake_upload : strake::c::Holder<strake::Upload> {
  static constexpr strake::c::Kind kind{"strake_upload"};
  using Holder::Holder;
};

struct strake_txn : strake::c::Resource {
  static constexpr strake::c::Kind kind{"strake_txn"};

  template <class Attempt>
  explicit strake_txn(Attempt begun)
      : attempt(std::in_place_type<Attempt>, std::move(begun)), view(std::get<Attempt>(attempt)) {}

  // Throws Misuse for a view.
  [[nodiscard]] strake::Transaction& update();

  std::variant<strake::View, strake::Transaction> attempt;
  strake::View& view;  // Whichever it is.
  strake::c::Cursors cursors;
};

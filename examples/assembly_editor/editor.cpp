#include "editor.hpp"

namespace yard {

using strake::ObjectId;
using strake::Transaction;
using strake::View;

Editor::Editor(strake::Database& db, const std::string& block)
    : db_(db), block_(db.update([&](Transaction& tx) {
        if (const auto file = tx.file(block)) return Block{*file, tx.index(block).value()};
        return Block{tx.create_file(block), tx.create_index(block)};
      })) {}

void Editor::add(const Part& part) {
  save([&](Transaction& tx) { return Edit{tx.reserve(block_.file, sizeof part), {}, part}; });
}

void Editor::move(const std::string& number, std::array<double, 3> corner) {
  save([&](Transaction& tx) {
    const ObjectId id = lookup(tx, number);
    const auto before = decode<Part>(tx.read_for_update(id));
    Part after = before;
    after.corner = corner;
    return Edit{id, before, after};
  });
}

void Editor::erase(const std::string& number) {
  save([&](Transaction& tx) {
    const ObjectId id = lookup(tx, number);
    return Edit{id, decode<Part>(tx.read_for_update(id)), {}};
  });
}

void Editor::undo() {
  if (history_.empty()) throw std::runtime_error("there is nothing to undo");
  const Edit& last = history_.back();
  const bool undone = db_.update([&](Transaction& tx) {
    if (find<Part>(tx, last.id) != last.after) return false;
    // An erased part's number may have gone to another.
    if (!last.after && last.before && tx.lookup(block_.numbers, last.before->name())) return false;
    apply(tx, {last.id, last.after, last.before});
    return true;
  });
  history_.pop_back();
  if (!undone)
    throw std::runtime_error("someone has changed that part since, so it stays as it is");
}

void Editor::claim(const std::string& number, const std::string& reason) {
  claims_[number] = db_.claim(db_.view([&](View& view) { return lookup(view, number); }), reason);
}

ObjectId Editor::lookup(View& view, const std::string& number) const {
  if (const auto id = view.lookup(block_.numbers, number)) return *id;
  throw std::runtime_error("there is no part " + number);
}

// The part and its key change together. An erased part comes back under its old id.
void Editor::apply(Transaction& tx, const Edit& edit) const {
  if (!edit.before) {
    tx.bind(block_.numbers, edit.after->name(), edit.id);
    tx.create_at(edit.id, encode(*edit.after));
  } else if (!edit.after) {
    tx.unbind(block_.numbers, edit.before->name());
    tx.erase(edit.id);
  } else {
    tx.write(edit.id, encode(*edit.after));
  }
}

// The function may be rerun, so the history changes only once it has committed.
void Editor::save(const std::function<Edit(Transaction&)>& plan) {
  history_.push_back(db_.update([&](Transaction& tx) {
    const Edit edit = plan(tx);
    apply(tx, edit);
    return edit;
  }));
}

}  // namespace yard

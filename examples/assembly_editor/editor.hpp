#pragma once
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "model.hpp"

namespace yard {

// Edits one block, with undo. Calls throw std::runtime_error with a message for the user.
class Editor {
 public:
  // Creates the block if need be.
  Editor(strake::Database& db, const std::string& block);
  [[nodiscard]] strake::FileId file() const { return block_.file; }

  void add(const Part& part);
  void move(const std::string& number, std::array<double, 3> corner);
  void erase(const std::string& number);
  void undo();

  // Keeps other engineers from changing the part until it is released.
  void claim(const std::string& number, const std::string& reason);
  void release(const std::string& number) { claims_.erase(number); }

 private:
  struct Block {
    strake::FileId file;
    strake::IndexId numbers;
  };
  // A part that does not exist, before or after, is nothing.
  struct Edit {
    strake::ObjectId id;
    std::optional<Part> before;
    std::optional<Part> after;
  };

  [[nodiscard]] strake::ObjectId lookup(strake::View& view, const std::string& number) const;
  void apply(strake::Transaction& tx, const Edit& edit) const;
  void save(const std::function<Edit(strake::Transaction&)>& plan);

  strake::Database& db_;
  Block block_;
  std::vector<Edit> history_;
  std::map<std::string, strake::Claim> claims_;
};

}  // namespace yard

#pragma once
#include <stdexcept>

#include <strake/strake.hpp>

#include "support/dice.hpp"

// A file whose objects all follow from one number, so that any process can check every byte.
namespace strake::test::model {

inline constexpr std::size_t object_bytes = 1800;

inline std::string content(ObjectId id, std::uint64_t edition) {
  return Dice(static_cast<std::uint64_t>(id) * 31 + edition).text(object_bytes);
}

inline void create(Database& db, std::size_t objects) {
  db.update([&](Transaction& tx) {
    tx.bind("edition", tx.create(tx.create_file("notes"), bytes_of("0")));
    const FileId file = tx.create_file("model");
    for (std::size_t i = 0; i < objects; ++i) {
      const ObjectId id = tx.reserve(file, object_bytes);
      tx.create_at(id, bytes_of(content(id, 0)));
    }
  });
}

inline void rewrite(Database& db, std::uint64_t edition) {
  db.update([&](Transaction& tx) {
    tx.write(tx.lookup("edition").value(), bytes_of(std::to_string(edition)));
    for (const Entry& entry : tx.scan(tx.file("model").value())) {
      tx.write(entry.id, bytes_of(content(entry.id, edition)));
    }
  });
}

// Gives the edition. Throws if any object is of another.
inline std::uint64_t check(Database& db) {
  return db.view([](View& view) {
    const std::uint64_t edition =
        std::stoull(std::string(text_of(view.read(view.lookup("edition").value()))));
    for (const Entry& entry : view.scan(view.file("model").value())) {
      if (text_of(entry.bytes) != content(entry.id, edition)) throw std::logic_error("wrong bytes");
    }
    return edition;
  });
}

}  // namespace strake::test::model

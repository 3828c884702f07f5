#pragma once
#include <gtest/gtest.h>

#include "base/codec.hpp"
#include "store/rewriting.hpp"

namespace strake::test {

// Revision N is named "N", and its record has that serial.
inline Rig::Transaction creating_revision(Serial number) {
  RedoBuilder redo;
  const Buffer record = encode(RevisionRecord{std::to_string(number), "ana"});
  redo.put(object_id(revisions_page, number), Kind::internal, record.bytes());
  return {{redo.finish()}};
}

inline Rig::Transaction dropping_revision(Serial number) {
  RedoBuilder redo;
  redo.erase(object_id(revisions_page, number));
  return {{redo.finish()}};
}

inline Snapshot state_of_revision(const Rig& rig, Serial number) {
  return rig.store->open_revision({std::to_string(number)}).value().state;
}

}  // namespace strake::test

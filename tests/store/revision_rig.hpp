#pragma once
#include <gtest/gtest.h>

#include "model/revision.hpp"
#include "store/rig.hpp"

namespace strake::test {

// Revision N is named "N", and has that id.
inline Rig::Transaction creating_revision(std::uint32_t number) {
  return {{redo_of(RevisionRecord{{std::to_string(number), number}, "ana"})}};
}

inline Rig::Transaction dropping_revision(std::uint32_t number) {
  return {{redo_of(RevisionDrop{number})}};
}

inline Snapshot state_of_revision(const Rig& rig, std::uint32_t number) {
  return rig.store->open_revision({std::to_string(number)}).value().state;
}

}  // namespace strake::test

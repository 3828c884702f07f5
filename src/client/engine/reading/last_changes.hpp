#pragma once
#include "engine/reading/reader.hpp"

namespace strake::client {

// Which commit last changed an object, of those after `since` and up to `through`.
struct LastChange {
  ObjectId object{};
  CommitNumber since = 0;
  CommitNumber through = 0;

  // The answer. No commit after this one and up to `through` changed the object.
  CommitNumber commit = 0;
  bool certain = false;  // Otherwise the server cannot tell whether this one did.
};

// Answers each by the version of the object's page and, where that is too new, by the trail. The
// objects ascend, and the transaction has read them. `through` is lowered to the state in which it
// has. `since` is raised past what is found to have no change, even if it then throws.
void find_last_changes(Participant& participant, Reader& reader, std::span<LastChange> wanted);

}  // namespace strake::client

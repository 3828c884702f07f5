#pragma once
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include <strake/ids.hpp>
#include <strake/revision.hpp>

#include "base/time.hpp"

// What clients sent and got back. Nothing here comes from inside the server.
namespace strake::history {

// Times with the same Machine come from one clock.
using Machine = std::uint32_t;
// Numbers a Database connection, uniquely in the whole history.
using Process = std::uint32_t;

// Something that holds one value at a time.
struct Key {
  enum class Space : char {
    object = 'o',     // A hash of its bytes.
    name = 'n',       // The object that it is bound to.
    file_name = 'f',  // The file that has it.
    file_size = 's',  // How many objects are in it. A scan reads this, so phantoms show.
    index = 'i',      // The workload's one index, which comes and goes.
    index_key = 'k',  // The object that it is bound to there.
  };
  Space space = Space::object;
  std::uint64_t index = 0;
  bool operator==(const Key&) const = default;
};

using Value = std::uint64_t;
inline constexpr Value absent = 0;  // What every key holds at first.

struct Operation {
  enum class Kind : char {
    read = 'r',  // Of the committed state: reads of the attempt's own writes are left out.
    write = 'w',
    create = 'c',  // A write to a key that must never have been handed out before.
    add = 'a',     // Modulo 2^64, and without reading.
  };
  Kind kind = Kind::read;
  Key key;
  Value value = absent;
};

// A view, or one try at an update. It is recorded before its commit is sent.
struct Attempt {
  Machine machine = 0;
  Process process = 0;
  Duration begin{};
  Duration end{};  // After its last read.
  // Set if it went on to ask for a commit. A verdict is about the last attempt with its id.
  std::optional<TransactionId> id;
  std::vector<Operation> operations;
};

// How a transaction ended, as its own commit or a later question told.
struct Answer {
  Machine machine = 0;
  Duration at{};
  TransactionId id;
  Verdict verdict;
};

// The server heard nothing from `process` in this span: it was dead, frozen or cut off.
struct Silence {
  Machine machine = 0;
  Process process = 0;
  Duration from{};
  Duration until = Duration::max();
};

// A lock or claim of `holder` was in someone's way at some moment of this span.
struct Obstruction {
  Machine machine = 0;
  Process holder = 0;
  Duration from{};
  Duration until{};
};

// A claim was asked for and granted, and held() was then called and true. It is recorded anew for
// each such call, and at first with `confirmed` equal to `granted`.
struct Holding {
  Machine machine = 0;
  Process process = 0;
  ObjectId object{};
  Duration asked{};
  Duration granted{};
  Duration confirmed{};
};

// An update that ran in this span threw ClaimLost. A process has one long edit of an object at a
// time, and records the first claim that the edit takes on it.
struct Refusal {
  Machine machine = 0;
  Process process = 0;
  ObjectId object{};
  Duration from{};
  Duration until{};
  bool certain = true;  // Otherwise it said that the server could not tell.
};

// Transaction `id` replaces an object with the result of a long edit, which claimed it at `claimed`
// and then read `draft`. Unless `further` is null, it claimed the object again together with that
// one, without knowing of any loss.
struct Save {
  Machine machine = 0;
  Process process = 0;
  ObjectId object{};
  Value draft = absent;
  Duration claimed{};
  ObjectId further{};
  TransactionId id;
};

// The changes to some objects that a watch has told of since it began or last said "reread".
struct Telling {
  Machine machine = 0;
  Process process = 0;
  Duration begin{};
  std::vector<ObjectId> watched;
  std::vector<std::pair<CommitNumber, ObjectId>> changes;
  std::vector<std::pair<CommitNumber, Process>> authors;  // Where the label names the process.
};

// The account that only `process` uses had the object checked out throughout this span.
struct Tenure {
  Machine machine = 0;
  Process process = 0;
  ObjectId object{};
  Duration from{};
  Duration until{};
};

// A call that concerns whole revisions, each of which is known by its id.
struct RevisionCall {
  enum class Kind : char {
    create = 'c',  // Only once it has succeeded.
    drop = 'd',    // First with no end, before it is sent.
    list = 'l',
  };
  Kind kind = Kind::list;
  Machine machine = 0;
  Process process = 0;
  Duration begin{};
  Duration end{};
  CommitNumber commit = 0;  // Of a new one, if a listing has shown that.
  std::vector<std::uint32_t> revisions;
};

// A view of a revision.
struct Retrospect {
  Process process = 0;
  CommitNumber revision = 0;
  std::vector<Operation> reads;
};

// All the changes between two revisions: of objects, or else of names or the index's keys.
struct Comparison {
  Process process = 0;
  CommitNumber from = 0;
  CommitNumber to = 0;
  Key::Space space = Key::Space::object;
  std::vector<std::pair<std::uint64_t, Difference::Kind>> listed;
};

// A wrong answer that a client could see on its own.
struct Complaint {
  std::string text;
};

using Event = std::variant<Attempt, Answer, Silence, Obstruction, Holding, Refusal, Save, Telling,
                           Tenure, RevisionCall, Retrospect, Comparison, Complaint>;
// In any order, so histories merge by concatenation.
using History = std::vector<Event>;

}  // namespace strake::history

#include "cli/exit_codes.hpp"

#include <array>

#include <fmt/core.h>
#include <strake/trail.hpp>

#include "dump/load.hpp"
#include "folder/errors.hpp"
#include "runtime/listener/errors.hpp"
#include "store/recovery/ownership.hpp"

namespace strake::cli {
namespace {

constexpr int other_failure = 1;

struct Kind {
  int code;
  bool (*includes)(const std::exception&);
  const char* meaning;
};

template <class Type>
bool is(const std::exception& error) {
  return dynamic_cast<const Type*>(&error) != nullptr;
}

// Scripts rely on these numbers: add to them, and never change one.
constexpr std::array kinds = {
    Kind{2, is<Misuse>,
         "a malformed command, setting, URL, id or name; a limit on open files too low to serve"},
    Kind{3, is<NotFound>, "no such name, account, session or snapshot"},
    Kind{4, is<Unavailable>, "the server is out of reach; nothing was committed"},
    Kind{5, is<Denied>, "the wrong server, account or secret, or the account lacks the right"},
    Kind{6, is<OutcomeUnknown>,
         "a commit was not answered, so ask `strake outcome ID`; or a change to accounts or grants "
         "was not, so "
         "repeat it"},
    Kind{7, is<Conflict>, "the transaction kept losing to others"},
    Kind{8, is<Claimed>, "someone has claimed the object"},
    Kind{9, is<AlreadyExists>, "the name is taken"},
    Kind{10, is<LimitExceeded>, "the object or name is too large"},
    Kind{11, is<StorageFull>, "the server's disk is full"},
    Kind{12, is<Corrupt>, "stored data is damaged"},
    Kind{13, is<HistoryDiscarded>,
         "the id or position is from a history that the server does not have"},
    Kind{14, is<SnapshotExpired>, "the state being read is no longer kept"},
    Kind{15, is<WrongFolder>, "the folder holds no database or, to make one, is not empty"},
    Kind{16, is<FolderInUse>, "another server is using the folder"},
    Kind{17, is<server::CannotListen>, "the port is in use, or the address is not this machine's"},
    Kind{18, is<DiskError>, "the database's files cannot be read or written"},
    Kind{18, is<std::filesystem::filesystem_error>, nullptr},  // The same.
    Kind{19, is<Halted>, "the server found that it is behind what it acknowledged"},
    Kind{20, is<StreamError>, "the input cannot be read, or the output written"},
    Kind{21, is<dump::BadDump>, "a line of the dump cannot be loaded"},
    Kind{22, is<CopiedFolder>,
         "the folder is a copy, or shares a part with another; see `strake adopt`"},
    Kind{23, is<Incomplete>, "part of the work was done, or may have been, and it stands"},
    Kind{24, is<TrailGap>,
         "the trail has a gap there: entries are too old or damaged, or a new history begins"},
};

}  // namespace

void stop_midway(std::string_view what_stands) {
  try {
    throw;
  } catch (const std::exception& error) {
    if (is<Unavailable>(error) || is<OutcomeUnknown>(error)) {
      throw Incomplete(fmt::format("{}. The last step failed: {}", what_stands, error.what()));
    }
    fmt::print(stderr, "strake: {}\n", what_stands);
    throw;
  }
}

int exit_code_of(const std::exception& error) {
  for (const Kind& kind : kinds) {
    if (kind.includes(error)) return kind.code;
  }
  return other_failure;
}

std::string describe_exit_codes() {
  std::string text = fmt::format("Exit codes:\n{:4}  success\n", 0);
  text += fmt::format("{:4}  a failure of no other kind", other_failure);
  for (const Kind& kind : kinds) {
    if (kind.meaning != nullptr) text += fmt::format("\n{:4}  {}", kind.code, kind.meaning);
  }
  return text;
}

}  // namespace strake::cli

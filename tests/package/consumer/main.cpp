// Uses the library as an outside program would. The test reads back what it commits.
#include <sys/wait.h>
#include <unistd.h>

#include <iostream>
#include <optional>

#include <strake/strake.hpp>

namespace {

void save(strake::Database& database, std::string_view name) {
  database.update([&](strake::Transaction& edit) {
    edit.bind(name, edit.create(edit.create_file(name), strake::bytes_of(name)));
  });
}

// Built before the library is first used, so destroyed after anything that the library built.
struct SavesAtExit {
  std::optional<strake::Database> database;
  ~SavesAtExit() {
    if (database) save(*database, "at-exit");
  }
} global;

bool errors_cross_the_library_boundary(strake::Database& database) {
  try {
    database.view([](strake::View& view) { view.read(strake::ObjectId{}); });
  } catch (const strake::NotFound&) {
    return true;
  }
  return false;
}

bool a_forked_child_can_connect(const char* url) {
  const pid_t child = fork();
  if (child == 0) {
    auto own = strake::Database::connect(url);
    save(own, "in-child");
    _exit(0);
  }
  int status = 1;
  return waitpid(child, &status, 0) == child && status == 0;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) return 2;
  strake::Database& database = global.database.emplace(strake::Database::connect(argv[1]));
  save(database, "in-main");
  return errors_cross_the_library_boundary(database) && a_forked_child_can_connect(argv[1]) ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}

// No empty or odd argument is taken for an absent one, or for another.
#include "server/commands.hpp"

namespace strake::test {
namespace {

TEST(Arguments, E16AnEmptyValueIsRefused) {
  for (const Command& command : std::vector<Command>{{"restore", "b", "d", "--until", ""},
                                                     {"restore", "b", "d", "--archive", ""},
                                                     {"restore", "b", ""},
                                                     {"url", "d", "--address", ""},
                                                     {"serve", "d", "--config="},
                                                     {"put", "name", ""},
                                                     {"top", "--count", ""}}) {
    EXPECT_THAT(run_strake(command), fails(misuse, "is empty")) << testing::PrintToString(command);
  }
}

TEST(Arguments, E16TwoPlusesAreANameLikeAnyOther) {
  const ServerProcess server;
  const TempFolder folder;
  write_file(folder.path() / "++", "from the file");
  Command put = strake_command({"put", "--url", server.url(), "++", "++"});
  put.insert(put.begin(), {"env", "--chdir", folder.path()});
  EXPECT_THAT(run(put, "from standard input"), succeeds());
  EXPECT_THAT(run_at(server.url(), {"get", "++"}), prints("from the file"));
}

TEST(Arguments, C5NumbersAreDecimalAndNoAddress) {
  const TempFolder empty;
  const auto serve_with = [&](const std::string& setting) {
    write_file(empty.path() / "strake.toml", setting);
    return run_strake({"serve", empty.path(), "--config", empty.path() / "strake.toml"});
  };
  for (const char* accepted : {R"(memory = "016MiB")", R"(memory = "08GiB")"}) {
    EXPECT_THAT(serve_with(accepted), fails(wrong_folder, "no database")) << accepted;
  }
  EXPECT_THAT(serve_with(R"(memory = "1.5GiB")"), fails(misuse, "whole number"));
  EXPECT_THAT(serve_with("metrics = 0"), fails(misuse, "HOST:PORT"));
}

}  // namespace
}  // namespace strake::test

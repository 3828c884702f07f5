#include <deque>
#include <random>

#include <nlohmann/json.hpp>
#include <strake/strake.hpp>

#include "net/url.hpp"
#include "server/commands.hpp"

namespace strake::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

std::string noise(std::size_t size) {
  std::mt19937 random(size);
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
  return bytes;
}

class Commands : public testing::Test {
 protected:
  Ran strake(const Command& arguments, std::string_view input = {}) {
    return run_at(server.url(), arguments, input);
  }

  ServerProcess server;
};

TEST_F(Commands, GetGivesBackWhatPutReplacedLast) {
  for (const std::size_t size : {5, 0, 3000, 1 << 20, 17 << 20, 200}) {
    const std::string bytes = noise(size);
    ASSERT_THAT(strake({"put", "hull/frame 7"}, bytes), succeeds());
    const Ran got = strake({"get", "hull/frame 7"});
    EXPECT_EQ(got.code, 0) << got.err;
    EXPECT_TRUE(got.out == bytes) << size;
  }
}

TEST_F(Commands, PutReadsAFileAndTheUrlFromTheEnvironment) {
  const TempFolder folder;
  write_file(folder.path() / "keel", "steel\r\n");
  Command put = strake_command({"put", "keel", folder.path() / "keel"});
  put.insert(put.begin(), {"env", "STRAKE_URL=" + server.url() + "\n"});
  ASSERT_THAT(run(put), succeeds());
  EXPECT_THAT(strake({"get", "keel"}), prints("steel\r\n"));
}

TEST_F(Commands, TheUrlFlagOverridesTheEnvironment) {
  const ServerProcess other;
  Command put = strake_command({"put", "--url", server.url(), "keel"});
  put.insert(put.begin(), {"env", "STRAKE_URL=" + other.url()});
  ASSERT_THAT(run(put, "steel"), succeeds());
  EXPECT_THAT(strake({"get", "keel"}), prints("steel"));
}

TEST_F(Commands, PutsAtTheSameMomentAllTakeEffect) {
  std::deque<Process> puts;
  for (const char* name : {"a", "b", "c", "d", "same", "same", "same"}) {
    puts.emplace_back(strake_command({"put", name, "--url", server.url()}), name);
  }
  for (const Process& put : puts) EXPECT_EQ(put.wait(), 0) << put.err();
  for (const char* name : {"a", "b", "c", "d", "same"}) {
    EXPECT_THAT(strake({"get", name}), prints(name));
  }
}

TEST_F(Commands, PutPrintsOnlyAnIdWhoseOutcomeOutlivesACrash) {
  const std::string id = strake({"put", "keel"}, "steel").out;
  ASSERT_EQ(id, TransactionId::parse(id).to_string() + '\n');
  const std::string unused = Database::connect(server.url()).new_transaction_id().to_string();
  for (int run = 0; run < 2; ++run, server.restart()) {
    EXPECT_THAT(strake({"outcome", id}), prints(StartsWith("committed ")));
    EXPECT_THAT(strake({"outcome", unused}), prints("aborted\n"));
    EXPECT_THAT(strake({"get", "keel"}), prints("steel"));
  }
}

TEST_F(Commands, BadNamesIdsAndFilesAreRefusedAndChangeNothing) {
  ASSERT_THAT(strake({"put", "keel"}, "steel"), succeeds());
  EXPECT_THAT(strake({"get", "no\x1b[2Jsuch"}), fails(not_found, "no\\x1b[2Jsuch"));
  EXPECT_THAT(strake({"put", std::string(max_key + 1, 'n')}), fails(limit_exceeded, "1024"));
  EXPECT_THAT(strake({"put", "keel", server.folder() / "absent"}), fails(stream_error, "absent"));
  EXPECT_THAT(strake({"put", "keel", server.folder()}), fails(stream_error, "Is a directory"));
  EXPECT_THAT(strake({"outcome", "nonsense"}), fails(misuse, "transaction id"));
  EXPECT_THAT(strake({"outcome", TransactionId{1, 2, 3, 4}.to_string()}),
              fails(history_discarded, "history"));
  EXPECT_THAT(strake({"get", "keel"}), prints("steel"));
}

TEST_F(Commands, OutputThatCannotBeWrittenIsAnErrorAndPutThenCommitsNothing) {
  ASSERT_THAT(strake({"put", "keel"}, "steel"), succeeds());
  for (const char* verb : {"get", "put"}) {
    Command command = strake_command({verb, "keel", "--url", server.url()});
    command.insert(command.begin(), {"sh", "-c", "exec \"$@\" >/dev/full", "sh"});
    EXPECT_THAT(run(command, "wood"), fails(stream_error, "standard output"));
  }
  EXPECT_THAT(strake({"get", "keel"}), prints("steel"));
}

TEST_F(Commands, StatusShowsSessionsAndKeepsLabelsAsText) {
  const std::string label = "ann\x1b[2J\n\xC2\x9B";
  const Database other = Database::connect(server.url(), {.label = label});
  EXPECT_THAT(
      strake({"status"}),
      prints(AllOf(HasSubstr("sessions: 2"), HasSubstr("checkpoint"), HasSubstr("lock waits"),
                   HasSubstr(R"(ann\x1b[2J\x0a\x9b)"), Not(HasSubstr("\x1b")))));
  const auto status = nlohmann::json::parse(strake({"status", "--json"}).out);
  EXPECT_TRUE(std::ranges::any_of(status.at("sessions"),
                                  [&](const auto& session) { return session["label"] == label; }));
}

TEST_F(Commands, EachWrongUrlHasItsOwnErrorAndNoneShowsTheSecret) {
  const net::Url good = net::Url::parse(server.url());
  const auto expect = [&](const Command& arguments, Exit code, const std::string& words) {
    const Ran ran = run_strake(arguments);
    EXPECT_THAT(ran, fails(code, words));
    EXPECT_THAT(ran.out + ran.err, Not(HasSubstr(good.secret.substr(1))));
  };
  net::Url url = good;
  url.secret[0] = url.secret[0] == '0' ? '1' : '0';
  expect({"status", "--url", url.to_string()}, denied, "secret is wrong");
  url = good;
  url.server_key = std::string(64, '0');
  expect({"status", "--url", url.to_string()}, denied, "not the one that the URL names");
  const ReservedPort unused;
  url = good;
  url.address.port = unused.number();
  expect({"status", "--url", url.to_string(), "--timeout", "0.3"}, unavailable, unused.address());

  expect({"status", "--url", server.url().substr(0, server.url().size() - 1)}, misuse, "key");
  expect({"status", "--url", ""}, misuse, "STRAKE_URL");
  expect({"status", server.url()}, misuse, "not expected");
  expect({"serve", server.url()}, wrong_folder, "no database");
}

TEST_F(Commands, AFrozenServerIsATimeoutAndNoHang) {
  server.freeze();
  EXPECT_THAT(strake({"get", "keel", "--timeout", "0.3"}), fails(unavailable, "server"));
}

TEST(Usage, HelpAndVersion) {
  EXPECT_THAT(run_strake({"--version"}), prints(testing::MatchesRegex("strake [0-9.]+\n")));
  EXPECT_THAT(run_strake({"--help"}), prints(AllOf(HasSubstr("serve"), HasSubstr("Exit codes"))));
  EXPECT_THAT(run_strake({"user", "add", "--help"}), prints(HasSubstr("--role")));
}

TEST(Usage, MistakesAreNamed) {
  EXPECT_THAT(run_strake({}), fails(misuse, "command"));
  EXPECT_THAT(run_strake({"srve"}), fails(misuse, "srve"));
  EXPECT_THAT(run_strake({"init"}), fails(misuse, "DIR"));
  const TempFolder folder;
  for (const char* memory : {"lots", "-1", "8", "99999999999999GiB"}) {
    EXPECT_THAT(run_strake({"serve", folder.path(), "--memory", memory}),
                fails(misuse, "--memory"));
  }
  for (const char* days : {"often", "0", "nan", "366"}) {
    EXPECT_THAT(run_strake({"serve", folder.path(), "--scrub-days", days}),
                fails(misuse, "--scrub-days"));
  }
  EXPECT_THAT(run_strake({"serve", folder.path(), "--listen", "127.0.0.1:70000"}),
              fails(misuse, "port"));
}

}  // namespace
}  // namespace strake::test

// OpenSSL is shared with the host program, and set up by the system.
#include <openssl/ssl.h>

#include "support/database_test.hpp"

namespace strake::test {
namespace {

// NOLINTBEGIN(concurrency-mt-unsafe): each test's process is its own.
class HostUsedOpenSslFirst : public testing::Test {
 public:
  // The program under test is this one, run afresh. It finds the server of the first run.
  HostUsedOpenSslFirst() {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    if (std::getenv(variable) == nullptr) setenv(variable, server_.emplace().url().c_str(), 1);
  }
  ~HostUsedOpenSslFirst() override { unsetenv(variable); }

  static Database connect() { return Database::connect(std::getenv(variable)); }
  static void connect_and_report() {
    try {
      std::ignore = connect();
    } catch (const Error& error) {
      std::cerr << error.what();
    }
  }
  // `last` runs after OpenSSL's clean-up, as an older static object's destructor does.
  [[noreturn]] static void run(void (*body)(), void (*last)()) {
    std::atexit(last);
    SSL_CTX_free(SSL_CTX_new(TLS_client_method()));
    body();
    std::exit(0);
  }

 private:
  static constexpr const char* variable = "STRAKE_TEST_URL";
  std::optional<ServerProcess> server_;
};
// NOLINTEND(concurrency-mt-unsafe)

TEST_F(HostUsedOpenSslFirst, ConnectingAtExitIsAnError) {
  EXPECT_EXIT(run([] {}, connect_and_report), testing::ExitedWithCode(0), "shut OpenSSL down");
}

TEST_F(HostUsedOpenSslFirst, SoIsConnectingAgain) {
  EXPECT_EXIT(run(connect_and_report, connect_and_report), testing::ExitedWithCode(0),
              "shut OpenSSL down");
}

TEST_F(HostUsedOpenSslFirst, AnOpenConnectionStillSavesAtExit) {
  static Database* db = nullptr;
  const auto save = [] {
    db->update([](Transaction& tx) { tx.create_file("late"); });
    delete db;
    std::cerr << "saved";
  };
  EXPECT_EXIT(run([] { db = new Database(connect()); }, save), testing::ExitedWithCode(0), "saved");
}

TEST(SystemOpenSslSettings, MatterAtNeitherEnd) {
  for (const char* setting :
       {"[tls]\nMaxProtocol = TLSv1.2", "[tls]\nProtocol = -TLSv1.3",
        "[tls]\nSignatureAlgorithms = RSA+SHA256:ECDSA+SHA256", "[tls]\nGroups = P-384",
        "[tls]\nCipherString = DEFAULT:@SECLEVEL=5", "[tls]\nVerifyMode = Require"}) {
    SCOPED_TRACE(setting);
    const TempFolder folder;
    const std::string file = folder.path() / "openssl.cnf";
    write_file(file, std::string("openssl_conf = init\n[init]\nssl_conf = ssl\n"
                                 "[ssl]\nsystem_default = tls\n") +
                         setting + "\n");
    const Command with_settings{"env", "OPENSSL_CONF=" + file};
    const ServerProcess server({.wrapper = with_settings});
    Command status = strake_command({"status", "--url", server.url(), "--timeout", "10"});
    status.insert(status.begin(), with_settings.begin(), with_settings.end());
    const Ran ran = run(status);
    EXPECT_EQ(ran.code, 0) << ran.err;
  }
}

TEST(SystemOpenSslSettings, NeedNotProvideItsAlgorithms) {
  const TempFolder folder;
  const std::string file = folder.path() / "openssl.cnf";
  write_file(file,
             "openssl_conf = init\n[init]\nalg_section = algorithms\n"
             "[algorithms]\ndefault_properties = provider=none\n");
  const ServerProcess server;
  Command status = strake_command({"status", "--url", server.url(), "--timeout", "10"});
  status.insert(status.begin(), {"env", "OPENSSL_CONF=" + file});
  const Ran ran = run(status);
  EXPECT_EQ(ran.code, 0) << ran.err;
}

}  // namespace
}  // namespace strake::test

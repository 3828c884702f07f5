// The library inside a program that forks, or that has run out of something.
#include <netinet/in.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <thread>

#include "support/database_test.hpp"

namespace strake::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

// Whether `body` passes in a forked child.
template <class Body>
bool passes_in_child(Body body) {
  std::fflush(stdout);
  const pid_t child = fork();
  if (child == 0) {
    alarm(60);
    EXPECT_NO_THROW(body());
    std::fflush(stdout);
    _exit(testing::Test::HasFailure() ? 1 : 0);
  }
  int status = -1;
  return waitpid(child, &status, 0) == child && status == 0;
}

class Forks : public DatabaseTest {
 public:
  Forks() { tx->write(id, bytes_of("parent's")); }

  void expect_unharmed() {
    EXPECT_EQ(text(*view, id), "first");
    EXPECT_THROW(std::ignore = other.claim(id), Claimed);
    tx->commit();
    EXPECT_EQ(watch->next(30s).changes.size(), 1);
    EXPECT_EQ(db.counters().sessions, 1);
  }

  const ObjectId id = create("first");
  std::optional<Claim> claim = db.claim(id);
  std::optional<Watch> watch = db.watch(id);
  std::optional<View> view = db.begin_view();
  std::string token = view->share();
  std::optional<Transaction> tx = db.begin();
  std::optional<Upload> upload = db.upload();
};

TEST_F(Forks, AChildsDestructorsLeaveTheParentAlone) {
  upload->append(bytes_of(std::string(5 << 20, 'x')));
  EXPECT_TRUE(passes_in_child([&] {
    upload.reset();
    tx.reset();
    view.reset();
    watch.reset();
    claim.reset();
    const Database last = std::move(db);
  }));
  expect_unharmed();
}

TEST_F(Forks, AChildsUseIsMisuse) {
  EXPECT_TRUE(passes_in_child([&] {
    const auto refused = ThrowsMessage<Misuse>(HasSubstr("forked"));
    EXPECT_THAT([&] { text(db, id); }, refused);
    EXPECT_THAT([&] { set(db, id, "child's"); }, refused);
    EXPECT_THAT([&] { text(*view, id); }, refused);
    EXPECT_THAT([&] { tx->commit(); }, refused);
    EXPECT_THAT([&] { std::ignore = claim->held(); }, refused);
    EXPECT_THAT([&] { std::ignore = watch->next(1s); }, refused);
    EXPECT_THAT([&] { std::ignore = db.status_json(); }, refused);
  }));
  expect_unharmed();
}

// The descriptors that are connected to the port.
std::vector<int> sockets_to(std::uint16_t port) {
  std::vector<int> found;
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    sockaddr_in peer{};
    socklen_t size = sizeof peer;
    if (getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer), &size) == 0 &&
        peer.sin_family == AF_INET && ntohs(peer.sin_port) == port) {
      found.push_back(descriptor);
    }
  }
  return found;
}

// If it had, the server would not learn of the parent's death.
TEST_F(Forks, AChildHasNoneOfItsParentsSockets) {
  const std::uint16_t port = server.port().number();
  ASSERT_THAT(sockets_to(port), testing::SizeIs(2));
  EXPECT_TRUE(passes_in_child([&] { EXPECT_THAT(sockets_to(port), testing::IsEmpty()); }));
  expect_unharmed();
}

TEST_F(Forks, OtherThreadsMayBeAtWork) {
  const ObjectId counter = create("0");
  {
    const std::jthread busy([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) db.update([&](Transaction& own) { increment(own, counter); });
    });
    for (int i = 0; i < 50; ++i) {
      ASSERT_TRUE(passes_in_child([&] { EXPECT_THROW(text(db, id), Misuse); }));
    }
  }
  expect_unharmed();
}

// The sanitizers need threads and files of their own.
#if !defined(__SANITIZE_THREAD__) && !defined(__SANITIZE_ADDRESS__)

class Shortages : public testing::Test {
 public:
  [[nodiscard]] std::string url_by_name() const {
    std::string named = url;
    return named.replace(named.find("127.0.0.1"), std::strlen("127.0.0.1"), "localhost");
  }

  ServerProcess server;
  std::string url = server.url();
};

TEST_F(Shortages, OfFilesAreNamedWhereverTheyStrike) {
  for (const std::string& each : {url, url_by_name()}) {
    EXPECT_TRUE(passes_in_child([&] {
      close_range(3, ~0U, 0);
      rlimit files{};
      getrlimit(RLIMIT_NOFILE, &files);
      for (files.rlim_cur = 3;; ++files.rlim_cur) {
        ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &files), 0);
        try {
          std::ignore = Database::connect(each, {.timeout = 10s}).status_json();
          break;
        } catch (const LimitExceeded& error) {
          EXPECT_THAT(error.what(), HasSubstr("open files"));
        }
      }
      EXPECT_GT(files.rlim_cur, 3);
    }));
  }
}

// No thread can have so large a stack, whoever runs the test.
void forbid_threads() {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, std::size_t{1} << 60);
  ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
}

TEST_F(Shortages, OfThreadsAreNamed) {
  EXPECT_TRUE(passes_in_child([&] {
    forbid_threads();
    EXPECT_THAT([&] { std::ignore = Database::connect(url); },
                ThrowsMessage<LimitExceeded>(HasSubstr("threads")));
  }));
}

TEST_F(Shortages, OneThreadIsEnoughButForLookingUpAName) {
  EXPECT_TRUE(passes_in_child([&] {
    const Database first = Database::connect(url);
    forbid_threads();
    EXPECT_THAT(Database::connect(url).status_json(), HasSubstr("sessions"));
    EXPECT_THAT([&] { std::ignore = Database::connect(url_by_name()); },
                ThrowsMessage<LimitExceeded>(HasSubstr("threads")));
  }));
}

#endif

}  // namespace
}  // namespace strake::test

#include "faults/client/roles.hpp"

#include <csignal>
#include <future>
#include <iostream>
#include <thread>

#include "history/text.hpp"
#include "history/workload/worker.hpp"

namespace strake::faults {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// Longer than a dead client's claims last, and than any wait on a healthy server.
constexpr auto hang_time = 50s;

// Holds SIGTERM back from the threads that are started after it, so that one can wait for it.
class Termination {
 public:
  Termination() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  void wait() const {
    int signal = 0;
    sigwait(&signals_, &signal);
  }

 private:
  sigset_t signals_{};
};

Database connect(const Job& job) {
  const Options options{.cache_bytes = job.cache_bytes,
                        .timeout = std::chrono::milliseconds(job.timeout_ms)};
  for (;;) {
    try {
      return Database::connect(job.url, options);
    } catch (const Unavailable&) {
      std::this_thread::sleep_for(20ms);
    }
  }
}

// One connection, and workers that record into one file.
class Team {
 public:
  explicit Team(const Job& job) : job_(job), file_(job.record), database_(connect(job)) {}

  // Calls `task` on each of the job's threads, and passes on what any of them throws.
  void run(const std::function<void(history::Worker&, unsigned thread)>& task) {
    std::vector<std::future<void>> threads;
    threads.reserve(job_.threads);
    for (unsigned thread = 0; thread < job_.threads; ++thread) {
      threads.push_back(std::async(std::launch::async, [this, &task, thread] {
        history::Worker worker = hire(thread);
        task(worker, thread);
      }));
    }
    for (auto& thread : threads) thread.get();
  }

  history::Worker hire(unsigned thread) {
    const history::Surroundings world{
        .machine = job_.machine,
        .process = job_.process,
        .now = [this] { return now(); },
        .sleep = [](Duration span) { std::this_thread::sleep_for(span); },
        .record = [this](const history::Event& event) { file_.append(event); }};
    const std::uint64_t seed = job_.seed << 40 ^ std::uint64_t{job_.process} << 8 ^ thread;
    return {database_, world, grapevine_, job_.shape, seed};
  }

 private:
  [[nodiscard]] Duration now() const {
    return job_.time_of_day ? std::chrono::system_clock::now().time_since_epoch()
                            : Clock::now().time_since_epoch();
  }

  const Job& job_;
  history::FileWriter file_;
  history::Grapevine grapevine_;
  Database database_;
};

void commit_once(history::Worker& worker) {
  for (const auto deadline = Clock::now() + hang_time;; std::this_thread::sleep_for(20ms)) {
    try {
      return worker.edit();
    } catch (const Error&) {
      if (Clock::now() > deadline) throw;
    }
  }
}

}  // namespace

void populate(const Job& job) { Team(job).hire(0).populate(); }

void work(const Job& job) {
  const Termination termination;
  Team team(job);
  std::atomic<bool> stopping = false;
  auto workers = std::async(std::launch::async, [&] {
    team.run([&](history::Worker& worker, unsigned thread) {
      for (history::Dice dice(job.seed + thread); !stopping;) {
        worker.step();
        std::this_thread::sleep_for(std::chrono::microseconds(dice.below(job.rest_us + 1)));
      }
      commit_once(worker);
    });
  });
  termination.wait();
  stopping = true;
  workers.get();
}

void audit(const Job& job, const std::vector<std::filesystem::path>& histories) {
  history::History events;
  for (const auto& file : histories) history::read_file(file, events);
  const std::vector<TransactionId> ids = history::ids_in(events);
  Team(job).run([&](history::Worker& worker, unsigned thread) {
    const std::size_t first = ids.size() * thread / job.threads;
    worker.audit(std::span(ids).subspan(first, ids.size() * (thread + 1) / job.threads - first));
  });
}

void hold(const Job& job, ObjectId claimed, ObjectId written) {
  const Termination termination;
  Database database = connect(job);
  const auto read = [&](ObjectId id) {
    return database.view([&](View& view) { return std::string(text_of(view.read(id))); });
  };
  const std::string cached = read(claimed);
  const Claim claim = database.claim(claimed, "holder");
  Transaction transaction = database.begin();
  transaction.read_for_update(written);
  transaction.write(written, bytes_of("holder's"));
  std::cout << transaction.id().to_string() << '\n' << std::flush;

  termination.wait();
  const bool held = claim.held();
  const std::string found = read(claimed);
  std::string result = "committed";
  try {
    transaction.commit();
  } catch (const Error& error) {
    result = error.retryable() ? "refused" : error.what();
  }
  std::cout << "cached " << cached << ", found " << found << ", claim " << (held ? "held" : "lost")
            << ", commit " << result << '\n';
}

}  // namespace strake::faults

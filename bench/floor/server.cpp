#include <sched.h>

#include <deque>
#include <thread>
#include <utility>

#include <fmt/format.h>
#include <boost/asio/ip/tcp.hpp>

#include "bench/floor/floor.hpp"
#include "bench/floor/worker.hpp"
#include "bench/work/address.hpp"

namespace strake::bench {
namespace {

std::vector<int> allowed_cores() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

void stay_on(int core) {
  cpu_set_t only{};
  CPU_SET(core, &only);
  sched_setaffinity(0, sizeof only, &only);
}

// A few commits are answered soonest from this thread. Many would hold up the next force.
[[noreturn]] void force_commits(floor::Log& log) {
  constexpr std::size_t small_group = 4;
  for (floor::Frame scratch;;) {
    const floor::Log::Group group = log.force();
    for (const auto& peer : group) {
      group.size() <= small_group ? peer->acknowledge(scratch)
                                  : peer->worker.acknowledge_soon(peer);
    }
  }
}

}  // namespace

void serve_floor(const std::filesystem::path& folder, const std::string& listen, Shape shape,
                 const std::vector<std::string>& standbys) {
  using boost::asio::ip::tcp;
  const Address address = Address::in(std::string(floor_scheme) + listen);
  boost::asio::io_context context;
  tcp::acceptor acceptor(context,
                         *tcp::resolver(context).resolve(address.host, address.port).begin());

  const std::size_t file_bytes = std::max<std::size_t>(shape.scaled(1024), 32) << 20;
  floor::Pages pages(shape.objects());
  floor::Log log(folder, file_bytes);
  floor::Ring page_file(folder, file_bytes);
  const std::vector<int> cores = allowed_cores();
  std::deque<floor::Worker> workers;
  while (workers.size() < cores.size()) workers.emplace_back(pages, log, shape.objects(), standbys);
  // None of these ends, so a failure from here on ends the process.
  std::vector<std::thread> threads;
  threads.reserve(cores.size() + 1);
  for (const int core : cores) {
    threads.emplace_back([core, &worker = workers[threads.size()]] {
      stay_on(core);
      worker.run();
    });
  }
  threads.emplace_back([&] { force_commits(log); });
  threads.emplace_back([&] { write_pages(pages, log, page_file); });

  fmt::print("ready {}{}:{}\n", floor_scheme, address.host, acceptor.local_endpoint().port());
  std::fflush(stdout);
  for (std::size_t turn = 0;; ++turn)
    workers[turn % workers.size()].adopt(acceptor.accept().release());
}

}  // namespace strake::bench

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <utility>

#include <fmt/format.h>
#include <boost/align/aligned_allocator.hpp>
#include <boost/asio.hpp>

#include "base/buffer.hpp"
#include "bench/floor/floor.hpp"
#include "bench/floor/wire.hpp"
#include "bench/model/random.hpp"
#include "bench/work/address.hpp"

namespace strake::bench {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::ip::tcp;

// Group commit to a file that is overwritten round and round.
class Log {
 public:
  explicit Log(const std::filesystem::path& folder)
      : file_(open(folder.c_str(), O_TMPFILE | O_WRONLY | O_DIRECT, 0600)) {
    if (file_ < 0) throw std::system_error(errno, std::generic_category(), folder.string());
    Random().fill(filling_);
    while (offset_ < file_bytes) force(filling_);
  }

  // Calls `done` once the bytes are forced, on another thread.
  void append(Bytes bytes, std::function<void()> done) {
    const std::scoped_lock lock(mutex_);
    if (filling_.size() < used_ + bytes.size() + sector) filling_.resize(2 * filling_.size());
    copy_bytes(bytes, &filling_[used_]);
    used_ += bytes.size();
    waiting_.push_back(std::move(done));
    ready_.notify_one();
  }

  [[noreturn]] void run() {
    for (Sectors flushing(filling_.size());;) {
      std::unique_lock lock(mutex_);
      ready_.wait(lock, [&] { return used_ > 0; });
      const std::size_t size = (std::exchange(used_, 0) + sector - 1) / sector * sector;
      const auto group = std::exchange(waiting_, {});
      std::swap(filling_, flushing);
      lock.unlock();
      force(Bytes(flushing).first(size));
      for (const auto& done : group) done();
    }
  }

 private:
  static constexpr std::size_t sector = 4096;
  static constexpr std::size_t file_bytes = std::size_t{256} << 20;
  using Sectors = std::vector<std::byte, boost::alignment::aligned_allocator<std::byte, sector>>;

  void force(Bytes bytes) {
    if (offset_ + bytes.size() > file_bytes) offset_ = 0;
    if (pwrite(file_, bytes.data(), bytes.size(), static_cast<off_t>(offset_)) !=
            std::ssize(bytes) ||
        fdatasync(file_) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot force the log");
    }
    offset_ += bytes.size();
  }

  int file_;
  std::size_t offset_ = 0;
  std::mutex mutex_;
  std::condition_variable ready_;
  Sectors filling_ = Sectors(std::size_t{8} << 20);
  std::size_t used_ = 0;
  std::vector<std::function<void()>> waiting_;
};

// Has one thread for each core that it may use, and each connection stays on one.
class Server {
 public:
  Server(const std::filesystem::path& folder, const Address& address, Shape shape)
      : loops_(cores()),
        acceptor_(loops_[0], *tcp::resolver(loops_[0]).resolve(address.host, address.port).begin()),
        log_(folder),
        shape_(shape) {
    fmt::print("ready {}{}:{}\n", floor_scheme, address.host, acceptor_.local_endpoint().port());
    std::fflush(stdout);
  }

  [[noreturn]] void run() {
    co_spawn(loops_[0], accept(), asio::detached);
    for (asio::io_context& loop : loops_) {
      std::thread([&loop, busy = make_work_guard(loop)] { loop.run(); }).detach();
    }
    log_.run();
  }

 private:
  static std::size_t cores() {
    cpu_set_t allowed;
    sched_getaffinity(0, sizeof allowed, &allowed);
    return CPU_COUNT(&allowed);
  }

  asio::awaitable<void> accept() {
    for (std::size_t turn = 0;; ++turn) {
      asio::io_context& loop = loops_[turn % loops_.size()];
      tcp::socket socket(loop);
      co_await acceptor_.async_accept(socket, use_awaitable);
      co_spawn(loop, serve(std::move(socket)), asio::detached);
    }
  }

  asio::awaitable<void> serve(tcp::socket socket) {
    socket.set_option(tcp::no_delay(true));
    asio::steady_timer forced(socket.get_executor(), Clock::time_point::max());
    std::vector<std::byte> in(sizeof(floor::Request) + floor::commit_bytes);
    for (boost::system::error_code cancelled;;) {
      const std::size_t got = co_await async_read(
          socket, asio::buffer(in), asio::transfer_at_least(sizeof(floor::Request)), use_awaitable);
      const auto request = load<floor::Request>(in.data());
      const std::size_t size = sizeof request + request.forced;
      if (request.format != floor::format || size > in.size() || got > size) co_return;
      if (got < size) {
        co_await async_read(socket, asio::buffer(in.data() + got, size - got), use_awaitable);
      }
      if (request.forced > 0) {
        log_.append(Bytes(in).subspan(sizeof request, request.forced),
                    [&forced] { post(forced.get_executor(), [&forced] { forced.cancel(); }); });
        co_await forced.async_wait(redirect_error(use_awaitable, cancelled));
      }
      if (request.reply > 0) {
        co_await async_write(socket, asio::buffer(pages_, request.reply), use_awaitable);
      } else {
        const floor::Status status{shape_.objects(),
                                   static_cast<double>(std::clock()) / CLOCKS_PER_SEC};
        co_await async_write(socket, asio::buffer(&status, sizeof status), use_awaitable);
      }
    }
  }

  std::deque<asio::io_context> loops_;
  tcp::acceptor acceptor_;
  Log log_;
  Shape shape_;
  std::vector<std::byte> pages_{floor::largest_reply};
};

}  // namespace

void serve_floor(const std::filesystem::path& folder, const std::string& listen, Shape shape) {
  Server(folder, Address::in(std::string(floor_scheme) + listen), shape).run();
}

}  // namespace strake::bench

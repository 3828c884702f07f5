#include <thread>
#include <utility>

#include <boost/asio.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/buffer.hpp"
#include "bench/floor/floor.hpp"
#include "bench/floor/wire.hpp"
#include "bench/work/address.hpp"

namespace strake::bench {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr std::uint32_t page_objects = 35;
constexpr std::uint32_t small_reply = 64;

// Which pages a client's cache would hold, by the clock algorithm. They never go stale.
class ImaginedCache {
 public:
  // Returns whether the page was there. It is now.
  bool use(std::uint32_t page) {
    if (const auto found = used_.find(page); found != used_.end()) return found->second = true;
    if (ring_.size() < client_cache_bytes / floor::page_bytes) {
      ring_.push_back(page);
    } else {
      while (std::exchange(used_[ring_[hand_]], false)) hand_ = (hand_ + 1) % ring_.size();
      used_.erase(std::exchange(ring_[hand_], page));
      hand_ = (hand_ + 1) % ring_.size();
    }
    used_.emplace(page, false);
    return false;
  }

 private:
  boost::unordered_flat_map<std::uint32_t, bool> used_;
  std::vector<std::uint32_t> ring_;
  std::size_t hand_ = 0;
};

// A blocking connection, made again after a failure.
class Line {
 public:
  Line(asio::io_context& context, const std::string& url)
      : address_(Address::in(url)), socket_(context) {
    connect();
  }

  void exchange(std::uint32_t forced, std::span<std::byte> reply, std::uint32_t wanted) {
    static const std::vector<std::byte> redo(floor::commit_bytes);
    const floor::Request request{.forced = forced, .reply = wanted};
    try {
      if (!socket_.is_open()) connect();
      write(socket_,
            std::array{asio::buffer(&request, sizeof request), asio::buffer(redo, forced)});
      read(socket_, asio::buffer(reply.data(), reply.size()));
    } catch (const std::exception&) {
      socket_.close();
      throw;
    }
  }

  floor::Status status() {
    floor::Status status;
    exchange(0, std::as_writable_bytes(std::span(&status, 1)), 0);
    return status;
  }

 private:
  void connect() {
    asio::connect(socket_,
                  tcp::resolver(socket_.get_executor()).resolve(address_.host, address_.port));
    socket_.set_option(tcp::no_delay(true));
  }

  Address address_;
  tcp::socket socket_;
};

class FloorClient final : public Client {
 public:
  FloorClient(Line line, Shape shape) : line_(std::move(line)), shape_(shape) {}

  void execute(const Plan& plan, std::uint32_t& attempts) override {
    ++attempts;
    const bool hot = shape_.is_top(plan.runs.front());
    if (plan.think_until) {
      fetch(0);
      std::this_thread::sleep_until(*plan.think_until);
    }
    std::uint32_t missed = 0;
    for (const RunNumber run : std::span(plan.runs).subspan(hot ? 1 : 0)) {
      const std::uint32_t first = run * run_objects;
      for (auto page = first / page_objects; page <= (first + run_parts) / page_objects; ++page) {
        cache_.use(page) ? ++counters_.page_hits : ++missed;
      }
    }
    counters_.page_misses += missed + (hot ? 1 : 0);
    if (missed > 0 || (hot && !plan.think_until)) fetch(missed);
    if (!plan.changes.empty()) exchange(floor::commit_bytes, small_reply);
  }

  void inspect(const Tour& tour, std::uint32_t& attempts) override {
    constexpr std::uint32_t pages_at_once = 32;
    ++attempts;
    Guide guide(tour, shape_);
    guide.each_block([&](const Block& block) {
      for (std::uint32_t left = block.runs * run_objects; left > 0;) {
        const std::uint32_t objects = std::min(left, pages_at_once * page_objects);
        fetch((objects + page_objects - 1) / page_objects);
        guide.count(objects);
        left -= objects;
      }
    });
  }

  Counters counters() override { return counters_; }

 private:
  void fetch(std::uint32_t pages) {
    for (std::uint32_t left = std::max(pages * floor::page_bytes, small_reply); left > 0;) {
      const std::uint32_t size = std::min(left, floor::largest_reply);
      exchange(0, size);
      left -= size;
    }
  }

  void exchange(std::uint32_t forced, std::uint32_t reply) {
    reply_.resize(std::max<std::size_t>(reply_.size(), reply));
    line_.exchange(forced, std::span(reply_).first(reply), reply);
    ++counters_.messages_sent;
    ++counters_.messages_received;
    counters_.bytes_received += reply;
  }

  Line line_;
  Shape shape_;
  ImaginedCache cache_;
  std::vector<std::byte> reply_;
  Counters counters_;
};

class FloorTarget final : public Target {
 public:
  explicit FloorTarget(const std::string& url)
      : line_(context_, url), shape_(line_.status().objects) {}

  Shape shape() override { return shape_; }

  std::unique_ptr<Client> connect(const std::string& url, Ledger&) override {
    return std::make_unique<FloorClient>(Line(context_, url), shape_);
  }

  std::optional<CpuUse> cpu_use() override {
    try {
      return CpuUse{line_.status().cpu_seconds};
    } catch (const std::exception&) {
      return std::nullopt;
    }
  }

 private:
  asio::io_context context_;
  Line line_;
  Shape shape_;
};

}  // namespace

std::unique_ptr<Target> open_floor(const std::string& url) {
  return std::make_unique<FloorTarget>(url);
}

}  // namespace strake::bench

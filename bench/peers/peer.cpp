#include "bench/peers/peer.hpp"

#include <deque>
#include <regex>

#include "bench/check/engineer.hpp"
#include "bench/work/parallel.hpp"

namespace strake::bench {
namespace {

using Purpose = Connection::Purpose;

// Lends connections, first come first served, since overtaking would lengthen the longest waits.
class Pool {
 public:
  using Loan = std::unique_ptr<Session>;  // Null stands for leave to make a new connection.

  explicit Pool(std::size_t size) : idle_(size) {}

  Loan take() {
    std::unique_lock lock(mutex_);
    if (idle_.empty()) {
      auto turn = waiting_.emplace_back().get_future();
      lock.unlock();
      return turn.get();
    }
    Loan loan = std::move(idle_.front());
    idle_.pop_front();
    return loan;
  }

  void give_back(Loan loan) {
    const std::scoped_lock lock(mutex_);
    if (waiting_.empty()) {
      idle_.push_back(std::move(loan));
    } else {
      waiting_.front().set_value(std::move(loan));
      waiting_.pop_front();
    }
  }

 private:
  std::mutex mutex_;
  std::deque<Loan> idle_;
  std::deque<std::promise<Loan>> waiting_;
};

std::size_t pool_size(const Address& address, Purpose purpose) {
  std::smatch sizes;
  if (!std::regex_match(address.after, sizes, std::regex(R"(/([1-9]\d{0,3})/([1-9]\d{0,3}))"))) {
    throw std::runtime_error("end the URL with the sizes of the two pools, such as /10/8");
  }
  return std::stoul(sizes[purpose == Purpose::view ? 1 : 2]);
}

class PeerTarget final : public Target {
 public:
  PeerTarget(const std::string& url, Dial dial)
      : address_(Address::in(url)),
        dial_(dial),
        views_(pool_size(address_, Purpose::view)),
        edits_(pool_size(address_, Purpose::update)),
        objects_(dial(address_, Purpose::view)->loaded().value_or(0)) {
    if (objects_ == 0) throw std::runtime_error("the store has no model: run `load` first");
  }

  Shape shape() override { return Shape(objects_); }

  std::unique_ptr<Client> connect(const std::string&, Ledger& ledger) override {
    return std::make_unique<Engineer>(std::make_unique<Pooled>(*this), shape(), ledger);
  }

  std::optional<CpuUse> cpu_use() override {
    return CpuUse{dial_(address_, Purpose::view)->cpu_seconds()};
  }

 private:
  class Pooled final : public Connection {
   public:
    explicit Pooled(PeerTarget& target) : target_(target) {}
    void transact(Purpose purpose, const std::function<void(Access&)>& body) override {
      target_.transact(purpose, body);
    }
    Counters counters() override { return {.page_misses = ++calls_}; }  // Everything asks.

   private:
    PeerTarget& target_;
    std::uint64_t calls_ = 0;
  };

  void transact(Purpose purpose, const std::function<void(Access&)>& body) {
    Pool& pool = purpose == Purpose::view ? views_ : purpose == Purpose::update ? edits_ : tours_;
    Pool::Loan session = pool.take();
    try {
      if (!session) session = dial_(address_, purpose);
      while (!session->attempt(body)) {
      }
    } catch (...) {
      pool.give_back(nullptr);
      throw;
    }
    pool.give_back(std::move(session));
  }

  Address address_;
  Dial dial_;
  Pool views_;
  Pool edits_;
  Pool tours_{8};
  std::uint64_t objects_;
};

bool load_peer(Dial dial, const Address& address, Shape shape, std::size_t connections) {
  const auto session = dial(address, Purpose::update);
  if (session->loaded() == shape.objects()) return false;
  session->begin_load();
  Dealer dealer(shape.blocks());
  in_parallel(connections, [&](std::size_t) {
    const auto own = dial(address, Purpose::update);
    while (const auto number = dealer.next()) {
      own->load(shape, shape.block(*number).first, shape.block(*number).runs);
    }
  });
  session->load(shape, shape.top(0), top_pages * tops_per_page);
  session->end_load(shape);
  return true;
}

}  // namespace

System peer(std::string_view scheme, Dial dial) {
  return {scheme,
          [dial] {
            return
                [dial](const std::string& url) { return std::make_unique<PeerTarget>(url, dial); };
          },
          [dial](const std::string& url, Shape shape, std::size_t connections) {
            return load_peer(dial, Address::in(url), shape, connections);
          }};
}

}  // namespace strake::bench

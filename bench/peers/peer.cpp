#include "bench/peers/peer.hpp"

#include "bench/check/engineer.hpp"
#include "bench/peers/peer_ship.hpp"
#include "bench/peers/pools.hpp"
#include "bench/work/parallel.hpp"

namespace strake::bench {
namespace {

using Purpose = Connection::Purpose;

class PeerTarget final : public Target {
 public:
  PeerTarget(const std::string& url, Dial dial)
      : pools_(url, dial), objects_(pools_.dial(Purpose::view)->loaded().value_or(0)) {
    if (objects_ == 0) throw std::runtime_error("the store has no model: run `load` first");
  }

  Shape shape() override { return Shape(objects_); }

  std::unique_ptr<Client> connect(const std::string&, Ledger& ledger) override {
    return std::make_unique<Engineer>(std::make_unique<Pooled>(*this), shape(), ledger);
  }

  std::optional<CpuUse> cpu_use() override {
    return CpuUse{pools_.dial(Purpose::view)->cpu_seconds()};
  }

 private:
  class Pooled final : public Connection {
   public:
    explicit Pooled(PeerTarget& target) : target_(target) {}
    void transact(Purpose purpose, const std::function<void(Access&)>& body) override {
      target_.pools_.transact(purpose, [&](Session& session) { return session.attempt(body); });
    }
    Counters counters() override { return exchanged(++calls_, 0); }  // Everything asks.

   private:
    PeerTarget& target_;
    std::uint64_t calls_ = 0;
  };

  Pools pools_;
  std::uint64_t objects_;
};

void require_known(Model model) {
  if (model == Model::yard || model == Model::roam) return;
  throw std::runtime_error(std::string("the peers have no model for ") + name_of(model));
}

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
  const auto opener = [dial](Model model) -> OpenTarget {
    require_known(model);
    if (model == Model::roam)
      return [dial](const std::string& url) { return open_peer_ship(url, dial); };
    return [dial](const std::string& url) { return std::make_unique<PeerTarget>(url, dial); };
  };
  const auto loader = [dial](const std::string& url, Model model, Shape shape,
                             std::size_t connections) {
    require_known(model);
    return model == Model::roam ? load_peer_ship(url, dial, shape, connections)
                                : load_peer(dial, Address::in(url), shape, connections);
  };
  return {scheme, opener, loader};
}

}  // namespace strake::bench

#include "bench/peers/peer_ship.hpp"

#include <unordered_map>

#include <strake/text.hpp>

#include "bench/check/roamer.hpp"
#include "bench/peers/pools.hpp"

namespace strake::bench {
namespace {

// Holds the id of the root.
constexpr ObjectId anchor{1};

// It keeps an attempt's changes until the commit. `roam` never reads what it has just written.
class PeerObjects final : public ObjectStore, Objects {
 public:
  explicit PeerObjects(Pools& pools) : pools_(pools) {}

  void transact(Connection::Purpose purpose, const std::function<void(Objects&)>& body) override {
    pools_.transact(purpose, [&](Session& session) {
      session_ = &session;
      read_.clear();
      ++exchanges_;  // The commit.
      return session.attempt_on_objects([&] {
        changes_ = {};
        body(*this);
        return std::move(changes_);
      });
    });
  }

  Counters counters() override { return exchanged(exchanges_, bytes_received_); }

 private:
  Bytes read(ObjectId id) override {
    prefetch(std::span(&id, 1));
    const auto found = read_.find(id);
    if (found == read_.end()) throw WrongAnswer("a reference leads to no object");
    return found->second;
  }

  void prefetch(std::span<const ObjectId> ids) override {
    std::vector<ObjectId> wanted;
    std::ranges::copy_if(ids, std::back_inserter(wanted),
                         [&](ObjectId id) { return !read_.contains(id); });
    if (wanted.empty()) return;
    ++exchanges_;
    session_->get_objects(wanted, [&](ObjectId id, Bytes bytes) {
      read_[id] = bytes;
      bytes_received_ += bytes.size();
    });
  }

  void write(ObjectId id, Bytes bytes) override {
    changes_.written.emplace_back(id, text_of(bytes));
  }
  void erase(ObjectId id) override { changes_.erased.push_back(id); }
  ObjectId create_near(ObjectId, Bytes bytes) override { return create(bytes); }
  void begin_file(const std::string&) override {}

  ObjectId create(Bytes bytes) override {
    if (last_id_ == 0) last_id_ = session_->new_serial() << 32;
    return changes_.created.emplace_back(ObjectId{++last_id_}, text_of(bytes)).first;
  }

  std::optional<ObjectId> root() override {
    prefetch(std::span(&anchor, 1));
    return read_.contains(anchor) ? std::optional(load<ObjectId>(read(anchor).data()))
                                  : std::nullopt;
  }

  void set_root(ObjectId id) override {
    changes_.created.emplace_back(anchor, text_of(std::as_bytes(std::span(&id, 1))));
  }

  Pools& pools_;
  Session* session_ = nullptr;
  std::unordered_map<ObjectId, Bytes> read_;
  ObjectChanges changes_;
  std::uint64_t last_id_ = 0;
  std::uint64_t exchanges_ = 0;
  std::uint64_t bytes_received_ = 0;
};

Ship read_ship(Pools& pools) {
  pools.dial(Connection::Purpose::update)->make_room_for_objects();
  PeerObjects store(pools);
  return Ship::read(store);
}

class PeerShip final : public Target {
 public:
  PeerShip(const std::string& url, Dial dial) : pools_(url, dial), ship_(read_ship(pools_)) {}

  Shape shape() override { return ship_.shape; }
  std::unique_ptr<Client> connect(const std::string&, Ledger& ledger) override {
    return std::make_unique<Roamer>(std::make_unique<PeerObjects>(pools_), ship_, ledger);
  }
  std::optional<CpuUse> cpu_use() override {
    return CpuUse{pools_.dial(Connection::Purpose::view)->cpu_seconds()};
  }

 private:
  Pools pools_;
  Ship ship_;
};

}  // namespace

std::unique_ptr<Target> open_peer_ship(const std::string& url, Dial dial) {
  return std::make_unique<PeerShip>(url, dial);
}

bool load_peer_ship(const std::string& url, Dial dial, Shape shape, std::size_t connections) {
  Pools pools(url, dial);
  pools.dial(Connection::Purpose::update)->make_room_for_objects();
  return load_ship([&] { return std::make_unique<PeerObjects>(pools); }, shape, connections);
}

}  // namespace strake::bench

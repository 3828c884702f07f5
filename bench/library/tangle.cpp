#include "bench/library/tangle.hpp"

#include <random>

namespace strake::bench {
namespace {

constexpr const char* heads_name = "chains";

// All of a chain's links have the same header, but for its checksum.
struct ChainLink {
  Header header{.slot = group_slot};
  std::uint32_t place = 0;
  ObjectId next{};
  std::array<std::byte, 168> payload{};
};
static_assert(sizeof(ChainLink) == 200);

std::uint32_t length_of(std::uint32_t chain) {
  const std::uint32_t first = Random{chain / 2, 'l'}.between(shortest_chain, longest_chain);
  return chain % 2 == 0 ? first : links_in_two_chains - first;
}

class TangleConnection final : public VesselConnection {
 public:
  TangleConnection(const std::string& url, const SharedVessel::Ids& vessel, Ledger& ledger)
      : VesselConnection(url, vessel, Model::tangle), ledger_(ledger), heads_(shape().chains()) {
    const ObjectId id = object_in(station().database(), Model::tangle, heads_name);
    station().transact(Purpose::view, [&] {
      const Bytes bytes = station().view().read(id);
      const auto heads = std::as_writable_bytes(std::span(heads_));
      if (bytes.size() != heads.size()) throw WrongAnswer("the list of chains has the wrong size");
      std::ranges::copy(bytes, heads.begin());
    });
  }

  void prepare(const Plan& plan, const Client& client) override {
    VesselConnection::prepare(plan, client);
    if (plan.chain) chain_ = follow(ledger_, *plan.chain);
  }

  void audit(const Tour& tour) override {
    for (auto chain = tour.first_block; chain < heads_.size(); chain += shape().blocks()) {
      chain_ = follow(ledger_, chain);
      if (chain_.floor == 0) continue;
      station().transact(Purpose::view, [&] { read_chain(); });
      tour.objects_read->add(links_.size());
    }
  }

 private:
  void read_chain() {
    links_.clear();
    const std::uint32_t length = length_of(chain_.number);
    ObjectId id = heads_[chain_.number];
    for (std::uint32_t place = 0; place < length; ++place) {
      const Bytes bytes = station().view().read(id);
      const auto link = open_as<ChainLink>(bytes);
      const Ledger::Mark before = chain_.mark;
      verify(chain_, link.header, "a chain");
      if (link.place != place) throw WrongAnswer("a chain's links are out of order");
      if (place > 0 && chain_.mark != before) throw WrongAnswer("a chain shows part of an edit");
      links_.emplace_back(std::exchange(id, link.next), bytes);
    }
    if (id != ObjectId{}) throw WrongAnswer("a chain is too long");
  }

  void finish_attempt() override {
    if (!plan().chain) return;
    read_chain();
    Random random{plan().seed};
    const std::uint32_t author = authors_.word();
    for (const auto& [id, bytes] : links_) {
      const std::uint64_t object = other_object(static_cast<std::uint64_t>(id));
      client().saw(object, bytes, Sighting::read);
      auto link = load<ChainLink>(bytes.data());
      advance(chain_, link.header, author);
      random.fill(link.payload);
      const Bytes written = sealed(link);
      station().transaction().write(id, written);
      client().saw(object, written, Sighting::written);
    }
  }

  void record() override {
    if (plan().chain) record_in(ledger_, chain_);
  }

  Ledger& ledger_;
  std::vector<ObjectId> heads_;  // By chain.
  Random authors_{std::random_device{}()};
  Followed chain_;  // Of the present transaction, as are its links.
  std::vector<std::pair<ObjectId, Bytes>> links_;
};

}  // namespace

ObjectId create_link(Transaction& transaction, FileId file) {
  ChainLink link;
  return transaction.create(file, sealed(link));
}

void join_chains(const Loading& loading, std::span<const ObjectId> links) {
  constexpr std::uint32_t links_per_commit = 1000;
  Random random{'c'};
  std::vector<std::uint32_t> deck(links.size());
  std::iota(deck.begin(), deck.end(), 0);
  std::vector<ChainLink> contents(links.size());
  std::vector<ObjectId> heads(loading.shape.chains());
  for (std::uint32_t chain = 0; chain < heads.size(); ++chain) {
    for (std::uint32_t place = length_of(chain); place-- > 0; deck.pop_back()) {
      std::swap(deck.back(), deck[random.below(deck.size())]);
      ChainLink& link = contents[deck.back()];
      link.header.run = chain;
      link.place = place;
      link.next = std::exchange(heads[chain], links[deck.back()]);
      random.fill(link.payload);
    }
  }

  loading.in_stretches(loading.shape.links(), links_per_commit,
                       [&](Transaction& transaction, std::uint32_t first, std::uint32_t end) {
                         transaction.prefetch(links.subspan(first, end - first));
                         for (std::uint32_t i = first; i < end; ++i)
                           transaction.write(links[i], sealed(contents[i]));
                       });
  Database::connect(loading.url).update([&](Transaction& transaction) {
    const std::string name = loading.prefix + heads_name;
    transaction.bind(
        name, transaction.create(transaction.create_file(name), std::as_bytes(std::span(heads))));
  });
}

std::unique_ptr<Connection> connect_tangle(const std::string& url, const SharedVessel::Ids& vessel,
                                           Ledger& ledger) {
  return std::make_unique<TangleConnection>(url, vessel, ledger);
}

}  // namespace strake::bench

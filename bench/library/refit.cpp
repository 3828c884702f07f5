#include "bench/library/refit.hpp"

#include <random>

#include <fmt/format.h>

namespace strake::bench {
namespace {

constexpr const char* spools_index = "spools";
constexpr std::uint32_t surfaces = 2;           // They come first on a sheet.
constexpr std::uint32_t finest_surface = 8192;  // A larger one is next made coarse again.

// A sheet is a Header, and one of these for each piece.
struct Piece {
  ObjectId id{};
  std::uint32_t checksum = 0;
  std::uint32_t size = 0;
};

// A file holds the spools whose numbers are the same modulo the number of blocks.
std::string spools_file(std::uint32_t number) { return fmt::format("outfit-{}", number); }

// Makes the objects of a spool. Each result lasts until the next call.
class Draughtsman {
 public:
  explicit Draughtsman(Random random) : random_(random) {}

  [[nodiscard]] Random& random() { return random_; }

  // Gives the piece new contents, which are small if it has no size yet.
  Bytes draw(Piece& piece) {
    if (piece.size == 0) piece.size = random_.between(smallest_object, largest_object);
    bytes_.resize(piece.size);
    random_.fill(bytes_);
    store(bytes_.data(), Header{.slot = group_slot});
    seal(bytes_);
    piece.checksum = load<std::uint32_t>(bytes_.data());
    return bytes_;
  }

  Bytes sheet(const Header& header, std::span<const Piece> pieces) {
    bytes_.resize(sizeof header + pieces.size_bytes());
    store(bytes_.data(), header);
    std::ranges::copy(std::as_bytes(pieces), bytes_.begin() + sizeof header);
    seal(bytes_);
    return bytes_;
  }

 private:
  Random random_;
  std::vector<std::byte> bytes_;
};

class RefitConnection final : public VesselConnection {
 public:
  RefitConnection(const std::string& url, const SharedVessel::Ids& vessel, Ledger& ledger)
      : VesselConnection(url, vessel, Model::refit),
        ledger_(ledger),
        index_(index_in(station().database(), Model::refit, spools_index)) {}

  void prepare(const Plan& plan, const Client& client) override {
    VesselConnection::prepare(plan, client);
    if (plan.spool) spool_ = follow(ledger_, *plan.spool);
  }

  void audit(const Tour& tour) override {
    const FileId file = file_in(station().database(), Model::refit, spools_file(tour.first_block));
    std::vector<Followed> spools;
    for (auto spool = tour.first_block; spool < shape().spools(); spool += shape().blocks()) {
      spools.push_back(follow(ledger_, spool));
    }
    station().transact(Purpose::view, [&] {
      std::uint64_t listed = 0;
      for (const Followed& spool : spools) {
        spool_ = spool;
        read_spool();
        listed += 1 + pieces_.size();
        station().view().release();
      }
      std::uint64_t stored = 0;
      for ([[maybe_unused]] const Entry& entry : station().view().scan(file)) ++stored;
      if (stored != listed) {
        throw WrongAnswer(fmt::format("spools list {} objects, of {} stored", listed, stored));
      }
      tour.objects_read->add(stored);
    });
  }

 private:
  void read_spool() {
    View& view = station().view();
    const auto id = view.lookup(index_, index_key(spool_.number));
    if (!id) throw WrongAnswer("the index has lost a spool");
    sheet_ = *id;
    const Bytes sheet = view.read(sheet_);
    if (sheet.size() % sizeof(Piece) != sizeof(Header) % sizeof(Piece) ||
        sheet.size() < sizeof(Header) || !is_sealed(sheet)) {
      throw WrongAnswer("a spool's sheet fails its checksum");
    }
    header_ = load<Header>(sheet.data());
    verify(spool_, header_, "a spool");
    pieces_.resize((sheet.size() - sizeof(Header)) / sizeof(Piece));
    std::ranges::copy(sheet.subspan(sizeof(Header)),
                      std::as_writable_bytes(std::span(pieces_)).begin());

    piece_ids_.clear();
    for (const Piece& piece : pieces_) piece_ids_.push_back(piece.id);
    view.prefetch(piece_ids_);
    for (const Piece& piece : pieces_) {
      const Bytes bytes = view.read(piece.id);
      if (bytes.size() != piece.size || load<std::uint32_t>(bytes.data()) != piece.checksum) {
        throw WrongAnswer("a spool shows part of an edit");
      }
      if (!is_sealed(bytes)) throw WrongAnswer("a spool's piece fails its checksum");
    }
  }

  void finish_attempt() override {
    if (!plan().spool) return;
    read_spool();
    report(Sighting::read);
    if (!plan().edits()) return;
    reroute();
    report(Sighting::written);
  }

  // Doubles a surface, and replaces a stretch of the fittings with a different number of new ones.
  void reroute() {
    Transaction& transaction = station().transaction();
    Draughtsman draughtsman(Random{plan().seed, 's'});
    Random& random = draughtsman.random();
    Piece& surface = pieces_[random.below(surfaces)];
    surface.size = surface.size > finest_surface ? 0 : 2 * surface.size;
    transaction.write(surface.id, draughtsman.draw(surface));

    const auto fittings = static_cast<std::uint32_t>(pieces_.size()) - surfaces;
    const std::uint32_t erased = random.between(fittings / 5, fittings / 2);
    const auto first = pieces_.begin() + surfaces + random.between(0, fittings - erased);
    for (const Piece& piece : std::span(first, erased)) transaction.erase(piece.id);
    const std::uint32_t created = random.between(20, 60);
    const auto fresh = pieces_.insert(pieces_.erase(first, first + erased), created, Piece{});
    ObjectId neighbour = sheet_;
    for (Piece& piece : std::span(fresh, created)) {
      neighbour = piece.id = transaction.create_near(neighbour, draughtsman.draw(piece));
    }
    advance(spool_, header_, authors_.word());
    transaction.write(sheet_, draughtsman.sheet(header_, pieces_));
  }

  // The sheet's version stands for its checksum.
  void report(Sighting::Use use) const {
    const auto saw = [&](ObjectId id, std::uint32_t checksum, std::size_t size) {
      client().saw({other_object(static_cast<std::uint64_t>(id)), checksum,
                    static_cast<std::uint16_t>(size), use});
    };
    saw(sheet_, header_.version, sizeof(Header) + pieces_.size() * sizeof(Piece));
    for (const Piece& piece : pieces_) saw(piece.id, piece.checksum, piece.size);
  }

  void record() override {
    if (plan().spool) record_in(ledger_, spool_);
  }

  Ledger& ledger_;
  IndexId index_;
  Random authors_{std::random_device{}()};
  Followed spool_;  // Of the present transaction, as are the rest.
  ObjectId sheet_{};
  Header header_;
  std::vector<Piece> pieces_;
  std::vector<ObjectId> piece_ids_;
};

ObjectId create_spool(Transaction& transaction, FileId file, std::uint32_t number) {
  Draughtsman draughtsman(Random{number, 's'});
  std::vector<Piece> pieces(surfaces + draughtsman.random().between(40, 100));
  for (Piece& piece : pieces) piece.id = transaction.create(file, draughtsman.draw(piece));
  return transaction.create(file, draughtsman.sheet({.run = number, .slot = group_slot}, pieces));
}

}  // namespace

void build_spools(const Loading& loading) {
  constexpr std::uint32_t spools_per_commit = 10'000;
  const Shape& shape = loading.shape;
  std::vector<ObjectId> sheets(shape.spools());
  loading.in_stretches(
      shape.blocks(), 1, [&](Transaction& transaction, std::uint32_t number, std::uint32_t) {
        const FileId file = transaction.create_file(loading.prefix + spools_file(number));
        for (auto spool = number; spool < sheets.size(); spool += shape.blocks()) {
          sheets[spool] = create_spool(transaction, file, spool);
        }
      });
  Database database = Database::connect(loading.url);
  const IndexId index = database.update([&](Transaction& transaction) {
    return transaction.create_index(loading.prefix + spools_index);
  });
  for (std::uint32_t done = 0; done < shape.spools(); done += spools_per_commit) {
    database.update([&](Transaction& transaction) {
      for (auto spool = done; spool < std::min(done + spools_per_commit, shape.spools()); ++spool) {
        transaction.bind(index, index_key(spool), sheets[spool]);
      }
    });
  }
}

std::unique_ptr<Connection> connect_refit(const std::string& url, const SharedVessel::Ids& vessel,
                                          Ledger& ledger) {
  return std::make_unique<RefitConnection>(url, vessel, ledger);
}

}  // namespace strake::bench

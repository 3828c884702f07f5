#include "bench/hot/totals.hpp"

#include <random>

#include <fmt/format.h>

#include "bench/model/objects.hpp"

namespace strake::bench {
namespace {

// Its header has its number as `run`, and the count as `version`.
struct Stored {
  Header header;
  std::array<std::byte, 180> payload{};

  Stored() = default;
  Stored(std::size_t total, std::uint32_t count)
      : header{.run = static_cast<RunNumber>(total), .version = count} {
    Random{total, count}.fill(payload);
  }
};

}  // namespace

Totals::Totals() : prefix_(fmt::format("hot/{:08x}/", std::random_device{}())) {}

std::size_t Totals::add_file(Database& database, std::size_t count) {
  const std::size_t first = totals_.size();
  totals_.resize(first + count);
  database.update([&](Transaction& transaction) {
    const FileId file = transaction.create_file(prefix_ + std::to_string(files_));
    for (std::size_t total = first; total < totals_.size(); ++total) {
      Stored stored(total, 0);
      totals_[total].id = transaction.create(file, sealed(stored));
    }
  });
  ++files_;
  return first;
}

void Totals::use(Database& database, std::span<const Use> uses, std::uint32_t& attempts) {
  std::vector<std::uint64_t> floors;
  bool edits = false;
  for (const auto [total, how] : uses) {
    floors.push_back(totals_[total].acknowledged.get());
    if (how == Use::read) continue;
    totals_[total].begun.add();
    edits = true;
  }

  // A count includes every edit acknowledged before, and none that has not begun.
  const auto checked = [&](std::size_t i, Bytes bytes) {
    const auto [total, how] = uses[i];
    const Header header = open_as<Stored>(bytes).header;
    const std::uint64_t most = totals_[total].begun.get() - (how == Use::read ? 0 : 1);
    if (header.run != total || header.version < floors[i] || header.version > most) {
      throw WrongAnswer(fmt::format("total {} counts {} edits, and not from {} to {}", total,
                                    header.version, floors[i], most));
    }
    return header.version;
  };
  const auto view = [&](View& reader) {
    ++attempts;
    for (std::size_t i = 0; i < uses.size(); ++i) checked(i, reader.read(id(uses[i].total)));
  };
  const auto update = [&](Transaction& writer) {
    ++attempts;
    for (std::size_t i = 0; i < uses.size(); ++i) {
      const auto [total, how] = uses[i];
      const std::uint32_t count =
          checked(i, how == Use::raise_in_turn ? writer.read_for_update(id(total))
                                               : writer.read(id(total)));
      if (how == Use::read) continue;
      Stored raised(total, count + 1);
      writer.write(id(total), sealed(raised));
    }
  };
  try {
    edits ? database.update(update) : database.view(view);
  } catch (const NotFound& error) {
    throw WrongAnswer(error.what());
  } catch (const Corrupt& error) {
    throw WrongAnswer(error.what());
  }

  for (const auto [total, how] : uses) {
    if (how != Use::read) totals_[total].acknowledged.add();
  }
}

std::size_t Totals::audit(Database& database) {
  std::vector<Use> all(totals_.size());
  for (std::size_t total = 0; total < all.size(); ++total) all[total].total = total;
  std::uint32_t attempts = 0;
  use(database, all, attempts);
  return all.size();
}

void Totals::drop(Database& database) {
  database.update([&](Transaction& transaction) {
    for (std::size_t file = 0; file < files_; ++file) {
      transaction.drop_file(prefix_ + std::to_string(file));
    }
  });
}

}  // namespace strake::bench

#pragma once
#include "files/slot_file.hpp"
#include "model/lineage.hpp"
#include "net/url.hpp"

// A machine remembers, outside the database's folder, what it last served at each address. That
// record is an *anchor*: one of the witnesses of docs/internals/copies.md. A missing or unreadable
// anchor proves nothing, so reading never throws.
namespace strake {

// The host of a single server that listens on every interface. It overlaps all with its port.
inline constexpr std::string_view any_host = "any";

struct Anchor {
  std::filesystem::path file;
  net::Address address;
  Evidence evidence;
};

// This machine's anchors of one database.
class Anchors {
 public:
  // `origin` is as in ServerIdentity. Root also sees those of the user who owns `database`.
  explicit Anchors(std::string_view origin, const std::optional<Directory>& database = {});

  [[nodiscard]] std::vector<Anchor> all() const;
  [[nodiscard]] std::vector<Anchor> at(const net::Address& address) const;

  // The folder that this process keeps them in, which it makes if need be. Other files in it are
  // left alone. These two throw DiskError.
  [[nodiscard]] Directory folder() const;
  // Durably replaces all that at() gives, and returns the file for later positions.
  [[nodiscard]] SlotFile begin(const net::Address& address, const Evidence& evidence) const;
  // The value of such a file.
  [[nodiscard]] static Buffer record(const net::Address& address, Evidence evidence);

 private:
  [[nodiscard]] bool is_private(const Directory& folder) const;

  std::string name_;
  uid_t owner_;
  std::vector<std::filesystem::path> places_;  // Never empty. It writes to the first.
};

}  // namespace strake

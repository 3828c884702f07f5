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
  Position first;  // Where that history stood when it was first served here.

  [[nodiscard]] std::string place() const;  // The address, for messages.
  [[nodiscard]] bool is_served() const;     // Just now.
  [[nodiscard]] bool has_changes() const {
    return evidence.position.commit > first.commit ||
           evidence.position.accounts_revision > first.accounts_revision;
  }
};

// An anchor that is being written, in place. Calls throw DiskError.
class AnchorFile {
 public:
  // Durably gives `anchor.file` all the rest.
  explicit AnchorFile(Anchor anchor);

  // Readers see it at once, and a power cut may undo it until force().
  void write(const Position& position);
  void force() { file_.force(); }
  [[nodiscard]] const std::filesystem::path& path() const { return anchor_.file; }
  [[nodiscard]] bool shares_disk_with(const Directory& database) const;

 private:
  Anchor anchor_;
  SlotFile file_;
};

// This machine's anchors of one database.
class Anchors {
 public:
  // `origin` is as in ServerIdentity. Root also sees those of the user who owns `database`.
  explicit Anchors(std::string_view origin, const std::optional<Directory>& database = {});

  [[nodiscard]] std::vector<Anchor> all() const;
  // The last of each history that another has since replaced at its address. all() has none of
  // them.
  [[nodiscard]] std::vector<Anchor> of_earlier_histories() const;
  [[nodiscard]] std::vector<Anchor> at(const net::Address& address) const;

  // The folder that this process keeps them in, which it makes if need be. Other files in it are
  // left alone. These two throw DiskError.
  [[nodiscard]] Directory folder() const;
  // Durably replaces all that at() gives, and returns the file for later positions.
  [[nodiscard]] AnchorFile begin(const net::Address& address, const Evidence& evidence) const;

 private:
  [[nodiscard]] std::vector<Anchor> ending_with(std::string_view suffix) const;
  [[nodiscard]] bool is_trusted(const Directory& folder) const;

  std::string name_;
  uid_t owner_;
  std::vector<std::filesystem::path> places_;  // Never empty. It writes to the first.
};

}  // namespace strake

#pragma once
#include "backup/format.hpp"
#include "backup/new_folder.hpp"
#include "engine/client.hpp"

namespace strake::backup {

// Copies the trail into a backup, as the server's listings of it. A gap stays a gap.
class TrailCopier {
 public:
  TrailCopier(client::Client& client, NewFolder& folder)
      : client_(client), file_(folder.make_file(trail_name, trail_kind)) {}

  // Goes on from where the last call stopped. It calls `pace` with the bytes of each listing.
  void copy_through(const protocol::Inventory& state, const std::function<void(std::size_t)>& pace);
  // In words.
  [[nodiscard]] const std::vector<std::string>& gaps() const { return gaps_; }
  [[nodiscard]] RecordPoint end() const { return file_.end(); }
  void finish() { file_.seal(); }

 private:
  client::Client& client_;
  RecordWriter file_;
  TrailPosition next_;
  std::vector<std::string> gaps_;
};

}  // namespace strake::backup

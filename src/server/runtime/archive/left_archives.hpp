#pragma once
#include <condition_variable>
#include <map>

#include "core/host/host_services.hpp"
#include "net/errand.hpp"
#include "runtime/archive/archive_choice.hpp"

namespace strake::server {

// Marks each archive that the database has left, as soon as this machine can reach it, so that a
// restore from there knows that commits follow. Those are the ones that were left while this ran,
// and the ones that a command could not tell. The second kind are a problem until they are marked,
// or a backup has been taken.
class LeftArchives {
 public:
  // `newest` gives the database's last commit, if that is known. It is called on another thread.
  using Newest = std::function<std::optional<CommitNumber>()>;
  LeftArchives(std::shared_ptr<const ArchiveChoice> choice, Directory database, Newest newest);
  LeftArchives(const LeftArchives&) = delete;
  LeftArchives& operator=(const LeftArchives&) = delete;
  ~LeftArchives();

  // For any thread.
  void add_to(core::HostReport& report) const;

 private:
  void look();
  // Says whether the last attempt has succeeded. If that has failed, it begins another.
  [[nodiscard]] bool is_marked(const std::filesystem::path& archive);

  const std::shared_ptr<const ArchiveChoice> choice_;
  const Directory database_;
  const Newest newest_;
  std::optional<ArchivePlace> used_;
  std::map<std::filesystem::path, std::optional<net::Errand<bool>>> attempts_;

  mutable Mutex mutex_;
  std::condition_variable changed_;
  bool ending_ STRAKE_GUARDED_BY(mutex_) = false;
  std::set<std::filesystem::path> unmarked_ STRAKE_GUARDED_BY(mutex_);
  std::jthread thread_;
};

}  // namespace strake::server

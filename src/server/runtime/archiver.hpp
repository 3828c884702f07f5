#pragma once
#include <atomic>
#include <semaphore>
#include <thread>

#include "folder/archive_place.hpp"
#include "folder/archive_writer.hpp"
#include "runtime/vitals.hpp"
#include "store/store.hpp"

namespace strake::server {

// Copies the forced log to an archive, on a thread of its own. No commit waits for it, and no
// failure of it stops the server: it tells `vitals`, and keeps trying.
class Archiver {
 public:
  // The members of a cluster may share one archive. One of them writes it, and each of the others
  // keeps what the archive lacks, to carry on in its place.
  enum class Sharing : std::uint8_t { refused, allowed };

  // Waits briefly for a first attempt, so that a restart hides no problem even for a moment.
  Archiver(const std::filesystem::path& archive, const Folder& folder, Store& store, Vitals& vitals,
           Sharing sharing = Sharing::refused);
  Archiver(const Archiver&) = delete;
  Archiver& operator=(const Archiver&) = delete;
  // Makes one last attempt, of a few seconds, to copy all that has been forced. The log keeps the
  // rest for the next start.
  ~Archiver();

 private:
  void run();
  [[nodiscard]] bool try_to_catch_up();
  void await_visible(CommitNumber commit) const;
  // False if another member is the writer.
  [[nodiscard]] bool become_writer();
  void write(const LogExcerpt& excerpt);
  // Says whether the other member has written all of the excerpt.
  [[nodiscard]] bool look_on(const LogExcerpt& excerpt);

  ArchivePlace place_;
  Store& store_;
  Vitals& vitals_;
  const Sharing sharing_;
  CommitNumber written_by_others_ = 0;
  std::optional<ArchiveWriter> writer_;
  std::optional<LogExcerpt> unwritten_;
  std::atomic<Time> give_up_at_ = never;
  std::binary_semaphore tried_{0};
  std::binary_semaphore stop_{0};
  std::jthread thread_;
};

}  // namespace strake::server

#include "runtime/archiver.hpp"

#include "net/threads.hpp"

namespace strake::server {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t file_bytes = 256 << 20;
constexpr auto interval = 100ms;
constexpr auto retry_interval = 1s;
constexpr auto first_wait = 500ms;
constexpr auto last_wait = 15s;

CommitNumber end_of(const LogExcerpt& excerpt) { return excerpt.after + excerpt.commits.size(); }

}  // namespace

Archiver::Archiver(const std::filesystem::path& archive, const Folder& folder, Store& store,
                   Vitals& vitals, Sharing sharing)
    : place_(folder.path(), archive, store.history()),
      store_(store),
      vitals_(vitals),
      sharing_(sharing) {
  vitals_.on_archived(0, /*caught_up=*/false);
  thread_ = net::start_thread("strake-archive", [this] { run(); });
  std::ignore = tried_.try_acquire_for(first_wait);
}

Archiver::~Archiver() {
  give_up_at_ = LeaseClock::now() + last_wait;
  stop_.release();
}

void Archiver::run() {
  bool worked = try_to_catch_up();
  tried_.release();
  for (bool last = false; !last; worked = try_to_catch_up()) {
    last = stop_.try_acquire_for(worked ? interval : retry_interval);
  }
}

bool Archiver::try_to_catch_up() {
  try {
    for (bool more = true; more && LeaseClock::now() < give_up_at_.load(); unwritten_.reset()) {
      const bool stale = unwritten_.has_value();
      if (!stale) unwritten_ = store_.read_log();
      await_visible(end_of(*unwritten_));
      more = stale || unwritten_->more;
      if (!writer_ && !become_writer()) {
        if (look_on(*unwritten_)) continue;
        break;
      }
      write(*unwritten_);
      vitals_.on_archived(writer_->through(), /*caught_up=*/!more);
    }
    return true;
  } catch (const std::exception& error) {
    writer_.reset();
    vitals_.on_archive_failure(error.what());
    return false;
  }
}

// The log is durable a moment before it is indexed, and only then are its epochs known.
void Archiver::await_visible(CommitNumber commit) const {
  for (const Time deadline = LeaseClock::now() + retry_interval; store_.newest().commit() < commit;
       std::this_thread::sleep_for(1ms)) {
    if (LeaseClock::now() > deadline) throw Error("the log is not being indexed");
  }
}

bool Archiver::become_writer() {
  place_.prepare();
  const CommitNumber newest = store_.newest().commit();
  try {
    writer_.emplace(
        place_.archive(),
        ArchiveSource{store_.history(), store_.visible_epochs(), newest, place_.archived_before()},
        file_bytes);
  } catch (const ArchiveInUse&) {
    if (sharing_ == Sharing::refused) throw;
  }
  return writer_.has_value();
}

// Extents and accounts may follow an excerpt's last commit, so only a later commit vouches for
// them.
bool Archiver::look_on(const LogExcerpt& excerpt) {
  const auto end = read_archive_end(place_.archive(), store_.history());
  if (!end) return false;
  place_.remember();
  const CommitNumber through = end->newest.commit;
  if (std::exchange(written_by_others_, through) != through ||
      through >= store_.newest().commit()) {
    vitals_.on_archived(through, /*caught_up=*/true);
  }
  return through > end_of(excerpt);
}

void Archiver::write(const LogExcerpt& excerpt) {
  writer_->set_epochs(store_.visible_epochs());
  writer_->append(excerpt);
  place_.remember();
  if (const auto gap_end = writer_->gap_end()) {
    vitals_.on_archive_gap(*gap_end);
    if (vitals_.newest_backup() >= *gap_end) writer_->close_gap();
  }
}

}  // namespace strake::server

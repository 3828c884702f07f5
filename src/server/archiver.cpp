#include "server/archiver.hpp"

#include <fmt/core.h>
#include <strake/errors.hpp>

#include "net/threads.hpp"

namespace strake::server {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t file_bytes = 256 << 20;
constexpr auto interval = 100ms;
constexpr auto retry_interval = 1s;

}  // namespace

Archiver::Archiver(std::filesystem::path archive, Store& store, Vitals& vitals)
    : archive_(std::move(archive)), store_(store), vitals_(vitals) {
  vitals_.on_archived(0);
  thread_ = net::start_thread("strake-archive", [this] { run(); });
}

Archiver::~Archiver() { stop_.release(); }

void Archiver::run() {
  for (bool last = false;;) {
    const bool worked = try_to_catch_up();
    if (last) return;
    last = stop_.try_acquire_for(worked ? interval : retry_interval);
  }
}

bool Archiver::try_to_catch_up() {
  try {
    for (bool more = true; more; unwritten_.reset()) {
      const bool stale = unwritten_.has_value();
      if (!stale) unwritten_ = store_.read_log();
      write(*unwritten_);
      more = stale || unwritten_->more;
    }
    return true;
  } catch (const std::exception& error) {
    writer_.reset();
    vitals_.on_archive_failure(error.what());
    return false;
  }
}

void Archiver::write(const LogExcerpt& excerpt) {
  if (!writer_) writer_.emplace(archive_, store_.history(), file_bytes);
  const std::optional<CommitNumber> had = writer_->through();
  if (had > store_.newest().commit()) {
    throw Error(fmt::format(
        "it has commit {}, which this database lacks: is the database on an old disk?", *had));
  }
  if (had ? *had < excerpt.after : has_written_) vitals_.on_archive_gap(excerpt.after);
  writer_->append(excerpt);
  has_written_ = true;
  vitals_.on_archived(*writer_->through());
}

}  // namespace strake::server

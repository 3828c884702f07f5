#include "runtime/cluster/archive_lookout.hpp"

#include "archive/link.hpp"
#include "archive/timeline.hpp"
#include "net/threads.hpp"

namespace strake::server {
namespace {

constexpr Duration between_archive_looks = std::chrono::milliseconds(500);
constexpr Duration slow_archive_look = std::chrono::seconds(5);
constexpr Duration usual_archive_look = std::chrono::milliseconds(300);

}  // namespace

std::optional<std::string> lack_shown_by_archive(const std::optional<std::filesystem::path>& named,
                                                 const Folder& folder, std::uint64_t history,
                                                 LogOutline log) {
  try {
    const auto archive = named ? *named : read_link(folder.directory()).archive;
    if (archive.empty()) return std::nullopt;
    // As if it were to begin an epoch now.
    log.epochs.push_back({std::numeric_limits<std::uint64_t>::max(), log.commit});
    require_known_end(Directory(archive / history_folder_name(history)), history, log.epochs,
                      mark_of(log.accounts));
  } catch (const ForeignArchive& proof) {
    return proof.what();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): a primary reports it.
  }
  return std::nullopt;
}

ArchiveLookout::~ArchiveLookout() {
  if (verdict_.valid() && verdict_.wait_for(usual_archive_look) != std::future_status::ready)
    thread_.detach();
}

bool ArchiveLookout::is_due(Time now) const {
  return !verdict_.valid() && (!counts_ || now >= began_ + between_archive_looks);
}

void ArchiveLookout::begin(const std::optional<std::filesystem::path>& named, const Folder& folder,
                           std::uint64_t history, LogOutline log, Time now) {
  const auto task =
      std::make_shared<std::packaged_task<bool()>>([named, folder, history, log = std::move(log)] {
        return lack_shown_by_archive(named, folder, history, log).has_value();
      });
  auto verdict = task->get_future();
  thread_ = net::start_thread("strake-lookout", [task] { (*task)(); });
  verdict_ = std::move(verdict);
  began_ = now;
  counts_ = true;
}

std::optional<bool> ArchiveLookout::take_verdict() {
  if (!verdict_.valid() || verdict_.wait_for(Duration()) != std::future_status::ready)
    return std::nullopt;
  const bool lacks = verdict_.get();
  has_judged_ = counts_;
  return counts_ ? std::optional(lacks) : std::nullopt;
}

void ArchiveLookout::forget() { counts_ = has_judged_ = false; }

bool ArchiveLookout::is_awaited(Time now) const {
  return !has_judged_ && verdict_.valid() && now < began_ + slow_archive_look;
}

}  // namespace strake::server

#include "runtime/readers.hpp"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

#include "base/codec.hpp"
#include "net/threads.hpp"

namespace strake::server {
namespace {

// These threads mostly wait, so there are enough to fill a disk's queue.
constexpr unsigned urgent_threads = 32;
constexpr unsigned inquiry_threads = 16;
constexpr unsigned old_view_threads = 16;
constexpr Duration between_samples = std::chrono::seconds(1);
constexpr unsigned fewest_bulk_threads = 4;

// Of a frame that still needs its pages.
const auto& pages_of(const core::Outgoing& outgoing) {
  return std::get<protocol::Pages>(std::get<protocol::ServerMessage>(outgoing.frame).reply).pages;
}

}  // namespace

Readers::Readers(Store& store, core::Premises& premises, Alarm& alarm)
    : store_(store),
      premises_(premises),
      alarm_(alarm),
      urgent_("strake-read", urgent_threads),
      inquiries_("strake-ask", inquiry_threads),
      old_("strake-view", old_view_threads),
      bulk_("strake-scan", std::max<unsigned>(fewest_bulk_threads, net::cpu_share() / 2)) {}

std::optional<Buffer> Readers::try_build(core::Outgoing& outgoing) {
  if (outgoing.bulk || !outgoing.try_complete(store_)) return std::nullopt;
  return encode(outgoing.frame);
}

void Readers::build(core::Outgoing outgoing, std::function<void(Buffer)> done) {
  if (const auto& backup = outgoing.backup) {
    backing_up_ = backup->stage == protocol::BackupStage::finished ? no_backup : backup->commit;
  }
  const bool for_view = outgoing.pages_from && (is_old(*outgoing.pages_from) || outgoing.bulk);
  const bool inquiry = outgoing.verdict_of || outgoing.status;
  Pool& pool = inquiry ? inquiries_ : outgoing.bulk ? bulk_ : for_view ? old_ : urgent_;
  const Time due = for_view ? ViewPace::due_for(pages_of(outgoing).size(), outgoing.bulk) : Time();
  pool.post(
      [this, for_view, due, outgoing = std::move(outgoing), done = std::move(done)]() mutable {
        alarm_.guard([&] {
          for_view ? complete_for_view(outgoing, due) : complete_urgently(outgoing);
          done(encode(outgoing.frame));
        });
      });
}

bool Readers::is_old(const Snapshot& state) {
  const Time now = LeaseClock::now();
  const std::lock_guard lock(sampling_);
  if (now - sampled_ >= between_samples) {
    newest_before_ = std::exchange(newest_then_, store_.newest().commit());
    sampled_ = now;
  }
  return state.commit() < newest_before_;
}

void Readers::complete_urgently(core::Outgoing& outgoing) {
  const std::size_t pages = outgoing.pages_from ? pages_of(outgoing).size() : 0;
  const Time began = LeaseClock::now();
  outgoing.complete(store_, &premises_);
  if (pages > 0) pace_.note_urgent_read(LeaseClock::now() - began, pages);
}

void Readers::complete_for_view(core::Outgoing& outgoing, Time due) {
  // A backup is the only check of a running server's disk.
  std::vector<PageId> to_check;
  if (outgoing.bulk && outgoing.pages_from->commit() == backing_up_) {
    for (const auto& page : pages_of(outgoing)) to_check.push_back(page.page);
  }
  if (to_check.empty() && outgoing.try_complete(store_)) return;
  const auto read = [&] {
    store_.check_images(to_check);
    outgoing.complete(store_, &premises_);
  };
  pace_.take_turn(read, pages_of(outgoing).size(), due);
}

void Readers::stop() {
  pace_.stop();
  urgent_.stop();
  inquiries_.stop();
  old_.stop();
  bulk_.stop();
}

Readers::Pool::Pool(const char* name, unsigned threads) {
  try {
    for (unsigned i = 0; i < threads; ++i) {
      threads_.push_back(net::start_thread(name, [this] {
        const auto until_stopped = boost::asio::make_work_guard(jobs_);
        jobs_.run();
      }));
    }
  } catch (...) {
    stop();
    throw;
  }
}

void Readers::Pool::post(std::function<void()> job) { boost::asio::post(jobs_, std::move(job)); }

void Readers::Pool::stop() {
  jobs_.stop();
  threads_.clear();
}

}  // namespace strake::server

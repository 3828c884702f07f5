#include "runtime/reads/readers.hpp"

#include "net/threads.hpp"

namespace strake::server {
namespace {

// These threads mostly wait, so there may be enough to fill a disk's queue.
constexpr std::size_t urgent_threads = 32;
constexpr std::size_t inquiry_threads = 16;
constexpr std::size_t old_view_threads = 16;
constexpr std::size_t fewest_bulk_threads = 4;
constexpr std::size_t packing_threads = 2;  // They never wait, and have a budget of one CPU.
// One that names no pages, such as a listing of the trail, reads about this much.
constexpr std::size_t pages_like_a_bulk_reply = 256;
constexpr Duration between_samples = std::chrono::seconds(1);

}  // namespace

Readers::Readers(Store& store)
    : store_(store),
      urgent_({"strake-read", urgent_threads}),
      inquiries_({"strake-ask", inquiry_threads}),
      old_({"strake-view", old_view_threads}),
      bulk_({"strake-scan", std::max(fewest_bulk_threads, net::cpu_share() / 2),
             Priority::background}),
      packing_({"strake-pack", packing_threads, Priority::background}) {}

void Readers::post(serving::Job job) {
  const auto shared = std::make_shared<const serving::Job>(std::move(job));
  if (shared->kind == Kind::packing) return post(packing_, shared, nullptr);
  const bool bulk = shared->kind == Kind::scan;
  if (bulk || (shared->kind == Kind::fetch && is_old(shared->state))) {
    const Time due = ViewPace::due_for(std::max<std::size_t>(shared->pages, 1), bulk);
    return post(bulk ? bulk_ : old_, shared, [this, due](const Read& read, Pages pages) {
      pace_.take_turn(read, pages.empty() ? pages_like_a_bulk_reply : pages.size(), due);
    });
  }
  post(shared->kind == Kind::inquiry ? inquiries_ : urgent_, shared,
       [this](const Read& read, Pages pages) {
         const Time began = LeaseClock::now();
         read();
         pace_.note_urgent_read(LeaseClock::now() - began, pages.size());
       });
}

// A job that is run again begins its bounds on time and reads afresh. So it may be postponed only
// once, and before it has read anything.
void Readers::post(Lane& lane, const std::shared_ptr<const serving::Job>& job,
                   const serving::Job::Turn& paced, bool is_new) {
  lane.pool.post([&lane, job, paced, is_new] {
    ReadsUnderWay::Call retry;
    if (is_new) retry = [&lane, job, paced] { post(lane, job, paced, /*is_new=*/false); };
    job->run([&](const Read& read, Pages pages) {
      if (!lane.reads.try_read(pages, [&] { paced(read, pages); }, std::exchange(retry, nullptr)))
        throw serving::Job::Postponed();
    });
  });
}

bool Readers::is_old(CommitNumber state) {
  const Time now = LeaseClock::now();
  const MutexLock lock(sampling_);
  if (now - sampled_ >= between_samples) {
    newest_before_ = std::exchange(newest_then_, store_.newest().commit());
    sampled_ = now;
  }
  return state < newest_before_;
}

void Readers::stop() {
  pace_.stop();
  for (Lane* lane : {&urgent_, &inquiries_, &old_, &bulk_, &packing_}) lane->pool.stop();
}

}  // namespace strake::server

#include "server/readers.hpp"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

#include "base/codec.hpp"
#include "net/threads.hpp"

namespace strake::server {
namespace {

// These threads mostly wait, so there are enough to fill a disk's queue.
constexpr unsigned urgent_threads = 32;
constexpr unsigned fewest_bulk_threads = 4;

}  // namespace

Readers::Readers(Store& store, core::Premises& premises, Alarm& alarm)
    : store_(store),
      premises_(premises),
      alarm_(alarm),
      urgent_("strake-read", urgent_threads),
      bulk_("strake-scan", std::max<unsigned>(fewest_bulk_threads, net::usable_cpus().size() / 2)) {
}

std::optional<Buffer> Readers::try_build(core::Outgoing& outgoing) {
  if (outgoing.bulk || !outgoing.try_complete(store_)) return std::nullopt;
  return encode(outgoing.frame);
}

void Readers::build(core::Outgoing outgoing, std::function<void(Buffer)> done) {
  Pool& pool = outgoing.bulk ? bulk_ : urgent_;
  pool.post([this, outgoing = std::move(outgoing), done = std::move(done)]() mutable {
    alarm_.guard([&] {
      outgoing.complete(store_, &premises_);
      done(encode(outgoing.frame));
    });
  });
}

void Readers::stop() {
  urgent_.stop();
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

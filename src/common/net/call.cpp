#include "net/call.hpp"

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "net/names.hpp"

namespace strake::net {
namespace {

constexpr Duration longest_head_start = std::chrono::milliseconds(200);
// Callers begin again after a second.
constexpr Duration time_to_try_all = std::chrono::milliseconds(600);

}  // namespace

std::shared_ptr<Call> Call::start(asio::io_context& context, Address address, Outcome outcome) {
  auto call = std::make_shared<Call>(context, std::move(address), std::move(outcome));
  call->after({}, &Call::look_up);
  return call;
}

void Call::after(Duration pause, void (Call::*step)()) {
  timer_.expires_after(pause);
  timer_.async_wait([weak = weak_from_this(), step](boost::system::error_code moved) {
    if (const auto call = weak.lock(); call && !moved) std::invoke(step, *call);
  });
}

void Call::look_up() {
  std::optional<Endpoints> endpoints;
  try {
    endpoints = last_endpoints_of(address_);
  } catch (const boost::system::system_error& error) {
    return outcome_(error.code(), Socket(context_));
  }
  if (!endpoints) return after(std::chrono::milliseconds(2), &Call::look_up);
  untried_.assign(endpoints->begin(), endpoints->end());
  head_start_ = std::min(longest_head_start, time_to_try_all / std::ssize(untried_));
  next_due_ = asio::steady_timer::clock_type::now();
  try_those_due();
}

// Each has a time of its own, so the delays of a busy thread do not add up.
void Call::try_those_due() {
  const auto now = asio::steady_timer::clock_type::now();
  for (; !untried_.empty() && next_due_ <= now; next_due_ += head_start_) try_next();
  if (!untried_.empty()) after(next_due_ - now, &Call::try_those_due);
}

void Call::try_next() {
  if (untried_.empty()) return;
  const auto socket = trying_.emplace(trying_.end(), context_);
  socket->async_connect(untried_.front(), [weak = weak_from_this(), socket](auto error) {
    if (const auto call = weak.lock(); call && call->outcome_) call->finish(socket, error);
  });
  untried_.pop_front();
}

void Call::finish(std::list<Socket>::iterator socket, boost::system::error_code error) {
  Socket taken = std::move(*socket);
  trying_.erase(socket);
  if (error) try_next();
  if (error && !trying_.empty()) return;
  trying_.clear();
  untried_.clear();
  timer_.cancel();
  std::exchange(outcome_, nullptr)(error, std::move(taken));
}

asio::awaitable<Socket> call(asio::io_context& context, Address address, Duration patience) {
  Socket connected(context);
  boost::system::error_code outcome = asio::error::timed_out;
  asio::steady_timer timer(context, patience);
  const auto under_way =
      Call::start(context, std::move(address), [&](boost::system::error_code error, Socket socket) {
        outcome = error;
        connected = std::move(socket);
        timer.cancel();
      });
  boost::system::error_code cancelled;
  co_await timer.async_wait(asio::redirect_error(asio::use_awaitable, cancelled));
  if (outcome) throw boost::system::system_error(outcome);
  co_return connected;
}

}  // namespace strake::net

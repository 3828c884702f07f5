#include "runtime/store_threads.hpp"

#include "base/priority.hpp"

namespace strake::server {
namespace {

// One can write pages while a checkpoint or a slow read keeps the other.
constexpr int maintainers = 2;
constexpr auto maintainer_rest = std::chrono::milliseconds(10);
constexpr auto absorber_rest = std::chrono::milliseconds(4);

}  // namespace

StoreThreads::StoreThreads(Store& store, Signal& flush_wanted, Listener listener, Alarm& alarm)
    : flush_wanted_(flush_wanted),
      listener_(std::move(listener)),
      alarm_(alarm),
      driver_(store, *this) {
  const auto start = [&](const char* name, void (StoreThreads::*job)()) {
    alarm_.guard([&] {
      threads_.push_back(
          net::start_thread(name, [this, job] { alarm_.guard([&] { (this->*job)(); }); }));
    });
  };
  start("strake-log", &StoreThreads::write);
  start("strake-index", &StoreThreads::index);
  start("strake-absorb", &StoreThreads::absorb);
  for (int i = 0; i < maintainers; ++i) start("strake-clean", &StoreThreads::maintain);
}

StoreThreads::~StoreThreads() {
  stopping_ = true;
  flush_wanted_.raise();
  flush_wanted_.close();
  index_wanted_.close();
  threads_.clear();
  if (!alarm_.sounded()) alarm_.guard([this] { driver_.finish(); });
}

void StoreThreads::write() {
  set_priority(Priority::urgent);
  while (flush_wanted_.wait()) {
    for (Time due; due != never && !alarm_.sounded(); due = driver_.write()) {
      std::this_thread::sleep_for(due - now());
    }
  }
}

void StoreThreads::index() {
  set_priority(Priority::urgent);
  while (index_wanted_.wait()) driver_.index();
}

void StoreThreads::absorb() {
  set_priority(Priority::background);
  while (!stopping_ && !alarm_.sounded()) {
    if (!driver_.absorb()) std::this_thread::sleep_for(absorber_rest);
  }
}

void StoreThreads::maintain() {
  set_priority(Priority::background);
  while (!stopping_ && !alarm_.sounded()) {
    if (!driver_.maintain()) std::this_thread::sleep_for(maintainer_rest);
  }
}

}  // namespace strake::server

#pragma once
#include <filesystem>
#include <string>
#include <vector>

#include "history/workload/steps.hpp"

// What a client process does in a fault test. Each role throws if it cannot finish.
namespace strake::faults {

struct Job {
  std::string url;
  std::filesystem::path record;  // A new file for this process's history.
  history::Machine machine = 0;
  history::Process process = 0;
  bool time_of_day = false;  // Stamps events with the one clock that machines have in common.
  std::uint64_t seed = 0;
  unsigned threads = 2;
  unsigned rest_us = 5000;  // The most between two transactions of a thread.
  unsigned timeout_ms = 30'000;
  std::size_t cache_bytes = std::size_t{16} << 20;
  history::Shape shape{.large = 10};  // The same in every process.
};

void populate(const Job& job);

// Runs random transactions until SIGTERM. Then each thread must get one more commit through.
void work(const Job& job);

// Asks about every transaction in `histories`, then reads the whole database.
void audit(const Job& job, const std::vector<std::filesystem::path>& histories);

// Claims one object, writes another without committing, and prints the transaction's id. On
// SIGTERM it tries to commit, and prints how that went and what it finds then.
void hold(const Job& job, ObjectId claimed, ObjectId written);

}  // namespace strake::faults

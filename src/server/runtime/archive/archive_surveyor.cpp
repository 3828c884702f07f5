#include "runtime/archive/archive_surveyor.hpp"

#include <limits>

#include <fmt/core.h>

#include "base/priority.hpp"

namespace strake::server {
namespace {

constexpr Duration shortest_rest = std::chrono::seconds(1);
constexpr int rest_per_survey = 10;
constexpr Duration longest_rest = std::chrono::seconds(10);
constexpr std::int64_t files_at_a_glance = 16;  // Commits wait meanwhile.
constexpr const char* unsurveyed =
    "the archive's older files are still being checked, so it may not carry the newest backup to "
    "the present";

}  // namespace

void ArchiveSurveyor::interrupt(std::int64_t files) {
  files_left_ = 0;
  if (running_.valid()) running_.get();
  files_left_ = files;
}

void ArchiveSurveyor::begin_afresh(const Directory& folder, std::uint64_t history, bool has_moved) {
  interrupt(0);
  survey_.emplace(folder, history, [this] { return files_left_-- > 0; }, slow_work_);
  if (has_moved) survey_->force_all();
}

bool ArchiveSurveyor::glance(const Order& order) {
  interrupt(files_at_a_glance);
  return run(order);
}

void ArchiveSurveyor::survey(Order order) {
  interrupt(std::numeric_limits<std::int64_t>::max());
  if (slow_work_ != std::launch::async) return void(run(order));
  busy_ = true;
  try {
    running_ = std::async(slow_work_, [this, order = std::move(order)] {
      set_priority(Priority::background);
      run(order);
      busy_ = false;
      if (gate_.backup()) gate_.on_news();  // It came too late for this survey.
    });
  } catch (...) {
    busy_ = false;
    throw;
  }
}

bool ArchiveSurveyor::run(const Order& order) {
  const Time began = gate_.now();
  bool whole = true;
  try {
    const auto found = find_problem(order);
    gate_.on_survey(found ? found : order.problem);
    has_ended_one_ = true;
  } catch (const ArchiveSurvey::Interrupted&) {
    whole = false;  // So any earlier problem stands.
    if (order.problem || !has_ended_one_) gate_.on_survey(order.problem.value_or(unsurveyed));
  }
  if (order.backup) gate_.on_backup_noted(*order.backup);
  const Time now = gate_.now();
  due_ = now + std::clamp((now - began) * rest_per_survey, shortest_rest, longest_rest);
  return whole;
}

std::optional<std::string> ArchiveSurveyor::find_problem(const Order& order) {
  try {
    if (const auto gap = survey_->last_gap(order.needed_from, order.newest.file, newest_file_)) {
      gate_.on_gap(*gap);
      return fmt::format(
          "the archive has a gap that ends at commit {}, so it cannot carry earlier backups past "
          "it; put back any files that were moved, or take a new backup",
          *gap);
    }
    if (slow_work_ == std::launch::async)
      scrub_.look(order.folder, survey_->unread(), order.newest);
    return std::nullopt;
  } catch (const std::exception& error) {
    return fmt::format("the archive may have a gap, as {}; take a new backup", error.what());
  }
}

}  // namespace strake::server

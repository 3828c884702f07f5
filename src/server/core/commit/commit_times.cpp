#include "core/commit/commit_times.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace strake::core {
namespace {

// A label must not be able to start a line of the log, or to steer a terminal.
std::string escaped(const std::string& text) {
  return nlohmann::json(text).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

double in_ms(Duration wait) { return std::chrono::duration<double, std::milli>(wait).count(); }

}  // namespace

protocol::CommitWaits CommitTimes::record(Transaction& transaction, CommitNumber commit, Time now) {
  using enum Timeline::Stage;
  Timeline& timeline = transaction.timeline;
  timeline.enter(none, now);
  protocol::CommitWaits waits{timeline.spent(locks), timeline.spent(callbacks),
                              timeline.spent(room), timeline.spent(log)};
  if (const Timeline::Obstacle* worst = timeline.worst()) {
    waits.waited_for = sessions_.name(worst->session, worst->label);
  }
  histograms_.locks.add(waits.locks);
  histograms_.callbacks.add(waits.callbacks);
  histograms_.room.add(waits.room);
  histograms_.log.add(waits.log);

  const Duration total = waits.locks + waits.callbacks + waits.room + waits.log;
  histograms_.whole.add(total);
  if (total < slow) return waits;
  ++slow_commits_;
  if (now < next_line_) {
    ++unlogged_;
    return waits;
  }
  next_line_ = now + between_lines;
  line_ = fmt::format(
      "slow commit {} by {}: {:.1f} ms (locks {:.1f}, callbacks {:.1f}, room {:.1f}, log {:.1f})",
      commit, escaped(sessions_.name(transaction.session, transaction.label)), in_ms(total),
      in_ms(waits.locks), in_ms(waits.callbacks), in_ms(waits.room), in_ms(waits.log));
  if (!waits.waited_for.empty()) *line_ += ", waited for " + escaped(waits.waited_for);
  if (unlogged_ > 0)
    *line_ += fmt::format("; {} more were not logged", std::exchange(unlogged_, 0));
  return waits;
}

}  // namespace strake::core

#include "history/claims.hpp"

#include <algorithm>
#include <tuple>

namespace strake::history {
namespace {

std::optional<Value> left_by(const Attempt& attempt, ObjectId object) {
  const Key key{Key::Space::object, static_cast<std::uint64_t>(object)};
  std::optional<Value> value;
  for (const Operation& operation : attempt.operations) {
    if (operation.key == key && operation.kind != Operation::Kind::read) value = operation.value;
  }
  return value;
}

}  // namespace

std::vector<std::pair<Tenure, Tenure>> overlaps(std::vector<Tenure> tenures, Duration clock_error) {
  std::ranges::sort(tenures, {}, [](const Tenure& it) { return std::pair(it.object, it.from); });
  std::vector<std::pair<Tenure, Tenure>> found;
  for (auto one = tenures.begin(); one != tenures.end(); ++one) {
    for (auto other = one + 1;
         other != tenures.end() && other->object == one->object && other->from < one->until;
         ++other) {
      const Duration error = one->machine == other->machine ? Duration{} : clock_error;
      if (one->process != other->process && other->from + error < one->until &&
          one->from + error < other->until) {
        found.emplace_back(*one, *other);
      }
    }
  }
  return found;
}

bool intrudes(const Attempt& writer, const Answer& answer, const Tenure& tenure,
              Duration clock_error) {
  const auto error = [&](Machine machine) {
    return machine == tenure.machine ? Duration{} : clock_error;
  };
  return writer.process != tenure.process && tenure.from + error(writer.machine) < writer.end &&
         answer.at + error(answer.machine) < tenure.until && left_by(writer, tenure.object);
}

const Attempt* overwritten_by(const Save& save, CommitNumber commit, Writers writers) {
  const Attempt* last = nullptr;
  std::optional<Value> replaced;
  auto next = std::ranges::lower_bound(writers, commit, {}, [](auto& it) { return it.first; });
  while (next != writers.begin()) {
    const Attempt* writer = (--next)->second;
    const std::optional<Value> value = left_by(*writer, save.object);
    if (!value) continue;
    if (last == nullptr) std::tie(last, replaced) = std::pair(writer, value);
    // A claim does not stop its own process's other threads.
    if (replaced == save.draft || (writer->process == save.process && value == replaced)) {
      return nullptr;
    }
  }
  return last;
}

}  // namespace strake::history

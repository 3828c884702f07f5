#include "archive/mark.hpp"

#include <limits>
#include <sstream>

#include <fmt/core.h>
#include <strake/text.hpp>

#include "store/disk/frame.hpp"

namespace strake {
namespace {

// That of a file whose first line found no room, though it had a commit to tell of.
constexpr std::uint64_t unwritten_size = 1;

// It has only zeros. A power cut or a lost block can leave that too, whatever the line was.
bool is_unwritten(const PrivateFile& file) {
  const std::string text = file.read();
  return !text.empty() && text.find_first_not_of('\0') == std::string::npos;
}

// It fits in a sector, so a power cut cannot tear it.
std::string line_of(const ArchiveMark& mark) {
  const std::string numbers =
      fmt::format("{:020} {:020} {:020}", mark.commit, mark.revision, mark.feared);
  return fmt::format("{} {:020}\n", numbers, storage::checksum(bytes_of(numbers), 0));
}

std::optional<ArchiveMark> mark_in(const PrivateFile& file) {
  const std::string text = file.read();
  ArchiveMark mark;
  if (text.empty()) return mark;  // It is just being made.
  std::istringstream(text) >> mark.commit >> mark.revision >> mark.feared;
  return text == line_of(mark) ? std::optional(mark) : std::nullopt;
}

}  // namespace

void ArchiveMark::raise(const ArchiveMark& to) {
  *this = {std::max(commit, to.commit), std::max(revision, to.revision),
           std::max(feared, to.feared)};
}

ArchiveMark ArchiveMark::read(const Directory& folder) {
  if (!folder.contains(file_name)) return {};
  const PrivateFile file(folder, file_name, O_RDONLY);
  if (is_unwritten(file)) return {.feared = std::numeric_limits<CommitNumber>::max()};
  for (int look = 0; look < 2; ++look) {  // One may overlap a write.
    if (const auto mark = mark_in(file)) return *mark;
  }
  throw Corrupt(
      fmt::format("{} is damaged at byte 0. It holds no data, so remove it", file.path().string()));
}

void ArchiveMark::write(const Directory& folder) const {
  const PrivateFile file(folder, file_name, O_RDWR | O_CREAT);
  const std::uint64_t size = file.size();
  ArchiveMark raised = mark_in(file).value_or(*this);
  raised.raise(*this);
  const std::string line = line_of(raised);
  try {
    file.write(line);
  } catch (const DiskError&) {
    if (size == 0 && std::max(commit, feared) > 0) {
      file.truncate(unwritten_size);
      file.force();
      folder.force();
    }
    throw;
  }
  if (size > line.size()) file.truncate(line.size());
  file.force_data();
  if (size == 0) folder.force();
}

}  // namespace strake

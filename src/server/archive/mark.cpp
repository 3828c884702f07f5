#include "archive/mark.hpp"

#include <sstream>

#include <fmt/core.h>
#include <strake/text.hpp>

#include "store/frame.hpp"

namespace strake {
namespace {

// It fits in a sector, so a power cut cannot tear it.
std::string line_of(const ArchiveMark& mark) {
  const std::string numbers = fmt::format("{:020} {:020}", mark.commit, mark.revision);
  return fmt::format("{} {:020}\n", numbers, storage::checksum(bytes_of(numbers), 0));
}

std::optional<ArchiveMark> mark_in(const PrivateFile& file) {
  const std::string text = file.read();
  ArchiveMark mark;
  if (text.find_first_not_of('\0') == std::string::npos) return mark;  // It was just being made.
  std::istringstream(text) >> mark.commit >> mark.revision;
  return text == line_of(mark) ? std::optional(mark) : std::nullopt;
}

}  // namespace

ArchiveMark ArchiveMark::read(const Directory& folder) {
  if (!folder.contains(file_name)) return {};
  const PrivateFile file(folder, file_name, O_RDONLY);
  for (int look = 0; look < 2; ++look) {  // One may overlap a write.
    if (const auto mark = mark_in(file)) return *mark;
  }
  throw Corrupt(
      fmt::format("{} is damaged at byte 0. It holds no data, so remove it", file.path().string()));
}

void ArchiveMark::write(const Directory& folder) const {
  const PrivateFile file(folder, file_name, O_RDWR | O_CREAT);
  const std::uint64_t size = file.size();
  const std::string line =
      line_of({std::max(commit, mark_in(file).value_or(*this).commit), revision});
  file.write(line);
  if (size > line.size()) file.truncate(line.size());
  file.force_data();
  if (size == 0) folder.force();
}

}  // namespace strake

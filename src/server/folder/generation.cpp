#include "folder/generation.hpp"

#include <charconv>

#include "files/private_file.hpp"
#include "folder/member_file.hpp"

namespace strake {

std::uint64_t generation_of(const Directory& folder) {
  try {
    if (MemberFile::is_in(folder)) return MemberFile::read(folder).generation;
    if (!folder.contains(generation_file)) return 0;
    const std::string text = read_needed_file(folder, generation_file);
    std::uint64_t generation = 0;
    std::from_chars(text.data(), text.data() + text.size(), generation);
    return generation;
  } catch (const Error&) {
    return 0;
  }
}

std::uint64_t next_generation(const Directory& folder) {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return std::max<std::uint64_t>(generation_of(folder) + 1, now / std::chrono::milliseconds(1));
}

void begin_generation(const Directory& folder, std::uint64_t known) {
  raise_generation(folder, std::max(next_generation(folder), known + 1));
}

void raise_generation(const Directory& folder, std::uint64_t generation) {
  if (generation <= generation_of(folder)) return;
  replace_file(folder, generation_file, std::to_string(generation) + '\n');
}

}  // namespace strake

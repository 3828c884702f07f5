#include "folder/revocations.hpp"

#include <fcntl.h>

#include "folder/archive.hpp"
#include "folder/private_file.hpp"

namespace strake {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view revoked_prefix = "revoked-";

}  // namespace

void archive_revocations(const fs::path& folder, const AccountBook& book) {
  for (const std::string& salt : book.revoked) {
    const PrivateFile made(folder / (std::string(revoked_prefix) + salt), O_WRONLY | O_CREAT);
  }
  force_folder(folder);
}

AccountBook archived_revocations(const fs::path& archive) {
  AccountBook book;
  for (const std::uint64_t history : archived_histories(archive)) {
    for (const auto& entry : fs::directory_iterator(history_folder(archive, history))) {
      const std::string name = entry.path().filename();
      if (name.starts_with(revoked_prefix)) book.revoked.insert(name.substr(revoked_prefix.size()));
    }
  }
  return book;
}

}  // namespace strake

#include "api/private_file.hpp"

namespace strake::api {

OpenFile create_private_file(const std::filesystem::path& path) {
  return OpenFile(_wfopen(path.c_str(), L"wbN"));
}

}  // namespace strake::api

#include <strake/upload.hpp>

#include "api/arguments.hpp"
#include "api/staging.hpp"

namespace strake {

Upload::Upload(std::shared_ptr<api::Staging> staging) : staging_(std::move(staging)) {}

api::Staging& Upload::staging() const {
  if (!staging_) api::moved_from("upload");
  return *staging_;
}

void Upload::append(Bytes bytes) { staging().append(bytes); }

std::uint64_t Upload::size() const { return staging().size(); }

}  // namespace strake

#include "api/existence.hpp"

#include "api/catalogue.hpp"
#include "api/rerun.hpp"

namespace strake::api {

void require_all(const std::shared_ptr<client::Client>& client, std::span<const ObjectId> objects,
                 std::span<const FileId> files) {
  run_view(client, [&](const auto& attempt) {
    Attempt::Open& open = attempt->open();
    if (!objects.empty()) open.work.prefetch(objects);
    for (const ObjectId id : objects) std::ignore = open.objects.get(id);
    for (const FileId file : files) require_file(open, file);
  });
}

}  // namespace strake::api

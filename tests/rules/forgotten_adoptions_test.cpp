// A client forgets adoptions once it has heard of very many. This uses the engine itself, to stop
// a transaction between its commit and its destruction, where only another thread could find it.
#include "engine/writing/work.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using client::Work;
using W10 = Stage;

TEST_F(W10, AFinishedTransactionReturnsNoPageWhoseAdoptionsAreForgotten) {
  const auto connect = [&](const char* name) {
    return client::Client(std::make_unique<Link>(scheduler, world.add_workstation(name)),
                          {.account = "engineer", .cache_bytes = limits::mib, .timeout = 60s});
  };
  client::Client creator = connect("creator");
  client::Client adopter = connect("adopter");

  std::optional<Work> finished(std::in_place, creator, client::Inheritance{});
  const ObjectId created = finished->place(file, 1);
  const ObjectId next = object_id(page_of(created), serial_of(created) + 1);
  std::vector<PageId> pages(17'000);
  for (PageId& page : pages) {
    page = finished->fresh_page(file);
    pass(1ms);  // The simulated store has little log.
  }
  finished->commit();

  Work adoption(adopter, {});
  for (const PageId page : pages) adoption.adopt(object_id(page, 0));
  adoption.adopt(next);
  adoption.put(next, Kind::plain, bytes_of("adopted"));
  adoption.commit();
  std::ignore = creator.status_json();  // It hears of them.

  Work later(creator, {});
  finished.reset();
  EXPECT_NE(later.place(file, 1), next);
}

}  // namespace
}  // namespace strake::sim

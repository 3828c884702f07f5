#include "sim/seeds/quarry.hpp"

#include "engine/writing/work.hpp"

namespace strake::sim {
namespace {

constexpr unsigned most_extents = 200;

void use_up_an_extent(client::Client& client) {
  client::Work update(client, {.label = "quarry"});
  for (PageId page = 1; page < extent_pages; ++page) std::ignore = update.fresh_page(chunk_file);
  const PageId page = update.fresh_page(Owner(Owner::Kind::upload, 0));
  update.put(object_id(page, chunk_serial), Kind::internal, bytes_of("stone"));
  update.commit();
}

}  // namespace

void start_quarry(World& world, const Crew& crew) {
  Scheduler& scheduler = world.scheduler();
  Workstation& station = world.add_workstation("quarry");
  scheduler.spawn(station.machine, [&] {
    std::optional<client::Client> client;
    for (unsigned i = 0; i < most_extents && crew.has_work(); ++i) {
      try {
        if (!client) {
          client.emplace(std::make_unique<Link>(scheduler, station),
                         client::Settings{.account = "quarry", .timeout = 1s});
        }
        use_up_an_extent(*client);
      } catch (const Error& error) {
        scheduler.trace("the quarry stops for a while: {}", error.what());
      }
      scheduler.sleep(scheduler.dice().scale(1ms, 100ms));
    }
  });
}

}  // namespace strake::sim

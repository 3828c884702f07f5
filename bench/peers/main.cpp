// strake-bench, able to load and run against other stores too.
#include "bench/peers/peer.hpp"

int main(int argc, char** argv) {
  using namespace strake::bench;
  return run_command(
      argc, argv,
      {peer("postgres-objects://", dial_postgres_objects),
       peer("postgres-groups://", dial_postgres_groups), peer("valkey://", dial_valkey)});
}

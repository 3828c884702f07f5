#include "bench/cli/commands.hpp"

int main(int argc, char** argv) { return strake::bench::run_command(argc, argv); }

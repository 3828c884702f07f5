import common; common.run_case("turns.cpp", seconds=100)

import common; common.run_case("whole.cpp", seconds=100)

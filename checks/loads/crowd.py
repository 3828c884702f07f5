import common; common.run_case("crowd.cpp", seconds=150)

import common; common.run_case("growth.cpp", seconds=100)

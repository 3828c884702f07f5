import common; common.run_case("disjoint.cpp", seconds=100)

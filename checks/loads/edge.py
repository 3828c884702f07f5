import sys, common; common.run_case("edge.cpp", sys.argv[1], seconds=200)

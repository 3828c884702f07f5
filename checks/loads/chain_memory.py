import sys, common; common.run_case("chain_memory.cpp", *(sys.argv[1:] or ["300000", "25"]), seconds=100)

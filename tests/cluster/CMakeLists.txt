# Clusters of real servers, each with a real etcd. They use the harness of tests/known, but must pass.
# Each function test_NAME of a file is Cluster.FILE.NAME.
if(STRAKE_SANITIZE OR NOT STRAKE_PYTHON)
  return()
endif()
file(GLOB modules CONFIGURE_DEPENDS *.py)
strake_harness_tests(Cluster ${modules})

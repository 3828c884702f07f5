# The two passes of scripts/build-release. They apply to the product and not to the benchmark, so
# that what is measured is the library as a program links it.
if(STRAKE_PROFILE STREQUAL "record")
  add_compile_options(-fprofile-generate)
elseif(STRAKE_PROFILE STREQUAL "use")
  # Threads race on the counts, and code that the training never ran is compiled as usual.
  add_compile_options(-fprofile-use -fprofile-correction -fprofile-partial-training
                      -Wno-missing-profile -flto=auto)
elseif(STRAKE_PROFILE)
  message(FATAL_ERROR "STRAKE_PROFILE must be record or use, and not ${STRAKE_PROFILE}")
endif()

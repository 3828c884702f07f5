file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(strake ${sources})
target_compile_definitions(strake PRIVATE STRAKE_VERSION="${PROJECT_VERSION}")
target_link_libraries(strake PRIVATE strake_heap strake_runtime strake_dump strake_lost strake_api CLI11::CLI11
                      tomlplusplus::tomlplusplus)
install(TARGETS strake COMPONENT server)

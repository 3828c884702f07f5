# Strake::client: the library that users link. It is shared, so that they need none of its
# dependencies' headers or flags. Strake's own programs and tests link its static parts instead.
add_library(strake_shared SHARED
  $<TARGET_OBJECTS:strake_api>
  $<TARGET_OBJECTS:strake_c>
  $<TARGET_OBJECTS:strake_api_core>
  $<TARGET_OBJECTS:strake_model>)
add_library(Strake::client ALIAS strake_shared)
target_compile_features(strake_shared PUBLIC cxx_std_20)
target_include_directories(strake_shared PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
  $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(strake_shared PRIVATE strake_api)
# It is never unloaded, because its threads never end.
target_link_options(strake_shared PRIVATE
  LINKER:--version-script=${CMAKE_CURRENT_LIST_DIR}/exports.map
  LINKER:-Bsymbolic-functions,--no-undefined,-z,nodelete)
set_target_properties(strake_shared PROPERTIES
  OUTPUT_NAME strake
  EXPORT_NAME client
  LINKER_LANGUAGE CXX
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
  VERSION ${PROJECT_VERSION}
  # The oldest release whose programs run on this library without being built again.
  SOVERSION 0.5)

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/Strake)
install(TARGETS strake_shared EXPORT Strake LIBRARY COMPONENT runtime NAMELINK_COMPONENT client)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ TYPE INCLUDE COMPONENT client)
install(EXPORT Strake NAMESPACE Strake:: FILE StrakeConfig.cmake
        DESTINATION ${package_folder} COMPONENT client)

include(CMakePackageConfigHelpers)
write_basic_package_version_file(StrakeConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/StrakeConfigVersion.cmake
        DESTINATION ${package_folder} COMPONENT client)

file(RELATIVE_PATH lib_to_include ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(${CMAKE_CURRENT_LIST_DIR}/strake.pc.in strake.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/strake.pc
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT client)

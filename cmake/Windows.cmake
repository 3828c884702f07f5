# All that is built for Windows: strake.dll, which has the C interface, and the example in C.
set(STRAKE_PROGRAMS OFF)
enable_language(C)

# Boost, fmt and xxHash are used as headers alone, so the host's will do. They are linked into a
# folder of their own, which keeps the host's C library out of sight.
set(host_headers ${PROJECT_BINARY_DIR}/host-headers)
file(MAKE_DIRECTORY ${host_headers})
foreach(header boost/asio.hpp fmt/core.h xxhash.h)
  string(REGEX REPLACE "/.*" "" top ${header})
  find_path(STRAKE_${top}_PARENT ${header} PATHS /usr/include REQUIRED NO_CMAKE_FIND_ROOT_PATH)
  file(CREATE_LINK ${STRAKE_${top}_PARENT}/${top} ${host_headers}/${top} SYMBOLIC)
endforeach()
foreach(library Boost::headers fmt::fmt)
  add_library(${library} INTERFACE IMPORTED)
  target_include_directories(${library} INTERFACE ${host_headers})
endforeach()

find_package(Threads REQUIRED)
find_package(OpenSSL 3)
if(NOT OpenSSL_FOUND)
  message(FATAL_ERROR "Set OPENSSL_ROOT_DIR to an OpenSSL 3 for 64-bit Windows: see docs/install.md")
endif()
# Zstandard is installed in the same folders as OpenSSL.
find_library(STRAKE_ZSTD zstd.lib PATHS ${OPENSSL_INCLUDE_DIR}/../lib REQUIRED NO_CMAKE_FIND_ROOT_PATH)
include_directories(SYSTEM ${OPENSSL_INCLUDE_DIR})

# With completion ports, Asio could not hand a socket over to the client's own watcher.
add_compile_definitions(FMT_HEADER_ONLY BOOST_ASIO_DISABLE_IOCP BOOST_SYSTEM_USE_UTF8
                        _WIN32_WINNT=0x0A00 WIN32_LEAN_AND_MEAN NOMINMAX NOGDI)
add_compile_options(-Wa,-mbig-obj)
add_link_options(-static)  # The compiler's own libraries.
add_subdirectory(src)
target_link_libraries(strake_net PUBLIC ws2_32 mswsock bcrypt)

# <windows.h> defines common words as macros, so no other file shares a unit with these.
foreach(folder common/base common/net client/link client/api)
  file(GLOB sources src/${folder}/windows/*.cpp)
  set_source_files_properties(${sources} DIRECTORY src/${folder}
                              PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
endforeach()

# It exports what the C header declares. No other compiler could call its C++.
set(header ${PROJECT_SOURCE_DIR}/include/strake/strake.h)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${header})
file(READ ${header} text)
string(REGEX MATCHALL "\n[a-z][a-z0-9_ *]* strake_[a-z0-9_]+\\(" exports "${text}")
list(TRANSFORM exports REPLACE ".* (.*)\\(" "\\1")
list(JOIN exports "\n" exports)
file(CONFIGURE OUTPUT strake.def CONTENT "LIBRARY strake.dll\nEXPORTS\n${exports}\n")

add_library(strake_shared SHARED $<TARGET_OBJECTS:strake_c> ${PROJECT_BINARY_DIR}/strake.def)
add_library(Strake::client ALIAS strake_shared)
target_include_directories(strake_shared PUBLIC ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(strake_shared PRIVATE strake_api)
set_target_properties(strake_shared PROPERTIES
  OUTPUT_NAME strake PREFIX "" IMPORT_PREFIX "" IMPORT_SUFFIX .lib LINKER_LANGUAGE CXX)

add_executable(stock examples/stock.c)
target_link_libraries(stock PRIVATE Strake::client)

file(GLOB openssl_libraries ${OPENSSL_INCLUDE_DIR}/../bin/lib*-3-x64.dll)
install(TARGETS strake_shared)
install(FILES ${openssl_libraries} ${OPENSSL_INCLUDE_DIR}/../bin/zstd.dll TYPE BIN)
install(FILES ${header} DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/strake)
install(FILES ${PROJECT_BINARY_DIR}/strake.def TYPE LIB)

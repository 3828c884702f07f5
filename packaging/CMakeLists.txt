# `cpack` makes three Debian packages: strake, the client library, and libstrake-dev.

# These have fixed places, so `cmake --install` leaves them out.
install(FILES strake.toml DESTINATION /etc/strake COMPONENT service EXCLUDE_FROM_ALL)
install(FILES strake.service DESTINATION /lib/systemd/system COMPONENT service EXCLUDE_FROM_ALL)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/strake
        COMPONENT server)

set(here ${CMAKE_CURRENT_SOURCE_DIR}/debian)
set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Strake project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Transactional object store")
set(CPACK_STRIP_FILES ON)
set(CPACK_COMPONENTS_ALL server service runtime client)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_COMPONENT_SERVER_GROUP program)
set(CPACK_COMPONENT_SERVICE_GROUP program)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_NAME strake)
set(CPACK_DEBIAN_PROGRAM_DESCRIPTION "The server, its commands and its manual.")
set(CPACK_DEBIAN_PROGRAM_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_SUGGESTS etcd-server)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_CONTROL_EXTRA ${here}/conffiles ${here}/postinst ${here}/prerm
    ${here}/postrm)

set(runtime libstrake${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
set(CPACK_DEBIAN_RUNTIME_PACKAGE_NAME ${runtime})
set(CPACK_DEBIAN_RUNTIME_DESCRIPTION "The client library for C and C++, which programs need in order to run.")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SECTION libs)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_CONTROL_EXTRA ${here}/triggers)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_REPLACES "libstrake-dev (<= 0.1.1)")
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS_POLICY ">=")

set(CPACK_DEBIAN_CLIENT_PACKAGE_NAME libstrake-dev)
set(CPACK_DEBIAN_CLIENT_DESCRIPTION "The headers and build files of the client library, for C and C++.")
set(CPACK_DEBIAN_CLIENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_CLIENT_PACKAGE_DEPENDS "${runtime} (= ${PROJECT_VERSION})")

include(CPack)

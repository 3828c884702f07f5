# `cpack` makes three Debian packages: strake, the client library, and libstrake-dev.

# These have fixed places, so `cmake --install` leaves them out.
install(FILES strake.toml DESTINATION /etc/strake COMPONENT service EXCLUDE_FROM_ALL)
install(FILES strake.service DESTINATION /lib/systemd/system COMPONENT service EXCLUDE_FROM_ALL)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/strake
        COMPONENT server)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/strake
        COMPONENT server)
install(FILES alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/strake COMPONENT server)

set(here ${CMAKE_CURRENT_SOURCE_DIR}/debian)
get_target_property(soversion strake_shared SOVERSION)
set(runtime libstrake${soversion})
set(contact "The Strake project")  # It has no mail address.

# What Debian's policy asks of every package, and of every program.
function(install_compressed file folder component)
  cmake_path(GET file FILENAME name)
  configure_file(${file}.in ${name} @ONLY)
  execute_process(COMMAND gzip -9nf ${CMAKE_CURRENT_BINARY_DIR}/${name} COMMAND_ERROR_IS_FATAL ANY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name}.gz DESTINATION ${folder} COMPONENT ${component})
endfunction()
set(packages strake ${runtime} libstrake-dev)
set(components server runtime client)
foreach(package component IN ZIP_LISTS packages components)
  set(folder ${CMAKE_INSTALL_DATADIR}/doc/${package})
  install(FILES ${here}/copyright DESTINATION ${folder} COMPONENT ${component})
  install_compressed(${here}/changelog ${folder} ${component})
endforeach()
install_compressed(strake.1 ${CMAKE_INSTALL_MANDIR}/man1 server)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "${contact}")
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

set(CPACK_DEBIAN_RUNTIME_PACKAGE_NAME ${runtime})
set(CPACK_DEBIAN_RUNTIME_DESCRIPTION "The client library for C and C++, which programs need in order to run.")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SECTION libs)
# Naming scripts that do not exist keeps CPack from adding its own, which call ldconfig. That is the
# trigger's job.
set(CPACK_DEBIAN_RUNTIME_PACKAGE_CONTROL_EXTRA ${here}/triggers ${here}/none/postinst
    ${here}/none/postrm)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS_POLICY ">=")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_REPLACES "libstrake-dev (<= 0.1.1)")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_BREAKS "libstrake-dev (<< ${PROJECT_VERSION})")

set(CPACK_DEBIAN_CLIENT_PACKAGE_NAME libstrake-dev)
set(CPACK_DEBIAN_CLIENT_DESCRIPTION "The headers and build files of the client library.")
set(CPACK_DEBIAN_CLIENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_CLIENT_PACKAGE_DEPENDS "${runtime} (= ${PROJECT_VERSION})")

include(CPack)

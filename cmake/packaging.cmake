# `cmake --install` installs the programs and the manual. The Debian package, built by
# `make package`, adds the component "service", whose paths are fixed.

include(GNUInstallDirs)
install(TARGETS slotkv-server slotkv-agent slotkv-proxy slotkv slotkv-bench COMPONENT programs)
# These keep their relative paths, so that the manual's links to them resolve.
install(DIRECTORY docs examples TYPE DOC COMPONENT programs PATTERN __pycache__ EXCLUDE)
install(FILES README.md CHANGELOG.md TYPE DOC COMPONENT programs)
install(DIRECTORY packaging/grafana packaging/kubernetes packaging/prometheus
        DESTINATION ${CMAKE_INSTALL_DOCDIR}/packaging COMPONENT programs)
install(FILES packaging/Dockerfile DESTINATION ${CMAKE_INSTALL_DOCDIR}/packaging COMPONENT programs)
set(config_files packaging/slotkv.conf packaging/agent.env packaging/proxy.env)
set(unit_files packaging/slotkv-agent.service packaging/slotkv-proxy.service packaging/slotkv@.service)
install(FILES ${config_files} ${unit_files} packaging/prometheus/alerts.yml
        DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples COMPONENT programs)

install(FILES ${config_files} DESTINATION /etc/slotkv COMPONENT service EXCLUDE_FROM_ALL)
install(FILES ${unit_files} DESTINATION /lib/systemd/system COMPONENT service EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_COMPONENTS_ALL programs service)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The slotkv authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Sharded, replicated key-value store")
set(CPACK_PACKAGE_DESCRIPTION "Speaks the Redis Cluster protocol, with multi-slot transactions.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA conffiles postinst postrm prerm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${PROJECT_SOURCE_DIR}/packaging/debian/)
include(CPack)

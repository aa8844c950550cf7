include(GNUInstallDirs)
set(CPACK_DEBIAN_PACKAGE_MAINTAINER "The vplc project <maintainers@vplc.example>"
    CACHE STRING "The package's Maintainer field")

# Debian wants a changelog in its own format. This one only points to CHANGELOG.md.
configure_file(debian/changelog.in changelog @ONLY)

add_custom_command(
  OUTPUT vplc.1.gz completion.bash changelog.gz
  COMMAND vplc manual > vplc.1
  COMMAND vplc completion > completion.bash
  COMMAND gzip --best --no-name --keep --force vplc.1 changelog
  DEPENDS vplc ${CMAKE_CURRENT_BINARY_DIR}/changelog)
add_custom_target(installable ALL DEPENDS vplc.1.gz completion.bash changelog.gz)

install(TARGETS vplc)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/vplc.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/completion.bash RENAME vplc
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ TYPE DOC)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz
              debian/copyright TYPE DOC)
install(FILES systemd/vplc-host@.service systemd/vplc-field@.service systemd/vplc-etcd.service
        DESTINATION lib/systemd/system)
install(FILES prometheus/alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/vplc)
install(PROGRAMS patch-in-turn DESTINATION ${CMAKE_INSTALL_DATADIR}/vplc)
install(FILES systemd/vplc.conf DESTINATION lib/sysusers.d)
install(FILES sysctl/60-vplc-arp.conf DESTINATION lib/sysctl.d)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Virtual controllers with hot standby")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Runs IEC 61131-3 programs on ordinary servers. Each controller has a
standby on another host, which takes over when the first one dies.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION electronics)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers | systemd-sysusers")
# Only a host of a plant that has been deployed can do without it.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS gcc)
# For `vplc setup` on three hosts, one address for panels, `vplc drill --ethernet`, and
# patch-in-turn.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, keepalived, iproute2, nftables, python3")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/postrm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)

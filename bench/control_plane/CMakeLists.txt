find_package(CLI11 REQUIRED)

add_executable(ferry-hollow-hosts)
ferry_configure(ferry-hollow-hosts PRIVATE hollow_domains.cc hollow_guest.cc hollow_host.cc main.cc
  LINKS ferry_control_net ferry_host CLI11::CLI11)

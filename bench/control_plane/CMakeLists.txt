find_package(CLI11 REQUIRED)

add_executable(ferry-light-hosts)
ferry_configure(ferry-light-hosts PRIVATE light_guest.cc light_host.cc main.cc
  LINKS ferry_control_net ferry_host CLI11::CLI11)

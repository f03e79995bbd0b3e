find_package(CLI11 REQUIRED)
find_package(prometheus-cpp REQUIRED)

ferry_library(ferry_outcomes outcomes.cc LINKS ferry_base ferry_messages)

ferry_program(ferry-agent
  admin_socket.cc counters.cc drain.cc guest.cc guest_link.cc hold_socket.cc host.cc
  host_guests.cc host_migrations.cc host_state.cc inbound.cc line_socket.cc main.cc migration.cc
  options.cc outbound.cc process.cc runtime.cc switchboard.cc vigil.cc
  LINKS ferry_fast_gcm ferry_lanes ferry_memory ferry_outcomes CLI11::CLI11 prometheus-cpp::core)
target_compile_definitions(ferry-agent PRIVATE FERRY_VERSION="${PROJECT_VERSION}")

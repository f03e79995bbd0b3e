add_executable(ferry-sim)
ferry_configure(ferry-sim PRIVATE
  agent.cc conduct.cc controller.cc disks.cc guest.cc guest_link.cc inbound.cc liar.cc machine.cc main.cc migration.cc fault_injector.cc network.cc
  grey_hosts.cc operator.cc outbound.cc patch_command.cc placements.cc process.cc soaks.cc checker.cc stage.cc tenant.cc trials.cc world.cc
  LINKS ferry_fleet_testing ferry_host ferry_migration)
target_include_directories(ferry-sim PRIVATE ${PROJECT_SOURCE_DIR})

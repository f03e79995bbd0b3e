find_package(Boost 1.81 REQUIRED COMPONENTS json)
find_package(CLI11 REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)

ferry_protos(ferry_controller_messages controller.proto)
target_link_libraries(ferry_controller_messages PUBLIC ferry_fleet_messages)

ferry_library(ferry_requests api/json.cc api/requests.cc
  LINKS ferry_base ferry_fleet_messages Boost::json)

ferry_library(ferry_controller
  answers.cc cell_desk.cc desks.cc election.cc event_log.cc fleet_port.cc host_command.cc
  hosts_file.cc housekeeping.cc job_history.cc job_parts.cc job_sampler.cc leaders.cc metrics.cc
  paging.cc reign.cc roster.cc shares.cc system.cc turns.cc
  api/call.cc api/commands.cc api/create_vm.cc api/dashboard.cc api/events.cc api/jobs.cc
  api/router.cc api/submit_job.cc api/tokens.cc api/views.cc
  LINKS ferry_controller_messages ferry_control_net ferry_dashboard ferry_fleet ferry_requests
        ferry_store PkgConfig::prometheus)

ferry_program(ferry-controller main.cc options.cc LINKS ferry_controller CLI11::CLI11)
target_compile_definitions(ferry-controller PRIVATE FERRY_VERSION="${PROJECT_VERSION}")

ferry_test(controller_test
  hosts_file_test.cc job_history_test.cc job_parts_test.cc paging_test.cc roster_test.cc
  LINKS ferry_controller)

find_package(Boost 1.81 REQUIRED COMPONENTS json)
find_package(CLI11 REQUIRED)
find_package(CURL REQUIRED)

ferry_library(ferry_cli child.cc config_file.cc json.cc server.cc
  text/explain.cc text/csv.cc text/format.cc text/live_view.cc text/time_table.cc text/wording.cc
  client/api.cc client/client.cc client/http.cc
  setup/authorities.cc setup/checkup.cc setup/fleet_folder.cc setup/laggards.cc
  LINKS ferry_config ferry_net ferry_wire Boost::json CURL::libcurl)

ferry_test(cli_test text/explain_test.cc text/format_test.cc text/time_table_test.cc LINKS ferry_cli)

# What the programs with subcommands share. CLI11 is slow to compile, and nothing here need be fast.
ferry_library(ferry_commands commands/command.cc LINKS ferry_cli CLI11::CLI11)
target_compile_options(ferry_commands PRIVATE -O0)

ferry_program(ferry main.cc
  commands/complete.cc commands/doctor.cc commands/events.cc commands/hosts.cc commands/jobs.cc
  commands/enrol.cc commands/job_report.cc commands/readiness.cc
  commands/release.cc
  commands/keys.cc commands/migrations.cc commands/plan.cc commands/status.cc commands/submit.cc
  commands/vms.cc commands/watch.cc
  LINKS ferry_commands ferry_forecast)
# One file, so that CLI11 is compiled once.
set_target_properties(ferry PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0)
target_compile_options(ferry PRIVATE -O0)

# Never built. It tells the linter and editors how each of those files would compile alone.
get_target_property(sources ferry SOURCES)
add_library(ferry_apart OBJECT EXCLUDE_FROM_ALL)
ferry_configure(ferry_apart PRIVATE ${sources} LINKS ferry_commands)
target_compile_definitions(ferry_apart PRIVATE $<TARGET_PROPERTY:ferry,COMPILE_DEFINITIONS>)

find_package(Boost 1.81 REQUIRED COMPONENTS json)
find_package(CLI11 REQUIRED)
find_package(CURL REQUIRED)
find_package(tomlplusplus REQUIRED)

ferry_library(ferry_cli
  certificates.cc config_file.cc files.cc fleet_folder.cc format.cc http.cc json.cc server.cc
  LINKS ferry_base Boost::json CURL::libcurl OpenSSL::Crypto Threads::Threads
        tomlplusplus::tomlplusplus)

add_subdirectory(store)

ferry_program(ferry command.cc init_command.cc main.cc store_commands.cc
  LINKS ferry_cli ferry_cli_store CLI11::CLI11)
target_compile_definitions(ferry PRIVATE FERRY_VERSION="${PROJECT_VERSION}")
# Each of these files compiles CLI11 anew, and none of them does anything that needs to be fast.
target_compile_options(ferry PRIVATE -Og)

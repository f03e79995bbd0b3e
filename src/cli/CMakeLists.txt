find_package(CLI11 REQUIRED)

ferry_library(ferry_cli certificates.cc files.cc fleet_folder.cc server.cc
  LINKS ferry_base OpenSSL::Crypto Threads::Threads)

ferry_program(ferry command.cc init_command.cc main.cc LINKS ferry_cli CLI11::CLI11)
target_compile_definitions(ferry PRIVATE FERRY_VERSION="${PROJECT_VERSION}")

cmake_minimum_required(VERSION 3.25)
project(ferry VERSION 0.1.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)

enable_testing()
include(cmake/targets.cmake)

# Lowest layer first: a folder includes only folders above it in this list.
add_subdirectory(src/base)
add_subdirectory(src/wire)
add_subdirectory(src/migration)
add_subdirectory(src/fleet)
add_subdirectory(src/memory)
add_subdirectory(src/net)
add_subdirectory(src/agent)
add_subdirectory(src/store)
add_subdirectory(web)
add_subdirectory(src/controller)
add_subdirectory(src/cli)
add_subdirectory(src/guest)

add_subdirectory(bench/control_plane)

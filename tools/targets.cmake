# The kinds of target in this tree. Each takes its name, its sources, then LINKS and libraries.

include(GoogleTest)

function(ferry_configure target visibility)
  cmake_parse_arguments(ARG "" "" "LINKS" ${ARGN})
  target_sources(${target} PRIVATE ${ARG_UNPARSED_ARGUMENTS})
  target_link_libraries(${target} ${visibility} ${ARG_LINKS})
  target_include_directories(${target} ${visibility} ${PROJECT_SOURCE_DIR}/src)
  target_compile_options(${target} PRIVATE
    -Wall -Wextra -Werror -Wno-missing-field-initializers
    # g++ 12 reports these falsely inside std::string and std::variant.
    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict -Wno-maybe-uninitialized>
    # And clang blames us for what libstdc++ 12 does inside std::stable_sort.
    $<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>)
endfunction()

function(ferry_library name)
  add_library(${name} STATIC)
  ferry_configure(${name} PUBLIC ${ARGN})
endfunction()

# All that the lab and the demo need built.
add_custom_target(programs)

function(ferry_program name)
  add_executable(${name})
  ferry_configure(${name} PRIVATE ${ARGN})
  target_compile_definitions(${name} PRIVATE FERRY_VERSION="${PROJECT_VERSION}")
  add_dependencies(programs ${name})
endfunction()

function(ferry_test name)
  add_executable(${name})
  ferry_configure(${name} PRIVATE ${ARGN} GTest::gmock_main)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()

# Compiles .proto files of the current folder into a library, included as "folder/name.pb.h".
function(ferry_protos name)
  add_library(${name} STATIC)
  foreach(proto ${ARGN})
    get_filename_component(stem ${proto} NAME_WE)
    set(generated ${CMAKE_CURRENT_BINARY_DIR}/${stem}.pb.cc ${CMAKE_CURRENT_BINARY_DIR}/${stem}.pb.h)
    add_custom_command(
      OUTPUT ${generated}
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${PROJECT_BINARY_DIR}/src
              ${CMAKE_CURRENT_SOURCE_DIR}/${proto}
      DEPENDS ${ARGN})
    target_sources(${name} PRIVATE ${generated})
  endforeach()
  target_include_directories(${name} SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/src)
  target_link_libraries(${name} PUBLIC protobuf::libprotobuf)
endfunction()

ferry_protos(ferry_guest_messages state.proto)
ferry_library(ferry_guest
  disk.cc machine.cc memory.cc page.cc page_tables.cc program.cc random.cc record.cc run_gate.cc sandbox.cc
  server.cc state.cc vcpu.cc verifier.cc
  LINKS ferry_base ferry_guest_messages ferry_memory ferry_wire seccomp xxhash Threads::Threads)

ferry_program(ferry-guest guest_main.cc LINKS ferry_guest)
ferry_program(ferry-verify verify_main.cc LINKS ferry_guest)

ferry_test(guest_test
  disk_test.cc guest_test.cc page_test.cc program_test.cc sandbox_test.cc testing/test_guest.cc verifier_test.cc
  LINKS ferry_guest zstd)
target_compile_definitions(guest_test PRIVATE FERRY_PROGRAMS="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
add_dependencies(guest_test ferry-guest ferry-verify)

find_package(Boost 1.81 REQUIRED COMPONENTS json)

ferry_library(ferry_qemu_settings host_settings.cc)
ferry_protos(ferry_qemu_messages state.proto)
ferry_program(ferry-qemu
  access_sampler.cc adoption.cc child.cc clock_keeper.cc confinement.cc console.cc files.cc host.cc launch.cc main.cc
  original.cc qmp.cc ram.cc run_record.cc server.cc tap.cc vm.cc
  LINKS ferry_guest ferry_memory ferry_qemu_messages ferry_qemu_settings Boost::json)

# It is loaded into QEMU, which has no sanitizer's runtime.
add_library(ferry-qemu-preload MODULE)
ferry_configure(ferry-qemu-preload PRIVATE preload.cc)
target_compile_options(ferry-qemu-preload PRIVATE -fno-sanitize=all -fno-exceptions)
target_link_options(ferry-qemu-preload PRIVATE -fno-sanitize=all LINKER:--as-needed)
set_target_properties(ferry-qemu-preload PROPERTIES
  OUTPUT_NAME ferry-qemu LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
add_dependencies(ferry-qemu ferry-qemu-preload)

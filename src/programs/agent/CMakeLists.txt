find_package(prometheus-cpp REQUIRED)

ferry_library(ferry_outcome_files outcome_files.cc LINKS ferry_base ferry_messages)

ferry_library(ferry_agent_options options.cc
  LINKS ferry_config ferry_control_net ferry_migration ferry_qemu_settings)
target_compile_definitions(ferry_agent_options PRIVATE FERRY_VERSION="${PROJECT_VERSION}")

ferry_program(ferry-agent
  admin_socket.cc confinement.cc counters.cc cpu_budget.cc disk.cc fault_poller.cc guest.cc guest_folder.cc
  guest_link.cc guest_memory.cc hold_socket.cc hypervisor_probe.cc image_folder.cc inbound.cc key_folder.cc lane_router.cc
  forwarder.cc line_socket.cc machine.cc main.cc migration.cc outbound.cc probes.cc process.cc
  domain_lister.cc qemu_query.cc reserving_mark.cc retired_lanes.cc runtime.cc state_file.cc write_watch.cc
  guest_placement.cc nodes.cc
  enrolled_guest.cc vm_processes.cc
  disk_service.cc move_disks.cc
  page_reader.cc preflight.cc confiner.cc keeper.cc
  LINKS ferry_disks ferry_fast_gcm ferry_guest ferry_host ferry_lanes ferry_memory ferry_outcome_files ferry_agent_options
        prometheus-cpp::core seccomp)

ferry_test(cpu_budget_test cpu_budget_test.cc cpu_budget.cc LINKS ferry_base)
ferry_test(reserving_mark_test reserving_mark_test.cc reserving_mark.cc LINKS ferry_memory)
ferry_test(vm_processes_test vm_processes_test.cc vm_processes.cc LINKS ferry_wire)

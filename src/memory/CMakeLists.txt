ferry_library(ferry_memory
  bus_guard.cc control_block.cc guest_memory.cc heat.cc image.cc page_log.cc shared_file.cc userfault.cc
  LINKS ferry_migration)

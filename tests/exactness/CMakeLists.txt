ferry_program(ferry-check-log check_log.cc ${PROJECT_SOURCE_DIR}/src/programs/qemu/state/blocks.cc
  LINKS ferry_memory ferry_write_log)

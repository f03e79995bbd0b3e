ferry_library(ferry_base check.cc files.cc ids.cc log.cc prompt_thread.cc result.cc scheduler.cc
  stopped_process.cc number_set.cc text.cc
  LINKS fmt::fmt Threads::Threads)

ferry_test(base_test files_test.cc units_test.cc LINKS ferry_base)

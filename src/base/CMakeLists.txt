ferry_library(ferry_base check.cc files.cc ids.cc log.cc prompt_thread.cc result.cc scheduler.cc
  LINKS fmt::fmt Threads::Threads)

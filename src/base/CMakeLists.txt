ferry_library(ferry_base check.cc files.cc ids.cc log.cc result.cc LINKS fmt::fmt spdlog::spdlog)

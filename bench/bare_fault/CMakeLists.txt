add_executable(ferry-bare-fault)
ferry_configure(ferry-bare-fault PRIVATE main.cc LINKS Threads::Threads)

ferry_program(ferry-delay-line main.cc LINKS ferry_base Threads::Threads)

ferry_library(ferry_net tls.cc LINKS ferry_base OpenSSL::SSL Threads::Threads)

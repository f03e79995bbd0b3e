ferry_library(ferry_host
  guest.cc host.cc host_guests.cc host_migrations.cc outcomes.cc state.cc switchboard.cc
  LINKS ferry_migration)

ferry_library(ferry_host
  guest.cc host.cc host_guests.cc host_migrations.cc offered_domains.cc outcomes.cc past.cc state.cc supervisor.cc
  census_taker.cc disk_copies.cc seating.cc switchboard.cc
  LINKS ferry_migration)

ferry_test(host_test host_guests_test.cc host_migrations_test.cc host_test.cc past_test.cc supervisor_test.cc
  census_taker_test.cc disk_copies_test.cc host_deletion_test.cc host_memory_test.cc offered_domains_test.cc seating_test.cc
  host_release_test.cc
  LINKS ferry_host)

ferry_protos(ferry_standing standing.proto)

ferry_library(ferry_cli_store
  child.cc disk.cc etcd.cc member.cc raft_log.cc recovery.cc restart.cc standing_server.cc
  LINKS ferry_cli ferry_net ferry_standing)

ferry_test(cli_store_test restart_test.cc LINKS ferry_cli_store)

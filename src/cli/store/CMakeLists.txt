ferry_protos(ferry_standing standing.proto)
ferry_library(ferry_raft_log raft_log.cc LINKS ferry_base ferry_standing)

ferry_library(ferry_cli_store
  disk.cc etcd.cc member.cc recovery.cc restart.cc standing_server.cc
  LINKS ferry_cli ferry_net ferry_raft_log)

ferry_test(cli_store_test restart_test.cc LINKS ferry_cli_store)

ferry_library(ferry_migration
  answer_queue.cc budget.cc destination.cc destination_channel.cc destination_paths.cc
  destination_transfer.cc
  fetch_order.cc gate.cc loss_window.cc orders.cc pacer.cc page_range.cc page_server.cc page_set.cc
  path_finder.cc pinger.cc precopy.cc puller.cc ration.cc rations.cc record.cc rounds.cc side.cc source.cc
  source_channel.cc source_transfer.cc window.cc
  LINKS ferry_wire)

ferry_library(ferry_migration_testing testing/pair.cc LINKS ferry_migration)

ferry_test(migration_test
  answer_queue_test.cc
  destination_channel_test.cc fetch_order_test.cc gate_test.cc pacer_test.cc page_range_test.cc
  pacer_rate_test.cc page_set_test.cc path_finder_test.cc precopy_test.cc
  puller_test.cc ration_test.cc rations_test.cc window_test.cc
  transcripts/channel_test.cc transcripts/end_test.cc transcripts/handover_test.cc
  LINKS ferry_migration_testing rapidcheck)

ferry_library(ferry_transport
  answer_queue.cc budget.cc flight.cc forwarding.cc overwork.cc pacer.cc path_finder.cc path_proof.cc patience.cc
  pinger.cc ration.cc rations.cc turns.cc window.cc
  LINKS ferry_wire)

ferry_test(transport_test
  answer_queue_test.cc forwarding_test.cc overwork_test.cc pacer_rate_test.cc pacer_test.cc path_finder_test.cc
  ration_test.cc rations_test.cc turns_test.cc window_test.cc
  LINKS ferry_transport)

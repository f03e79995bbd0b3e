ferry_library(ferry_request_rules admission.cc name_claims.cc reservation_batches.cc LINKS ferry_base)
ferry_test(requests_test
  admission_test.cc name_claims_test.cc name_races_test.cc reservation_batches_test.cc
  LINKS ferry_request_rules)

ferry_protos(ferry_fleet_messages api.proto records.proto)
target_link_libraries(ferry_fleet_messages PUBLIC ferry_messages)

ferry_library(ferry_concerns concerns.cc LINKS ferry_fleet_messages)
ferry_test(concerns_test concerns_test.cc LINKS ferry_concerns)

ferry_library(ferry_planner
  planner/links.cc planner/planner.cc planner/rehearsal.cc planner/room.cc planner/trial.cc
  planner/waves.cc
  LINKS ferry_base)

# Lowest layer first.
ferry_library(ferry_fleet
  compatibility.cc decisions.cc roll_policy.cc rules.cc budget_claims.cc model.cc routes.cc
  observer.cc observer_claims.cc observer_moves.cc judge_guests.cc judge_hosts.cc reconciler.cc invariants.cc job_views.cc views.cc
  jobs.cc guard.cc dispatch.cc steering.cc commands.cc orders.cc cell.cc
  LINKS ferry_concerns ferry_fleet_messages ferry_planner ferry_wire)

ferry_library(ferry_fleet_testing testing/model_hosts.cc testing/rig.cc LINKS ferry_fleet)

ferry_test(fleet_test
  cell_test.cc resync_test.cc dead_ends_test.cc decisions_test.cc jobs_test.cc lies_test.cc verdicts_test.cc
  planner/planner_test.cc real_vms_test.cc roll_policy_test.cc rolls_test.cc routes_test.cc
  LINKS ferry_fleet_testing)
target_compile_definitions(fleet_test PRIVATE FERRY_DOCS="${PROJECT_SOURCE_DIR}/docs")

ferry_protos(ferry_fleet_messages api.proto records.proto timing.proto)
target_link_libraries(ferry_fleet_messages PUBLIC ferry_messages)

ferry_library(ferry_concerns status/concerns.cc LINKS ferry_fleet_messages)
ferry_test(concerns_test status/concerns_test.cc LINKS ferry_concerns)

ferry_library(ferry_planner
  planner/course.cc planner/links.cc planner/planner.cc planner/rehearsal.cc planner/room.cc planner/trial.cc
  planner/gathering.cc planner/make_room.cc planner/pace.cc planner/packing.cc planner/spread.cc planner/waves.cc
  planner/precedence.cc
  LINKS ferry_base ferry_wire)

# Lowest layer first.
ferry_library(ferry_fleet
  model/compatibility.cc model/decisions.cc model/rules.cc model/budget_claims.cc model/model.cc
  model/grants.cc model/experience.cc model/host_record.cc model/namesakes.cc model/node_room.cc
  observe/door.cc observe/observer.cc observe/observer_claims.cc observe/observer_moves.cc
  status/forwarders.cc status/routes.cc status/judge_guests.cc status/judge_hosts.cc status/reconciler.cc
  status/job_report.cc status/job_views.cc status/views.cc status/cell_status.cc status/ended_jobs.cc
  status/failed_jobs.cc status/patch_end.cc jobs/last_look.cc jobs/forgotten.cc
  jobs/missed_words.cc status/twins.cc status/twins_across_cells.cc status/judge_disks.cc
  jobs/jobs.cc jobs/notices.cc jobs/health.cc jobs/guard.cc jobs/steering.cc jobs/commands.cc
  jobs/shares.cc jobs/fence.cc jobs/pending.cc jobs/rack_outages.cc jobs/blocked_hosts.cc
  jobs/older_leaders.cc jobs/objection.cc jobs/rejected.cc model/unknown_domains.cc
  jobs/domains.cc
  jobs/approvals.cc jobs/host_tokens.cc
  model/link_widths.cc status/learner_links.cc
  model/gatherings.cc status/learner.cc status/stall.cc jobs/prospects.cc
  jobs/doubts.cc jobs/canaries.cc
  jobs/transitions.cc jobs/patching.cc jobs/symptoms.cc jobs/speed.cc jobs/put_off.cc jobs/steps_aside.cc
  jobs/patience.cc jobs/places.cc jobs/turns.cc jobs/soak.cc jobs/unmovable.cc jobs/loss_limits.cc
  dispatch/survey.cc dispatch/survey_guests.cc dispatch/survey_bystanders.cc dispatch/look_ahead.cc
  dispatch/move_intents.cc dispatch/dry_run.cc dispatch/dispatch.cc
  model/storage.cc dispatch/readiness.cc
  timing/spread.cc timing/report.cc timing/speeds.cc timing/part.cc timing/timekeeper.cc
  orders.cc cell.cc
  LINKS ferry_concerns ferry_domain_change ferry_fleet_messages ferry_planner ferry_transport ferry_wire)

ferry_library(ferry_fleet_testing
  testing/invariants.cc testing/model_hosts.cc testing/rig.cc testing/shared_links.cc
  LINKS ferry_fleet)

ferry_test(fleet_test
  model/rules_test.cc
  model/decisions_test.cc model/host_record_test.cc
  observe/door_test.cc observe/resync_test.cc observe/lies_test.cc status/causes_test.cc
  status/forwarders_test.cc status/figures_test.cc jobs/rescues_test.cc
  status/verdicts_test.cc status/routes_test.cc status/outages_test.cc status/ended_jobs_test.cc
  status/patch_end_test.cc jobs/last_look_test.cc jobs/forgotten_test.cc jobs/by_hand_test.cc
  jobs/room_test.cc jobs/soak_test.cc jobs/cells_of_a_roll_test.cc jobs/elections_test.cc jobs/truths_test.cc
  jobs/steering_test.cc jobs/hidden_speed_test.cc jobs/canaries_test.cc
  jobs/prospects_test.cc model/experience_test.cc planner/pace_test.cc
  jobs/dead_ends_test.cc jobs/jobs_test.cc jobs/real_vms_test.cc jobs/rolls_test.cc
  jobs/prepared_moves_test.cc jobs/confirmed_test.cc jobs/put_off_test.cc jobs/weekend_test.cc
  dispatch/pace_of_a_roll_test.cc dispatch/wide_roll_troubles_test.cc
  jobs/blocked_hosts_test.cc jobs/older_leaders_test.cc jobs/unmovable_test.cc
  dispatch/readiness_test.cc
  dispatch/link_widths_test.cc
  jobs/later_passes_test.cc
  planner/precedence_test.cc dispatch/busy_guests_test.cc
  jobs/loss_limits_test.cc
  observe/clones_test.cc status/twins_test.cc status/restores_test.cc jobs/reopened_test.cc
  planner/placement_test.cc planner/node_rooms_test.cc planner/disk_pools_test.cc
  planner/planner_test.cc planner/full_cells_test.cc
  timing/spread_test.cc timing/timing_test.cc
  jobs/domains_test.cc
  planner/groups_and_vcpus_test.cc
  planner/last_racks_test.cc
  jobs/approvals_test.cc
  cell_test.cc
  LINKS ferry_fleet_testing)
target_compile_definitions(fleet_test PRIVATE FERRY_DOCS="${PROJECT_SOURCE_DIR}/docs")

"""A short audit must pass, and its checker must catch any tampering with that run's record."""

import math
from types import SimpleNamespace

import pytest

from tests.audit.check import guests, hosts, jobs, listings
from tests.integration.rigs.audited import Audited, Tamperings, add_call, last_call

pytestmark = [pytest.mark.long, pytest.mark.xdist_group("audit")]  # they share one record

TAMPERINGS = Tamperings()
caught_by = TAMPERINGS.caught_by


@pytest.fixture(scope="module")
def audited(tmp_path_factory):
    return Audited(tmp_path_factory.mktemp("audit"), "--seed=1", "--minutes=1")


def handover(record):
    return next(runs[:2] for runs in record.runs.values() if runs[1:])


def survivor(record):
    """A guest that has moved, and ends up running. An unanswered deletion would excuse its loss."""
    vms = [vm for vm in record.last("vms").values() if not record.writes("DELETE", "vms", vm["id"])]
    return next(vm for vm in vms if vm["state"] == "running" and record.runs[vm["id"]][1:])


def submission(record):
    return next(call for call in record.writes("POST", "jobs") if call.status == 201 and call.key)


def moving_job(record):
    """A job and one of its migrations that completed."""
    jobs, moves = record.last("jobs"), record.last("migrations").values()
    return next((jobs[m["job"]], m) for m in moves if m["state"] == "completed")


@caught_by("one_host_runs_each_guest")
def a_source_runs_on(record):
    old, new = handover(record)
    old.last = new.began + 0.001


@caught_by("one_host_runs_each_guest")
def a_step_is_lost(record):
    handover(record)[0].last_steps[0] += 1


@caught_by("memory_is_right")
def a_bad_page_is_read(record):
    handover(record)[1].bad_pages = 1


@caught_by("memory_is_right")
def a_replay_differs(record):
    next(replay for replay in record.replays if replay.vm == survivor(record)["id"]).ok = False


@caught_by("only_the_current_epoch_delivers")
def an_old_epoch_delivers(record):
    lines = record.moves[moving_job(record)[1]["id"]]
    line = next(line for line in lines if line["event"] == "started")
    lines += [
        line | {"event": "reconciled", "epoch": line["epoch"] + 1},
        line | {"event": "flowing"},
    ]


@caught_by("transfer_resumes_in_time")
def a_guest_waits_for_no_reason(record):
    calm = max(record.calls[-1].got, *(f.healed for f in record.faults if f.healed < math.inf))
    handover(record)[1].waits.append((calm, calm + 10.1))


@caught_by("a_loss_is_true")
def a_live_guest_is_called_lost(record):
    add_call(record, "vms/x", survivor(record) | {"state": "lost"})


@caught_by("lost_is_final")
def a_lost_guest_comes_back(record):
    add_call(record, "vms/x", survivor(record) | {"state": "lost"})
    add_call(record, "vms/x", survivor(record))


@caught_by("honest_hosts_never_conflict")
def a_guest_is_in_conflict(record):
    add_call(record, "vms/x", survivor(record) | {"state": "conflict"})


@caught_by("no_guest_is_stranded")
def a_guest_ends_unknown(record):
    survivor(record)["state"] = "unknown"


@caught_by("the_api_knows_where_guests_run")
def an_old_leader_answers(record):
    first = record.runs[survivor(record)["id"]][0]
    add_call(record, "vms/x", survivor(record) | {"host": first.host, "generation": 1})


@caught_by("outcomes_are_true")
def a_finished_move_is_called_aborted(record):
    moving_job(record)[1]["state"] = "aborted"


@caught_by("no_program_dies_by_itself")
def an_agent_exits(record):
    record.exits.append("r0h0")


@caught_by("safe_to_reboot_is_true_and_latched")
def a_busy_host_is_called_safe(record):
    record.last("hosts")[survivor(record)["host"]]["safe_to_reboot"] = True
    record.calls = [call for call in record.calls if call.parts[-1] != "uncordon"]
    after = record.calls[-1].got + 1
    record.samples.append(SimpleNamespace(began=after, time=after, hosts=record.samples[-1].hosts))


@caught_by("room_is_respected")
def a_host_is_overfilled(record):
    record.samples[-1].hosts["r0h0"] += [[survivor(record)["id"], 1, 1]] * 20


@caught_by("anti_affinity_is_respected")
def rivals_share_a_host(record):
    for call in record.writes("POST", "vms"):
        call.body["anti_affinity"] = "all"


@caught_by("confirmed_jobs_are_kept")
def a_job_is_forgotten(record):
    path = f"jobs/{submission(record).answer['id']}"
    add_call(record, path, {}, status=404, done=False, refused=True)


@caught_by("a_key_gives_one_job")
def a_key_gives_a_second_job(record):
    first = submission(record)
    again = {"method": "POST", "status": 201, "key": first.key, "body": first.body}
    add_call(record, "jobs", first.answer | {"id": "another"}, **again)


@caught_by("refusals_change_nothing")
def a_refused_job_runs(record):
    mark = submission(record).body["bandwidth_mbit"]
    for call in record.writes("POST", "jobs"):
        call.refused = isinstance(call.body, dict) and call.body["bandwidth_mbit"] == mark


@caught_by("refusals_change_nothing")
def a_read_only_token_writes(record):
    next(call for call in record.calls if call.expect == [403]).status = 202


@caught_by("jobs_end_and_stay_ended")
def an_ended_job_runs_again(record):
    add_call(record, "jobs/x", moving_job(record)[0] | {"state": "running"})


@caught_by("pause_and_cancel_hold")
def a_cancelled_job_starts_a_move(record):
    job, move = moving_job(record)
    add_call(record, f"jobs/{job['id']}/cancel", {}, move["started_at"] - 1, method="POST")


@caught_by("ceilings_are_respected")
def a_ceiling_is_passed(record):
    for sightings in record.sightings("jobs").values():
        sightings[0][1]["request"]["max_in_flight"] = 0


@caught_by("completed_means_done")
def a_guest_never_arrives(record):
    for sightings in record.sightings("jobs").values():
        for _, job in sightings:
            job["request"]["destination"] = "elsewhere"


@caught_by("exit_codes_are_true")
def the_cli_succeeds_in_vain(record):
    arguments = ["migrate", "nobody", "--to", "r0h0"]
    record.commands.append(SimpleNamespace(arguments=arguments, exit=0, err="", sent=0, time=1))


@caught_by("pages_are_in_order")
def a_page_repeats_an_item(record):
    last_call(record, "vms").answer["items"].append(survivor(record))


@caught_by("lists_are_whole")
def a_host_is_left_out(record):
    last_call(record, "hosts").answer["items"].pop()


@caught_by("events_have_one_order")
def two_events_change_places(record):
    events = last_call(record, "events").answer["items"]
    events[3], events[4] = events[4], events[3]


@caught_by("the_audit_trail_is_whole")
def the_trail_is_wiped(record):
    for event in record.last("events").values():
        event["kind"] = "job"


def test_the_promises_hold(audited):
    audited.assert_passed()


def test_every_check_is_shown_to_bite():
    assert TAMPERINGS.cover(guests, hosts, jobs, listings)


@pytest.mark.parametrize("name, tamper", TAMPERINGS)
def test_a_tampered_record_is_caught(audited, name, tamper):
    assert audited.catches(name, tamper)


@pytest.mark.parametrize(
    "move, believed",
    [
        ({"offered": 8, "committed": 9, "finished": 10.4}, True),
        ({"offered": 8, "committed": 9, "ended": 9.5}, True),
        ({"offered": 8, "ended": 11}, True),
        ({"offered": 8, "committed": 9}, False),
        ({"offered": 8, "started": 9}, False),
        ({"offered": 8, "committed": 9, "finished": 11}, False),
        ({"offered": 8, "committed": 9, "ended": 9.5, "finished": 11}, False),
        ({"offered": 8, "committed": 10.6, "finished": 11}, False),
        ({"offered": 10.1, "committed": 10.6, "finished": 11}, False),
    ],
)
def test_a_late_sample_is_believed_only_if_every_move_was_over(move, believed):
    """The job is called completed at 10, and the host is next seen, and empty, at 12."""
    lines = [{"vm": "vm", "source": "h", "event": event, "time": at} for event, at in move.items()]
    record = SimpleNamespace(
        samples=[SimpleNamespace(began=12, time=12, hosts={"h": []})],
        processes=[SimpleNamespace(vm="vm", host="h", created=1, last=9)],
        moves={"move": lines},
    )
    assert jobs._emptied_between_samples(record, "h", 10) == believed

"""The audit's drills must pass, and their checks must catch any tampering with the record."""

from types import SimpleNamespace

import pytest

from tests.audit.check import drills, moves
from tests.integration.rigs.audited import Audited, Tamperings, add_call

pytestmark = [pytest.mark.long, pytest.mark.xdist_group("drills")]  # they share one record

TAMPERINGS = Tamperings()
caught_by = TAMPERINGS.caught_by


@pytest.fixture(scope="module")
def audited(tmp_path_factory):
    return Audited(tmp_path_factory.mktemp("drills"), "--drills", "--seed=1", "--minutes=2")


def requests_of_jobs(record):
    return [sightings[0][1]["request"] for sightings in record.sightings("jobs").values()]


def running_guest(record):
    return next(vm for vm in record.last("vms").values() if vm["state"] == "running")


def declare_a_busy_host_dead(record):
    """Adds it after every other event. Returns the host and the time."""
    host = running_guest(record)["host"]
    add_call(record, f"hosts/{host}/declare-dead", {}, record.samples[-1].time + 60, method="POST")
    return host, record.calls[-1].got


@caught_by("the_fleets_ceiling_is_shared_equally")
def a_cell_takes_more_than_its_share(record):
    record.drills[0].ceiling = 3


@caught_by("a_racks_ceiling_is_respected")
def an_uplink_is_crowded(record):
    for request in requests_of_jobs(record):
        request["max_per_rack"] = 0.5


@caught_by("a_host_sends_its_guests_by_priority")
def the_lowest_goes_first(record):
    for call in record.writes("POST", "vms"):
        call.body["priority"] = -call.body.get("priority", 0)


@caught_by("a_cap_holds_across_resumes")
def a_move_goes_twice_as_fast_as_its_cap(record):
    for request in requests_of_jobs(record):
        if "bandwidth_mbit" in request:
            request["bandwidth_mbit"] /= 2


@caught_by("a_precopy_slows_no_guest")
def guests_lose_a_quarter_of_their_speed(record):
    for process in record.processes:
        process.last_steps = [steps * 0.75 for steps in process.last_steps]


@caught_by("what_is_promised_comes")
def an_operator_waits_in_vain(record):
    record.waits[0].came = False


@caught_by("a_loss_is_presumed_only_after_silence")
def a_loss_is_presumed_at_once(record):
    vm = running_guest(record)
    add_call(record, "vms/x", vm | {"state": "presumed_lost"}, record.faults[0].time + 1)


@caught_by("quarantine_holds")
def a_dead_host_returns_to_service(record):
    host, _ = declare_a_busy_host_dead(record)
    add_call(record, f"hosts/{host}", record.last("hosts")[host])


@caught_by("quarantine_holds")
def a_dead_host_takes_a_guest(record):
    host, when = declare_a_busy_host_dead(record)
    hosts = {host: [*record.samples[-1].hosts[host], ["bait", 1, 1]]}
    record.samples.append(SimpleNamespace(began=when + 1, time=when + 1, hosts=hosts))


@caught_by("patches_are_safe_and_come_once")
def a_host_is_patched_twice(record):
    first = next(call for call in record.patch_calls if not call.failed)
    first.time = first.asked - 3
    record.patch_calls.append(first)


@caught_by("patches_are_safe_and_come_once")
def a_sound_host_is_retried_and_patched_again(record):
    patch = next(call for call in record.patch_calls if not call.failed)
    when = record.samples[-1].time + 60
    record.samples.append(SimpleNamespace(began=when, time=when, hosts={patch.host: []}))
    add_call(record, f"hosts/{patch.host}/retry", {}, when + 10, method="POST")
    for asked in (when, when + 20):
        run = vars(patch) | {"asked": asked, "time": asked, "level": "another"}
        record.patch_calls.append(SimpleNamespace(**run))
        record.patch_starts.append((patch.host, asked - 0.1))


@caught_by("patches_are_safe_and_come_once")
def a_host_is_patched_with_its_guest(record):
    for sample in record.samples:
        sample.hosts[record.patch_calls[0].host] = [["tenant", 1, 1]]


@caught_by("patches_are_safe_and_come_once")
def a_roll_completes_without_patching(record):
    record.patch_calls.clear()


@caught_by("a_failed_patch_keeps_its_host_out")
def a_failure_is_ignored(record):
    patch = record.patch_calls[0]
    patch.failed, patch.asked = True, record.calls[-1].got + 60
    add_call(record, "hosts/x", record.last("hosts")[patch.host], patch.asked + 1)


@caught_by("a_backup_keeps_jobs")
def the_backup_is_empty(record):
    for call in record.calls:
        if call.last == "jobs" and call.done:
            call.answer["items"].clear()


@caught_by("a_backup_keeps_jobs")
def a_working_store_is_replaced(record):
    record.store_commands.append(SimpleNamespace(verb="recover", exit=0, err="", due=False))


@caught_by("renewal_drops_no_migration")
def a_renewal_pauses_a_move(record):
    lines = next(iter(record.moves.values()))
    record.renewals.append(SimpleNamespace(began=0, vm=lines[0]["vm"]))
    lines.append(lines[0] | {"event": "paused"})


@caught_by("metrics_count_the_guests")
def the_metrics_hide_a_loss(record):
    running_guest(record)["state"] = "lost"


def test_the_promises_hold(audited):
    audited.assert_passed()


def test_every_check_is_shown_to_bite():
    assert TAMPERINGS.cover(moves, drills)


@pytest.mark.parametrize("name, tamper", TAMPERINGS)
def test_a_tampered_record_is_caught(audited, name, tamper):
    assert audited.catches(name, tamper)


@pytest.mark.parametrize(
    "cut_off, elected, heard, since",
    [("c0", 0, False, 49), ("c1", 0, False, 52), ("c0", 50, False, 52), ("c0", 0, True, 52)],
    ids=["the leader", "another controller", "a new term", "heard in between"],
)
def test_only_its_own_leaders_cut_begins_a_hosts_silence(cut_off, elected, heard, since):
    record = SimpleNamespace(
        drills=[SimpleNamespace(cells={"h": "cell"})],
        faults=[SimpleNamespace(do="cut", targets=[cut_off], time=49, healed=51)],
        election_before=lambda _, when: (elected if elected < when else 0, "c0"),
    )
    hosts = {"h": [(SimpleNamespace(got=51.5), {"reachable": heard})]}
    assert drills._unheard_since(record, SimpleNamespace(time=52), "h", hosts) == since

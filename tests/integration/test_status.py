"""One list of concerns says what is wrong, and every client shows that list."""

import http.client
import json
import os
import signal
import ssl
import time

from tests.lab import sandbox, system
from tests.lab.fleet import credentials
from tests.lab.plan.topology import METRICS_PORT, STORE_PORT
from tests.integration.rigs.agents import sandboxed, until
from tests.integration.rigs.rolling import Fleet


def soon(condition, what):
    return system.wait_until(condition, what, 20)


def concern(fleet, kind):
    """Waits for the API to list it."""
    listed = lambda: (fleet.api.get("/v1/status") or {}).get("concerns", [])
    return soon(lambda: next((c for c in listed() if c["kind"] == kind), None), kind)


def announced(fleet, kind):
    events = (fleet.api.get("/v1/events?kind=concern") or {}).get("items", [])
    return [event["state"] for event in events if event["concern"]["kind"] == kind]


def becomes_calm(fleet):
    soon(lambda: "Nothing needs attention" in fleet.ferry("status").stdout, "calm")


def evacuate_slowly(fleet, **request):
    """Empties host `a`, one guest of 32 MiB at a time, in about 3 s each."""
    for name in ("first", "second", "third"):
        fleet.create(name, fleet.a, mib=32)
    limits = {"max_in_flight": 1, "bandwidth_mbit": 100}
    fleet.submit({"kind": "evacuate", "hosts": [fleet.a.name]} | limits | request)


def signal_the_first_to_move(fleet, number):
    fleet.await_job(lambda job: job["vms"]["moved"])
    fleet.must(f"job pause {fleet.job_id}")
    moved = fleet.moves("&state=completed")[0]["vm"]
    until(lambda: fleet.api.get(f"/v1/vms/{moved}")["state"] == "running", "it to be at rest")
    fleet.hosts[fleet.api.get(f"/v1/vms/{moved}")["host"]].kill_guest(moved, number)
    fleet.must(f"job resume {fleet.job_id}")


@sandboxed
def test_a_hung_guest_is_named_by_every_client_and_announced_once_across_a_crash():
    fleet = Fleet(guests=0, controllers=3)
    fleet.create("db", fleet.a)
    becomes_calm(fleet)
    fleet.a.kill_guest("db", signal.SIGSTOP)
    sick = concern(fleet, "guest_disobeys")
    assert sick["subjects"] == ["db"] and sick["severity"] == "critical"
    assert f"Needs attention:\n  {sick['title']}: db" in fleet.ferry("status").stdout
    assert f"<title>{sick['title']} · Ferry</title>" in fleet.dashboard()
    soon(lambda: announced(fleet, "guest_disobeys") == ["critical"], "one event")
    link = http.client.HTTPConnection(fleet.controllers["c2"].place.address, METRICS_PORT)
    link.request("GET", "/metrics")
    assert b'ferry_concerns{kind="guest_disobeys",severity="critical"' in link.getresponse().read()

    fleet.fault("crash", "c0")  # which has been announcing
    soon(lambda: announced(fleet, "controller_dead"), "the next to take over")
    fleet.a.kill_guest("db", signal.SIGCONT)
    story = ["critical", "cleared"]
    soon(lambda: announced(fleet, "guest_disobeys") == story, "it to be cleared")


@sandboxed
def test_a_job_that_loses_its_only_guest_fails():
    fleet = Fleet(guests=0)
    fleet.create("db", fleet.a, mib=32)
    fleet.submit({"kind": "migrate", "vm": "db", "mode": "postcopy", "bandwidth_mbit": 10})
    until(lambda: fleet.moves("&state=postcopy"), "the guest to be split")
    fleet.a.power_off()
    fleet.ends("failed")
    assert concern(fleet, "job_failed")["detail"] == "1 guest lost"


@sandboxed
def test_a_job_counts_a_guest_that_dies_after_its_move():
    fleet = Fleet(guests=0)
    evacuate_slowly(fleet)
    signal_the_first_to_move(fleet, signal.SIGKILL)
    assert fleet.ferry(f"job watch {fleet.job_id}").returncode == 1
    assert fleet.must("jobs").splitlines()[1].split()[1:4] == ["failed", "3/3", "1"]


@sandboxed
def test_a_job_that_leaves_a_guest_hung_does_not_succeed():
    fleet = Fleet(guests=0)
    evacuate_slowly(fleet)
    signal_the_first_to_move(fleet, signal.SIGSTOP)
    watch = fleet.ferry(f"job watch {fleet.job_id}")
    assert watch.returncode == 1 and "1 guest left sick" in watch.stderr


@sandboxed
def test_a_halted_job_has_one_name():
    fleet = Fleet(guests=0)
    evacuate_slowly(fleet, bandwidth_mbit=20)
    fleet.api.insist("POST", f"{fleet.job_path}/change", {"not_after": time.time() + 2})
    assert fleet.await_stop()["state"] == "halted"
    soon(lambda: len(fleet.api.get("/v1/events?kind=job")["items"]) > 1, "the event to be stored")
    for line in ("status", "jobs --state halted", f"job show {fleet.job_id}", "events --kind job"):
        said = fleet.must(line)
        assert "halted" in said and "paused" not in said, line


@sandboxed
def test_no_guest_is_handed_over_after_the_window_though_the_controller_is_down():
    fleet = Fleet(guests=0)
    fleet.create("db", fleet.a, mib=16)
    fleet.submit({"kind": "migrate", "vm": "db", "mode": "hybrid", "bandwidth_mbit": 8})
    until(lambda: any(move["bytes_done"] for move in fleet.moves()), "the pre-copy to begin")
    fleet.api.insist("POST", f"{fleet.job_path}/change", {"not_after": time.time() + 5})
    time.sleep(3)
    outage = fleet.fault("crash", "c0")
    time.sleep(18)  # by when it would have handed over
    fleet.heal(outage)
    assert fleet.await_stop()["state"] != "completed"
    until(lambda: fleet.moves("&state=aborted"), "the abort")


@sandboxed
def test_time_left_follows_a_slowdown_and_knows_the_windows_end():
    fleet = Fleet(guests=0)
    evacuate_slowly(fleet, not_after=time.time() + 120)
    job = fleet.await_job(lambda job: job["vms"]["moved"] and "time_left_s" in job)
    assert job["time_left_s"] < 60 and not job.get("late")
    fleet.must(f"job change {fleet.job_id} --bandwidth-mbit 1")  # so it needs five minutes or more
    assert concern(fleet, "job_late")["subjects"] == [fleet.job_id]
    assert "more than its window has" in fleet.must("status")
    fleet.fault("cut", fleet.a.name)
    soon(lambda: "time_left_s" not in fleet.api.get(fleet.job_path), "no estimate")


@sandboxed
def test_a_dead_controller_and_its_store_member_need_attention():
    fleet = Fleet(guests=0, controllers=3)
    # A member that is slow to start is rightly listed too, for a moment.
    until(lambda: fleet.controllers["c0"].ask_store("status").returncode == 0, "a whole store")
    becomes_calm(fleet)
    outage = fleet.fault("power_off", "c2")
    assert concern(fleet, "controller_dead")["subjects"] == ["c2"]
    member = f"{fleet.controllers['c2'].place.address}:{STORE_PORT}"
    assert concern(fleet, "store_member_down")["subjects"] == [member]
    fleet.heal(outage)
    until(lambda: "Nothing needs attention" in fleet.ferry("status").stdout, "both to be back")


@sandboxed
def test_jobs_and_concerns_stay_listed_while_no_cell_is_led():
    fleet = Fleet(guests=0)
    evacuate_slowly(fleet)
    fleet.must(f"job pause {fleet.job_id}")
    soon(lambda: announced(fleet, "job_paused"), "the controller to notice")
    fleet.controllers["c0"].stop_store()
    concern(fleet, "store_unreachable")
    status = fleet.ferry("status").stdout
    assert f"Job {fleet.job_id}: " in status and "A job is paused" in status
    soon(lambda: "not counted in cell cell0" in fleet.ferry("status").stdout, "its caveat")


@sandboxed
def test_a_revocation_that_only_one_controller_has_needs_attention():
    flags = {"revoked-keys": sandbox.ROOT / "revoked"}
    flags["revoked-keys"].write_text("# none\n")
    fleet = Fleet(guests=0, controllers=3, flags=flags)
    leader = fleet.api.get("/v1/status")["cells"][0]["leader"]
    other = next(name for name in fleet.controllers if name != leader)
    flags["revoked-keys"].write_text(os.urandom(32).hex() + "\n")
    fleet.controllers[other].process.send_signal(signal.SIGHUP)
    differ = concern(fleet, "files_differ")
    assert other in differ["subjects"] and "--revoked-keys" in differ["detail"]
    for controller in fleet.controllers.values():
        controller.process.send_signal(signal.SIGHUP)
    becomes_calm(fleet)


def ask_etcd(controller, path, **body):
    keys = credentials.tls_dir("store", controller.name)
    tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
    tls.load_cert_chain(keys / "cert.pem", keys / "key.pem")
    link = http.client.HTTPSConnection(controller.place.address, STORE_PORT, context=tls)
    link.request("POST", f"/v3/{path}", json.dumps(body))
    return json.loads(link.getresponse().read())


@sandboxed
def test_a_store_that_is_out_of_space_says_so_and_one_command_mends_it():
    fleet = Fleet(guests=0, controllers=3)
    first, second, _ = fleet.controllers.values()
    member = ask_etcd(first, "maintenance/status")["header"]["member_id"]
    ask_etcd(first, "maintenance/alarm", action="ACTIVATE", alarm="NOSPACE", memberID=member)
    status = second.ask_store("status")
    assert status.returncode == 1 and "out of space" in status.stderr
    concern(fleet, "store_alarm")
    assert "Needs attention:\n  The store has raised an alarm" in fleet.ferry("status").stdout
    assert second.ask_store("clear-alarm").returncode == 0
    fleet.create("db", fleet.a)
    becomes_calm(fleet)

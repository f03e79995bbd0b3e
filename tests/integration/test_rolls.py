"""Rolls that stop themselves, the operator's controls and guests' rules, on real processes."""

import json
import signal
import time

from tests.lab import system
from tests.lab import sandbox
from tests.lab.fleet import credentials
from tests.integration.rigs.agents import sandboxed, until
from tests.integration.rigs.rolling import ROLL, Fleet, script, with_rules


@sandboxed
def test_firmware_that_kills_guests_costs_only_the_canarys_and_halts_every_cell():
    fleet = Fleet("kills_guests", racks=2, racks_per_cell=1)
    fleet.submit(ROLL | {"soak_s": 60, "max_hosts_down": 6})
    job = fleet.halts("was lost on it")
    (canary,) = fleet.patched()
    assert [failure["host"] for failure in job["failures"]] == [canary]
    until(lambda: not fleet.moves("&active=true"), "the moves to end")
    lost = fleet.api.items("/v1/vms", "&state=lost")
    assert {vm["host"] for vm in lost} == {canary} and len(lost) <= 4  # all that one host had
    events = lambda: fleet.api.get("/v1/events?kind=job&state=held")["items"]
    until(lambda: {event["cell"] for event in events()} == {"cell0", "cell1"}, "both to stop")
    assert not fleet.moves("&cell=cell1")

    status, answer = fleet.api.call("POST", f"{fleet.job_path}/resume")
    assert status == 409 and "retry or skip" in answer["error"]
    fleet.use_firmware(None)
    fleet.must(f"host skip {canary}")
    fleet.must(f"job change {fleet.job_id} --soak-s 1")
    fleet.must(f"job resume {fleet.job_id}")
    fleet.ends("failed")
    job = fleet.api.get(fleet.job_path)
    assert job["vms"]["lost"] == len(fleet.api.items("/v1/vms", "&state=lost")) > 0
    assert job["vms"]["waiting"] == job["vms"]["sick"] == 0
    assert sorted(fleet.patched()) == sorted(fleet.hosts)


@sandboxed
def test_firmware_that_hangs_guests_does_not_pass_its_canary():
    fleet = Fleet()
    fleet.submit(ROLL | {"soak_s": 20, "patch_deadline_s": 25})
    fleet.await_job(lambda job: job["canary"]["state"] == "soaking")
    (canary,) = fleet.patched()
    running = {vm["id"] for vm in fleet.api.items("/v1/vms", f"&state=running&host={canary}")}
    system.send_signal(
        next(pid for vm, _, pid in fleet.hosts[canary].guests() if vm in running), signal.SIGSTOP
    )
    job = fleet.await_stop()
    assert "unresponsive" in job["reason"] and fleet.patched() == [canary]


@sandboxed
def test_a_host_that_never_returns_halts_the_roll_at_its_deadline():
    fleet = Fleet("never_returns", power_probe=False)
    fleet.submit(ROLL | {"patch_deadline_s": 3, "soak_s": 0})
    fleet.halts("not back from its patch after 3 s")
    assert len(fleet.patched()) == 1
    assert "failed their patch or are overdue" in fleet.ferry("status").stdout


@sandboxed
def test_a_patch_that_fails_and_then_a_bad_health_are_each_retried():
    well = sandbox.ROOT / "well"
    fleet = Fleet("keeps_old_level", {"health-command": f"test -e {well} && true"})
    fleet.submit(ROLL | {"soak_s": 0})
    canary = fleet.halts("came back at level")["failures"][0]["host"]
    fleet.use_firmware(None)
    fleet.must(f"host retry {canary}")
    fleet.must(f"job resume {fleet.job_id}")
    fleet.halts("health command failed")
    assert fleet.patched() == [canary, canary]
    well.touch()
    fleet.must(f"host retry {canary}")
    fleet.must(f"job resume {fleet.job_id}")
    fleet.ends()
    assert fleet.api.get("/v1/status").get("concerns", []) == []


@sandboxed
def test_a_window_a_fit_check_and_an_urgent_evacuation():
    fleet = Fleet()
    fleet.must(f"host cordon {fleet.b.name} {fleet.c.name} --reason 'bad fans'")
    assert "bad fans" in fleet.must(f"host show {fleet.c.name}")
    refused = fleet.ferry(f"evacuate {fleet.a.name}")
    assert refused.returncode != 0 and "fit nowhere" in refused.stderr and not fleet.moves()
    for host in (fleet.b, fleet.c):
        fleet.must(f"host uncordon {host.name}")
    until(lambda: not fleet.c.ask().get("cordoned") and not fleet.b.ask().get("cordoned"), "both")
    for bad in ({"soak_s": -1}, {"selector": "a==b"}, {"urgent": True}, {"not_after": "soon"}):
        assert fleet.api.call("POST", "/v1/jobs", ROLL | bad)[0] == 400

    fleet.submit(ROLL | {"soak_s": 0, "not_before": time.time() + 3600})
    assert "window opens" in fleet.must(f"job show {fleet.job_id}")
    assert "urgent" in fleet.ferry(f"evacuate {fleet.a.name}").stderr
    fleet.must(f"evacuate {fleet.a.name} --urgent --to-hosts disk=ssd")
    assert {move["destination"] for move in fleet.moves()} == {fleet.c.name}
    fleet.api.insist("POST", f"{fleet.job_path}/change", {"not_after": time.time() - 1})
    fleet.halts("window closed")
    fleet.api.insist("POST", f"{fleet.job_path}/change", {"not_before": 0, "not_after": 0})
    fleet.must(f"job resume {fleet.job_id}")
    fleet.ends()
    assert sorted(fleet.patched()) == [fleet.b.name, fleet.c.name]


@sandboxed
def test_a_move_is_aborted_and_another_is_sped_up_in_flight():
    fleet = Fleet(guests=0)
    fleet.create("vm", fleet.a, mib=64)
    fleet.submit({"kind": "migrate", "vm": "vm", "mode": "hybrid", "bandwidth_mbit": 2})
    (move,) = until(lambda: [m for m in fleet.moves() if m["bytes_done"]], "the pre-copy")
    assert "pre-copy" in fleet.must("migrations")
    fleet.must(f"migration abort {move['vm']}")
    fleet.ends("cancelled")

    fleet.submit({"kind": "migrate", "vm": "vm", "bandwidth_mbit": 1})  # over eight minutes
    (move,) = until(lambda: fleet.moves("&state=postcopy"), "the handover")
    assert fleet.api.call("POST", f"/v1/migrations/{move['id']}/abort")[0] == 409
    fleet.must(f"job change {fleet.job_id} --bandwidth-mbit 0")
    fleet.ends()


@sandboxed
def test_rules_and_the_commands_around_moves_hold_across_a_change_of_leader():
    rules, log, gate = (sandbox.ROOT / name for name in ("rules.json", "moves.log", "gate"))
    budget = {"name": "apps", "for_each": "app", "max_moving": 1}
    slow = {"name": "db", "selector": "app=db", "bandwidth_mbit": 80, "hosts": "disk=ssd"}
    pinned = {"name": "stay", "selector": "gpu", "never_move": True}
    rules.write_text(json.dumps({"budgets": [budget], "policies": [pinned, slow]}))
    flags = {"rules-file": rules, "before-move-command": f"test -e {gate} && true"}
    fleet = Fleet(guests=0, flags=flags | {"after-move-command": f"echo >>{log} $FERRY_STATE"})
    for number in range(4):
        fleet.create(f"db{number}", fleet.c, labels=["app=db"])
    fleet.create("cuda", fleet.b, labels=["gpu=yes"])
    assert "policy stay forbids" in fleet.ferry("migrate cuda").stderr
    assert "match disk=ssd" in fleet.ferry("evacuate all --selector disk=ssd").stderr

    slow["hosts"] = f"name={fleet.a.name}"
    rules.write_text(json.dumps({"budgets": [budget], "policies": [pinned, slow]}))
    fleet.heal(fleet.fault("crash", "c0"))
    fleet.submit({"kind": "evacuate", "hosts": ["all"], "selector": "disk=ssd", "fill": True})
    until(lambda: fleet.moves("&state=aborted"), "a move that the command refuses")
    assert not fleet.feed.find("committed")
    gate.touch()
    until(lambda: log.exists() and "completed" in log.read_text(), "the command after a move")
    until(lambda: fleet.moves("&state=postcopy"), "another move")
    fleet.heal(fleet.fault("crash", "c0"))
    fleet.ends()
    finished = lambda: [move for move in fleet.migrations.all() if move.has("finished")]
    until(lambda: len(finished()) >= 4, "the agents' logs to catch up with the API")
    moves = finished()
    spans = sorted((move.first("committed"), move.first("finished")) for move in moves)
    assert len(spans) == 4 and all(a[1] < b[0] for a, b in zip(spans, spans[1:]))
    assert all(end - start > 0.5 for start, end in spans)  # 8 MiB at 80 Mbit/s
    assert {move.destination for move in moves} == {fleet.a.name}


def most_split_at_once(fleet, since=0):
    moves = [move for move in fleet.migrations.all() if move.has("finished")]
    spans = [(move.first("committed"), move.first("finished")) for move in moves]
    starts = [start for start, _ in spans if start > since]
    return max(sum(start <= moment < end for start, end in spans) for moment in starts)


@sandboxed
def test_a_budget_holds_across_cells_and_a_change_of_leader():
    flags = with_rules(budgets=[{"name": "one", "max_moving": 1}])
    fleet = Fleet(guests=0, flags=flags, racks=2, racks_per_cell=1)
    sources = [fleet.hosts[hosts[0]] for hosts in fleet.topology.racks.values()]
    for number in range(6):
        fleet.create(f"db{number}", sources[number % 2])
    hosts = [host.name for host in sources]
    fleet.submit({"kind": "evacuate", "hosts": hosts, "fill": True, "bandwidth_mbit": 60})
    until(lambda: "disruption budget" in fleet.must(f"job show {fleet.job_id}"), "a guest to wait")
    until(lambda: fleet.moves("&state=postcopy"), "a move")
    fleet.heal(fleet.fault("crash", "c0"))
    fleet.ends()
    assert len(fleet.moves("&state=completed")) == 6 and most_split_at_once(fleet) == 1


@sandboxed
def test_a_running_jobs_ceiling_is_raised_and_lowered():
    fleet = Fleet(guests=0)
    for number in range(6):
        fleet.create(f"vm{number}", fleet.a)
    slowly = {"fill": True, "max_in_flight": 1, "bandwidth_mbit": 1}  # over a minute for each
    fleet.submit({"kind": "evacuate", "hosts": [fleet.a.name]} | slowly)
    until(lambda: fleet.moves("&state=postcopy"), "the first move")
    assert len(fleet.moves()) == 1
    fleet.must(f"job change {fleet.job_id} --max-in-flight 3")
    until(lambda: len(fleet.moves("&state=postcopy")) == 3, "three moves at once")
    assert len(fleet.moves()) == 3
    fleet.must(f"job change {fleet.job_id} --max-in-flight 1 --bandwidth-mbit 100")
    lowered = time.time()
    fleet.ends()
    assert most_split_at_once(fleet) == 3 and most_split_at_once(fleet, since=lowered) == 1


@sandboxed
def test_failing_moves_make_a_job_stuck_and_cost_no_host():
    gate = sandbox.ROOT / "gate"
    fleet = Fleet(flags={"before-move-command": f"test -e {gate} && true", "stuck-after-s": 2})
    fleet.submit({"kind": "evacuate", "hosts": [fleet.a.name]})
    assert "time_left_s" not in fleet.await_job(lambda job: job.get("stuck"))
    fleet.needs_attention("A job is stuck")
    fleet.needs_attention("Guests keep failing to move")
    fleet.must(f"job cancel {fleet.job_id}")
    fleet.ends("cancelled")

    fleet.submit(ROLL | {"soak_s": 0})
    assert not fleet.await_job(lambda job: job.get("stuck")).get("failures")
    assert not fleet.patched()
    gate.touch()
    fleet.ends()


@sandboxed
def test_a_host_on_which_guests_die_gets_no_more_though_the_roll_tolerates_it():
    fleet = Fleet(guests=3)
    fleet.submit(ROLL | {"max_failed_hosts": 1, "not_before": time.time() + 3600})
    fleet.b.kill_guest()
    until(lambda: fleet.api.get("/v1/status")["vms"].get("lost") == 3, "their loss")
    job = fleet.await_job(bool)
    assert job["vms"]["lost"] == 3
    assert not job["halted"] and not job.get("failures"), "the roll had touched none of them"
    fleet.must(f"evacuate {fleet.a.name} --urgent")
    assert {move["destination"] for move in fleet.moves()} == {fleet.c.name}
    fleet.must(f"host uncordon {fleet.b.name}")
    until(lambda: fleet.api.get(f"/v1/hosts/{fleet.b.name}")["state"] == "in_service", "its return")


@sandboxed
def test_a_host_that_refuses_guest_after_guest_does_not_stop_an_evacuation():
    fleet = Fleet(guests=0)
    for number in range(4):
        fleet.create(f"vm{number}", fleet.a)
    fleet.create("ballast", fleet.c, mib=64)  # so that the planner prefers the other host
    fault = fleet.fault("crash", fleet.b.name)
    fleet.b.flags["guest-program"] = "/bin/false"
    fleet.heal(fault)
    until(lambda: fleet.api.get(f"/v1/hosts/{fleet.b.name}")["reachable"], "the host's return")
    fleet.submit({"kind": "evacuate", "hosts": [fleet.a.name]})
    fleet.ends()
    assert fleet.moves("&state=aborted") and len(fleet.c.guests()) == 5


class GrowingFleet(Fleet):
    """Starts without its last host, which is not in the hosts file either."""

    def start(self):
        self._listed = credentials.HOSTS_FILE.read_text()
        credentials.HOSTS_FILE.write_text("".join(self._listed.splitlines(keepends=True)[:-1]))
        _, self._newcomer = self.hosts.popitem()
        super().start()

    def grow(self):
        credentials.HOSTS_FILE.write_text(self._listed)
        self.heal(self.fault("crash", "c0"))
        self.hosts[self._newcomer.name] = self._newcomer
        self._newcomer.start()
        until(self._all_hosts_known, "the new host to report")


@sandboxed
def test_a_roll_leaves_alone_a_host_that_turns_up_later():
    fleet = GrowingFleet()
    fleet.submit(ROLL | {"soak_s": 0, "not_before": time.time() + 3600})
    fleet.grow()
    fleet.api.insist("POST", f"{fleet.job_path}/change", {"not_before": 0})
    fleet.ends()
    assert sorted(fleet.patched()) == [fleet.a.name, fleet.b.name]


@sandboxed
def test_there_is_still_one_canary_when_the_first_cell_is_patched_already():
    fleet = Fleet(racks=3, racks_per_cell=1, hosts_per_rack=2, guests=1)
    fleet.submit(ROLL | {"hosts": ["r0"], "soak_s": 0})
    fleet.ends()
    fleet.use_firmware("kills_guests")
    fleet.submit(ROLL | {"soak_s": 60, "max_hosts_down": 6})
    fleet.halts("was lost on it")
    assert len(fleet.patched()) == 2 + 1


@sandboxed
def test_a_canary_that_had_no_guest_to_carry_does_not_pass_for_other_cells():
    fleet = Fleet("kills_guests", racks=2, racks_per_cell=1, guests=0)
    for host in fleet.topology.racks["r1"]:
        fleet.create(f"on-{host}", fleet.hosts[host])
    fleet.submit(ROLL | {"soak_s": 8, "max_hosts_down": 6})
    fleet.halts("was lost on it")
    assert len([host for host in fleet.patched() if host.startswith("r1")]) == 1


@sandboxed
def test_the_command_for_a_guest_that_cannot_move_and_the_patch_command_know_their_job():
    said = sandbox.ROOT / "said"
    pinned = {"name": "pinned", "selector": "name=gpu", "never_move": True}
    flags = with_rules(policies=[pinned | {"if_unmovable": "command"}])
    flags["unmovable-command"] = script(
        "hand-off", f"echo $1 $FERRY_JOB $FERRY_REASON >>{said}; exit 1"
    )
    flags["patch-command"] = script("patch", "echo $FERRY_JOB $FERRY_PATCH_LEVEL; exit 1")
    fleet = Fleet(flags=flags, guests=0)
    fleet.create("gpu", fleet.a)
    job = fleet.submit(ROLL | {"hosts": [fleet.a.name]})
    words = until(lambda: said.exists() and said.read_text(), "the command to run")
    assert words == f"gpu {job} the policy pinned forbids moving it\n"
    until(lambda: "the command for that failed" in fleet.must("events"), "word of its failure")
    fleet.api.insist("DELETE", f"/v1/vms/{fleet.vm('gpu')['uid']}", None)
    assert f"{job} {ROLL['patch_level']}" in fleet.await_stop()["reason"]


@sandboxed
def test_a_policys_mode_overrides_the_jobs():
    policy = {"name": "db", "selector": "app=db", "mode": "hybrid"}
    fleet = Fleet(guests=0, flags=with_rules(policies=[policy]))
    fleet.create("db", fleet.a, labels=["app=db"])
    fleet.create("web", fleet.a)
    fleet.submit({"kind": "evacuate", "hosts": [fleet.a.name], "mode": "postcopy"})
    fleet.ends()
    for name in ("db", "web"):
        fleet.feed.wait("finished", vm=name)
    assert {line["vm"] for line in fleet.feed.find("precopy_started")} == {"db"}


@sandboxed
def test_a_cordon_and_its_reason_outlast_a_reboot():
    fleet = Fleet(guests=0)
    host = lambda: fleet.api.get(f"/v1/hosts/{fleet.b.name}")
    fleet.must(f"host cordon {fleet.b.name} --reason 'bad fans'")
    old_boot = host()["incarnation"]
    fleet.heal(fleet.fault("power_off", fleet.b.name))
    until(lambda: host()["incarnation"] != old_boot and host()["reachable"], "the new boot")
    assert host()["state"] in ("cordoned", "safe_to_reboot") and "bad fans" in host()["reason"]
    until(lambda: fleet.b.ask().get("cordoned"), "the agent to be told")
    until(lambda: host()["state"] == "safe_to_reboot", "the empty host to be closed")
    assert "bad fans" in host()["reason"]

"""`ferry` against real controllers, agents and guests."""

import contextlib
import json
import os
import pty
import re
import signal

from tests.lab.fleet import credentials
from tests.integration.rigs.cli_fleet import (
    answer,
    create,
    in_background,
    migrations_in,
    on_fleet,
)
from tests.integration.rigs.programs import ferry, wait_until


@on_fleet()
def test_a_guests_life(_):
    ferry(
        "vm", "create", "db", "--memory", "32M", "--host", "r0h0", "--workload", "pattern=uniform"
    )
    heading, row = ferry("vms").stdout.splitlines()
    assert row.split()[:3] == ["db", "r0h0", "running"]
    assert heading.index("STATE") == row.index("running")
    assert ferry("complete", "--", "migrate", "").stdout == "db\n"

    assert "1 guest moved" in ferry("migrate", "db", "--to", "r1h1").stdout
    assert answer("vm", "show", "db")["host"] == "r1h1"
    assert "db moved from r0h0 to r1h1" in ferry("migration", "explain", "db").stdout
    assert "verified" in ferry("vm", "verify", "db").stdout
    assert "admin" in ferry("events", "--kind", "audit").stdout
    assert "add --yes" in ferry("vm", "delete", "db", code=2).stderr
    assert answer("vm", "show", "db")["state"] == "running"
    ferry("vm", "delete", "db", "--yes")
    assert answer("vms") == []
    ferry("vm", "delete", "db", code=4)


@on_fleet()
def test_refusals_change_nothing(_):
    create("db", "r0h0")
    read_only = ["--config", credentials.FOLDER / "read-only.toml"]
    ferry("evacuate", "r0", "--dry-run", *read_only)
    for refused in (
        ["evacuate", "r0", *read_only],
        ["evacuate", "nowhere"],
        ["host", "cordon", "../vms"],
        ["job", "watch", "nothing"],
        ["vm", "create", "huge", "--memory", "1024G"],
        ["hosts", "--state", "sleepy"],
    ):
        done = ferry(*refused, code=4)
        assert done.stderr.count("\n") == 1 and not done.stdout
    ferry("hosts", code=4, env=os.environ | {"FERRY_TOKEN": "0" * 32})
    ferry("init", "/run/lab/other")
    assert "not trusted" in ferry("hosts", "--ca-file", "/run/lab/other/ca.pem", code=2).stderr
    ferry("host", "declare-dead", "r0h0", code=2, input="")
    assert answer("jobs") == [] and len(answer("hosts", "--state", "in_service")) == 4


@on_fleet()
def test_a_plan_that_does_not_fit_names_the_guest(_):
    create("db", "r0h0")
    for host in ("r1h0", "r1h1"):
        ferry("host", "cordon", host)
    assert re.search(r"DOES NOT FIT.*\ndb ", ferry("evacuate", "r0", "--dry-run", code=1).stdout)
    ferry("host", "uncordon", "r1h1")
    assert answer("evacuate", "r0", "--dry-run")["moves"][0]["destination"] == "r1h1"


@on_fleet()
def test_a_switch_reboot_as_the_runbook_tells_it(fleet):
    create("db", "r0h0", "128M")
    ferry("host", "safe-to-reboot", "r0h0", code=5)
    evacuation = in_background("evacuate", "r0")
    wait_until(lambda: migrations_in("postcopy"), "the guest is split")
    reboot = fleet.fault("switch_reboot", "r0")
    wait_until(lambda: migrations_in("paused"), "the move pauses")
    assert re.search(r"1 move paused at rack r\d.*db", ferry("status").stdout)
    assert "Do not reboot" in " ".join(ferry("migration", "explain", "db").stdout.split())
    ferry("host", "safe-to-reboot", "r0h0", "--wait", "--timeout", 1, code=5)
    reboot.end()

    _, progress = evacuation.communicate(timeout=60)
    assert evacuation.returncode == 0 and "1 paused" in progress and "\x1b" not in progress
    ferry("host", "safe-to-reboot", "r0h0")
    wait_until(lambda: "Nothing needs attention" in ferry("status").stdout, "all is calm")


@on_fleet(power_probe=False)
def test_a_lost_guest_fails_the_command(fleet):
    create("db", "r0h0", "128M")
    evacuation = in_background("evacuate", "r0h0")
    wait_until(lambda: migrations_in("postcopy"), "the guest is split")
    fleet.hosts["r0h0"].power_off()
    wait_until(lambda: answer("hosts", "--state", "unreachable"), "the host is missed")
    ferry("host", "declare-dead", "r0h0", "--yes")

    assert "1 guest lost" in evacuation.communicate(timeout=60)[1] and evacuation.returncode == 1
    assert re.search(r"Guests are lost: db .*\[critical\]", ferry("status").stdout)
    assert "never arrived" in " ".join(ferry("migration", "explain", "db").stdout.split())
    lost = migrations_in("lost")[0]["id"]
    assert re.search(r"Pages missing: +\d+: \d+-\d+", ferry("migration", "show", lost).stdout)
    ferry("vm", "delete", "db", "--timeout", 30)


@on_fleet()
def test_pausing_and_cancelling_a_job(_):
    for name in ("a", "b", "c"):
        create(name, "r0h0", "128M")
    submit = ["evacuate", "r0h0", "--max-in-flight", 1, "--key", "tonight", "--detach"]
    job = ferry(*submit).stdout.strip()
    assert ferry(*submit).stdout.strip() == job
    assert answer("job", "pause", job)["state"] == "paused"
    assert "WAITING" in ferry("job", "show", job).stdout
    ferry("job", "watch", job, "--timeout", 1, code=5)
    assert answer("job", "resume", job)["state"] == "running"
    ferry("job", "cancel", job)
    assert answer("job", "watch", job, code=1)["state"] == "cancelled"


@on_fleet()
def test_a_roll_waits_for_the_operator(_):
    create("db", "r0h0", "32M")
    roll = in_background("roll", "r0h0", "--soak-s", "1")
    wait_until(lambda: answer("hosts", "--state", "patching"), "the host is empty")
    ferry("host", "patched", "r0h0")
    assert "1/1 hosts" in roll.communicate(timeout=60)[1] and roll.returncode == 0


@on_fleet(controllers=3)
def test_watchers_outlast_every_controller(fleet):
    for name in ("a", "b"):
        create(name, "r0h0", "128M")
    events = in_background("events", "--follow", "--last", "1000", "-o", "json")
    evacuation = in_background("evacuate", "r0h0", "--max-in-flight", "1")
    wait_until(lambda: migrations_in("postcopy"), "a guest is split")
    frozen = fleet.fault("pause", "c0")
    assert answer("status", code=None)["controller"] != "c0"
    frozen.end()
    crashes = [fleet.fault("crash", name) for name in fleet.controllers]
    ferry("status", "--retry-for", 3, code=3)
    for crash in crashes:
        crash.end()

    assert "No controller answers" in evacuation.communicate(timeout=90)[1]
    assert evacuation.returncode == 0
    assert len(answer("jobs")) == 1
    signal.alarm(60)
    for line in ferry("events", "--last", 1000, "-o", "json").stdout.splitlines():
        assert json.loads(events.stdout.readline())["id"] == json.loads(line)["id"]


@on_fleet()
def test_a_terminal_gets_live_bars(_):
    create("db", "r0h0")
    screen, terminal = pty.openpty()
    move = in_background("migrate", "db", stderr=terminal, env=os.environ | {"TERM": "xterm"})
    os.close(terminal)
    drawn = ""
    with contextlib.suppress(OSError):  # how a terminal says that its program is gone
        while True:
            drawn += os.read(screen, 4096).decode()
    assert move.wait() == 0
    assert re.search(r"\[#+-+\] \d+% .* MiB/s .* left", drawn) and "\x1b[2F" in drawn

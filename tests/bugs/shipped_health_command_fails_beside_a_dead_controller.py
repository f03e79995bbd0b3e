"""With the shipped health command, one dead controller fails every patched host, and so halts every roll.

Promise: P13 and P17, a failing node costs only time; P85, a host fails only for its own faults; runbook.md, "Controllers are dead: another takes over".

Scene: deploy/commands/check-host is the health command, with stand-ins for ssh, systemctl, journalctl and runuser. One controller of three is off. The first
host of a roll is patched and well, and fails its health command all the same.

Cause: check-host ends with `ferry doctor`, which exits with 1 if any one of the agent's controllers does not answer (cli/commands/doctor.cc, check_agent_port).

The argument `control` leaves every controller on.
"""

from fleet import *


def check():
    (tools := sandbox.ROOT / "tools").mkdir()
    stand_ins = {
        "ssh": 'while [ $# -gt 1 ]; do shift; done; exec sh -c "$1"',
        "systemctl": "",
        "journalctl": "",
        "runuser": f'shift 3; exec {system.program("ferry")} "$@" --agent-config {tools}/$FERRY_HOST.toml',
    }
    for name, text in stand_ins.items():
        (tools / name).write_text(f"#!/bin/sh\n{text}\n")
        (tools / name).chmod(0o755)
    health = f"PATH={tools}:$PATH sh {system.REPOSITORY}/deploy/commands/check-host"
    fleet = Fleet(controllers=3, racks=1, flags={"patch-command": "true", "health-command": health})
    for name, host in fleet.hosts.items():
        controllers = json.dumps(host.flags["controllers"].split(","))
        settings = (
            f'tls-dir = "{credentials.tls_dir("hosts", name)}"\ncontrollers = {controllers}\n'
        )
        (tools / f"{name}.toml").write_text(settings)
    fleet.start()
    until(lambda: fleet.controllers["c0"].store_status() == "whole", "every member to vote", 60)
    if sys.argv[1:] != ["control"]:
        fleet.controllers["c2"].power_off()
        time.sleep(5)
    job = fleet.post("jobs", kind="rolling", hosts=["all"], soak_s=1)["id"]
    over = lambda: (view := fleet.get(f"jobs/{job}"))["state"] != "running" and view
    view = until(over, "the roll to end", 90)
    if view["state"] == "completed":
        return None
    return f"the roll is {view['state']}: {view['reason']}"


main(check)

"""With the shipped `check-host`, a switch that reboots during the check fails a sound host, and halts the roll.

Breaks P13 and P85 (a silence that a host shares with its whole rack and an unpatched host is no cause).

Scene: the rack's switch is away from while the check waits for the host's boot to end, until its doctor has run. The real `ferry doctor` runs in the host's network.
ssh, systemctl, journalctl and runuser are stand-ins. As the real ssh does with these options, ours outlasts a cut of under 30 s, and then brings the exit code.

Cause: check-host tries again only after ssh's 255, and `ferry doctor` exits with 1 if the host reaches no controller.
"""

import json

from fleet import Fleet, credentials, main, until

from tests.lab import sandbox, system


def check():
    (tools := sandbox.ROOT / "tools").mkdir()
    wait = f"touch {tools}/waiting; until test -e {tools}/cut; do sleep 0.1; done"
    doctor = f'{system.program("ferry")} "$@" --agent-config {tools}/$FERRY_HOST.toml'
    stand_ins = {
        "ssh": 'for last; do :; done; sh -c "$last"; code=$?\n'
        f"touch {tools}/ran; until test -e {tools}/healed; do sleep 0.1; done; exit $code",
        "systemctl": wait,
        "journalctl": "",
        "runuser": f"shift 3; exec nsenter --net=$(cat {tools}/$FERRY_HOST.net) {doctor}",
    }
    for name, text in stand_ins.items():
        (tools / name).write_text(f"#!/bin/sh\n{text}\n")
        (tools / name).chmod(0o755)
    health = f"PATH={tools}:$PATH sh {system.REPOSITORY}/deploy/commands/check-host"
    fleet = Fleet(racks=1, flags={"patch-command": "true", "health-command": health})
    for name, host in fleet.hosts.items():
        controllers = json.dumps(host.flags["controllers"].split(","))
        keys = credentials.tls_dir("hosts", name)
        (tools / f"{name}.toml").write_text(f'tls-dir = "{keys}"\ncontrollers = {controllers}\n')
        (tools / f"{name}.net").write_text(str(system.namespace_path(name)))
    fleet.start()
    job = fleet.post("jobs", kind="rolling", hosts=["all"], soak_s=1)["id"]
    until((tools / "waiting").exists, "the first check", 120)
    fault = fleet.fault("switch_reboot", "r0")
    (tools / "cut").touch()
    until((tools / "ran").exists, "the doctor", 120)
    fault.end()
    (tools / "healed").touch()
    over = lambda: (view := fleet.get(f"jobs/{job}"))["state"] != "running" and view
    view = until(over, "the roll to end", 240)
    if view["state"] != "completed":
        return " ".join(f"the roll is {view['state']}: {view['reason']}".split())


main(check)

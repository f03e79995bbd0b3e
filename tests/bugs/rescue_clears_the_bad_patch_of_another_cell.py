"""A host with a bad patch is an ordinary destination after an urgent evacuation, while its roll, which names no level, is halted by another cell.

Breaks P85. With `control` it is not evacuated. With `cancel` the roll is cancelled, and with `one_cell` the fleet has one cell.

"""

from fleet import *


def check():
    root = sandbox.ROOT
    wait = f"touch {root}/asked.$1; until [ -e {root}/done.$1 ]; do sleep 0.1; done"
    flags = {
        "patch-command": shell_script("patch", wait),
        "health-command": shell_script("health", f"mkdir {root}/first"),
    }
    fleet = Fleet(hosts_per_rack=3, racks_per_cell=1 + ("one_cell" in sys.argv), flags=flags)
    fleet.start()
    for host in ("r0h1", "r0h2", "r1h1", "r1h2"):
        fleet.boot(f"on-{host}", host)
    request = {"hosts": ["r0h0", "r1h0"], "soak_s": 0, "max_hosts_down": 1}
    roll = fleet.post("jobs", kind="rolling", **request)["id"]
    patched = []
    asked = lambda: [f.suffix[1:] for f in root.glob("asked.*") if f.suffix[1:] not in patched]
    for _ in range(2):
        patched.append(name := until(asked, "a patch", 60)[0])
        fleet.reboot(name, level="bad")
        (root / f"done.{name}").touch()
        until((root / "first").exists, "the first check", 60)
    until(lambda: fleet.get(f"jobs/{roll}")["state"] == "halted", "the roll to halt", 60)
    first = patched[0]
    if "control" not in sys.argv:
        done = fleet.ferry(f"evacuate {first} --urgent --timeout 30")
        assert done.returncode == 0, done.text
        fleet.post(f"hosts/{first}/uncordon")
    if "cancel" in sys.argv:
        fleet.post(f"jobs/{roll}/cancel")
        until(lambda: fleet.get(f"jobs/{roll}")["state"] == "cancelled", "its end", 30)
    until(lambda: fleet.get(f"hosts/{first}")["state"] == "in_service", "the host", 30)
    time.sleep(5)  # a host that has just rebooted is avoided anyway
    source = first[:2] + "h2"
    assert fleet.ferry(f"evacuate {source} --timeout 30").returncode == 0
    if fleet.get(f"vms/on-{source}")["host"] == first:
        return f"a guest was moved to {first}, which has the patch that halted a roll, though an unpatched host had room"


main(check)

"""An agent that crashes while its host waits for a patch's reboot has the roll open the host, and that reboot kills a guest.

Breaks P11 ("restarting an agent is always safe for guests") and P10. controller.md lets a patch command of a roll with a level only arrange the reboot.

Scene: the command writes the level file, arranges a reboot for later and exits with 0. The roll rightly keeps the host closed. The agent then crashes, and
is started again, as systemd does. With `control` it is left alone. With `asked` it is restarted on purpose, as for an upgrade.
With `during` either comes just before the command exits.

Cause: advance_patching (core/fleet/jobs/jobs.cc) takes the level for the patch's end whenever it shows, even in the boot in which the command ended without it.
"""

from fleet import *


def check():
    done = sandbox.ROOT / "done"
    gate = sandbox.ROOT / "gate"
    wait = f"; until test -e {gate}; do sleep 0.1; done" if "during" in sys.argv else ""
    text = f"echo new >{sandbox.ROOT}/$1/patch-level; touch {done}.$1"
    command = shell_script("patch", text + wait)
    fleet = Fleet(racks=1, flags={"patch-command": command})
    fleet.start()
    fleet.boot("a", "r0h0")
    fleet.boot("b", "r0h1")
    fleet.post("jobs", kind="rolling", hosts=["r0"], patch_level="new", soak_s=600)
    name = until(lambda: next(sandbox.ROOT.glob("done.*"), None), "the patch", 60).suffix[1:]
    time.sleep(4)
    assert fleet.get(f"hosts/{name}")["state"] == "patching"
    if "asked" in sys.argv:
        fleet.hosts[name].restart()
    elif "control" not in sys.argv:
        fleet.hosts[name].crash()()
    gate.touch()
    runs_there = lambda vm: vm["host"] == name and vm["state"] == "running"
    within(10, lambda: any(map(runs_there, fleet.get("vms")["items"])))
    if killed := fleet.reboot(name):  # the one that the command arranged
        return f"after its agent's restart the roll sent guests to {name}, and the patch's reboot killed {killed}"


main(check)

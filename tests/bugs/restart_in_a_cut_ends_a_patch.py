"""An agent that is restarted while its host is cut off, after its patch command has ended, still has the roll open the host before the patch's reboot.

Breaks P10 and P11. With `control` the cut heals before the restart.
Cause: advance_patching (core/fleet/jobs/jobs.cc) marks the boot only if a report from after the command's end shows the old level.
"""

from fleet import *


def check():
    root = sandbox.ROOT
    wait = f"touch {root}/asked.$1; until [ -e {root}/go ]; do sleep 0.1; done"
    command = shell_script("patch", f"{wait}; echo new >{root}/$1/patch-level")
    fleet = Fleet(racks=1, flags={"patch-command": command})
    fleet.start()
    fleet.boot("a", "r0h0")
    fleet.boot("b", "r0h1")
    fleet.post("jobs", kind="rolling", hosts=["r0"], patch_level="new", soak_s=600)
    name = until(lambda: next(root.glob("asked.*"), None), "the patch", 60).suffix[1:]
    cut = fleet.fault("cut", (name, "c0"))
    (root / "go").touch()
    time.sleep(1)
    if "control" in sys.argv:
        cut.end()
        time.sleep(3)
    fleet.hosts[name].restart()
    if "control" not in sys.argv:
        cut.end()
    runs_there = lambda vm: vm["host"] == name and vm["state"] == "running"
    within(10, lambda: any(map(runs_there, fleet.get("vms")["items"])))
    if killed := fleet.reboot(name):  # the one that the command arranged
        return f"after its agent's restart the roll sent guests to {name}, and the patch's reboot killed {killed}"


main(check)

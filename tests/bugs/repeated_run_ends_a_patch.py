"""A new leader repeats a patch command on a host that has rebooted into the level. It opens the host, and the reboot that this run arranged kills a guest.

Breaks P10. With `control` the controller is not restarted, so there is one run.

Cause: advance_patching (core/fleet/jobs/jobs.cc) distrusts a level that shows before a run only if the host has failed.
"""

from fleet import *


def check():
    root = sandbox.ROOT
    command = shell_script("patch", f"touch {root}/arranged.$1")
    fleet = Fleet(racks=1, flags={"patch-command": command})
    fleet.start()
    fleet.boot("a", "r0h0")
    fleet.boot("b", "r0h1")
    fleet.post("jobs", kind="rolling", hosts=["r0"], patch_level="new", soak_s=600)
    arranged = until(lambda: next(root.glob("arranged.*"), None), "the patch", 60)
    name = arranged.suffix[1:]
    time.sleep(2)
    come_back = (lambda: None) if "control" in sys.argv else fleet.controllers["c0"].crash()
    arranged.unlink()
    assert not fleet.reboot(name, level="new")
    come_back()
    runs_there = lambda vm: vm["host"] == name and vm["state"] == "running"
    within(30, lambda: any(map(runs_there, fleet.get("vms")["items"])))
    if arranged.exists() and (killed := fleet.reboot(name)):
        return f"after a repeated run the roll sent guests to {name}, and the patch's reboot killed {killed}"


main(check)

"""A retried host that already shows the level is opened as its command exits, and the reboot that this arranged kills a guest.

Breaks P10. controller.md lets a patch command of a roll with a level only arrange the reboot.

Scene: the first run reboots the host into the level, and fails. The operator retries it. The second run arranges a reboot for later and exits with 0.

Cause: advance_patching (core/fleet/jobs/jobs.cc) takes a level that showed before the run for a sign that the run's work is done.
"""

from fleet import *


def check():
    began, gate = sandbox.ROOT / "began", sandbox.ROOT / "gate"
    rebooted = sandbox.ROOT / "rebooted"
    text = f"test ! -e {rebooted} || {SAY_NO_REBOOT}; "
    text += f"test -e {gate} && exit 0; touch {began}.$1; until test -e {gate}; do sleep 0.1; done; exit 1"
    fleet = Fleet(racks=1, flags={"patch-command": shell_script("patch", text)})
    fleet.start()
    fleet.boot("a", "r0h0")
    fleet.boot("b", "r0h1")
    fleet.post("jobs", kind="rolling", hosts=["r0"], patch_level="new", soak_s=600)
    name = until(lambda: next(sandbox.ROOT.glob("began.*"), None), "the patch", 60).suffix[1:]
    host = lambda: fleet.get(f"hosts/{name}")
    job = lambda: fleet.get("jobs")["items"][0]
    fleet.hosts[name].patch_level_file.write_text("new\n")
    fleet.reboot(name)
    until(lambda: host()["reachable"] and host()["patch_level"] == "new", "the new level", 60)
    gate.touch()
    until(lambda: job().get("halted"), "the halt", 60)
    for line in (f"host retry {name}", f"job resume {job()['id']}"):
        done = fleet.ferry(line)
        assert done.returncode == 0, done.text
    runs_there = lambda vm: vm["host"] == name and vm["state"] == "running"
    has_guests = lambda: any(map(runs_there, fleet.get("vms")["items"]))
    is_explained = lambda: "may have arranged a reboot" in str(job())
    until(lambda: has_guests() or is_explained(), "the second run's end", 60)
    within(3, has_guests)
    rebooted.touch()
    if killed := fleet.reboot(name):  # the one that the command arranged
        return (
            f"after a retry the roll sent guests to {name}, and the patch's reboot killed {killed}"
        )
    until(has_guests, "the host's return to service", 60)


main(check)

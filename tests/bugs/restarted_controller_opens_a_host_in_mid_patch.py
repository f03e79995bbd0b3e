"""For half a second after its start, a controller knows of no patch command, so it opens a host whose patch is still running.

A roll is cancelled in mid-patch, and the operator's script repeats its uncordon while that gets 409, "the patch command may still
be running". The controller is restarted, as by an upgrade. The uncordon then gets 200, the host takes a guest, and the patch's reboot
kills it. With `patched`, the roll goes on and the request is "patched". With `control`, the script rests for 2 s after the restart.

Breaks P67 and P66, and controller.md, "The patch command".
Cause: PatchLocks::is_held (programs/controller/services/patch_locks.cc) answers from a copy that is first read 0.5 s after the start.
"""

from promise_scenes import *


def check():
    running, done = sandbox.ROOT / "running", sandbox.ROOT / "done"
    patch = shell_script("patch", f"touch {running}; until [ -e {done} ]; do sleep 0.1; done")
    fleet = Fleet(racks=1, flags={"patch-command": patch})
    fleet.start()
    job = fleet.post("jobs", kind="rolling", hosts=["r0h0"], soak_s=0, canary_hosts=0)["id"]
    until(running.exists, "the patch command", 60)
    verb = "patched" if "patched" in sys.argv else "uncordon"
    if verb == "uncordon":
        fleet.post(f"jobs/{job}/cancel")
        until(lambda: fleet.get(f"jobs/{job}")["state"] == "cancelled", "the roll's end")
    ask = lambda: fleet.call("POST", f"/v1/hosts/r0h0/{verb}")[0]
    assert ask() == 409
    for restarts in range(1, 4):
        fleet.controllers["c0"].restart()
        time.sleep(2 * CONTROL)
        status = until(lambda: ask(), "an answer", 60, 0.01)
        if status != 409:
            break
    else:
        return None
    assert status == 200, status
    until(lambda: fleet.get("hosts/r0h0")["state"] == "in_service", "the host to open", 30)
    time.sleep(1)
    fleet.boot("db", "r0h0")
    killed = fleet.reboot("r0h0", level="new")  # by the patch
    within(20, lambda: fleet.get("vms/db")["state"] == "lost")
    return (
        f"after restart {restarts}, {verb} got 200 while the patch command ran, and the patch's reboot"
        f" killed {killed}: db is {fleet.get('vms/db')['state']}"
    )


main(check)

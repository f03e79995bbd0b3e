"""A controller whose settings lack the patch command gives guests to a host whose patch command is still running, and the next reboot kills them.

Promise: P66, a host gets no guest from the start of its patch command until that has exited with 0; P10; P89, the list of concerns has all that needs attention.

Scene: c0's machine is replaced as the runbook says ("set up another at the same address: deployment.md, step 2"). That step copies the example
settings, in which `patch-command` is commented out. Nothing needs attention. A roll starts under c1, whose patch command reboots the host twice. c1 is
restarted, as by an upgrade, and c0 leads. It takes the first reboot for the end of the patch, though the store says that c1's run goes on.

Cause: advance_patching (core/fleet/jobs/jobs.cc) goes by the present leader's own settings, `!has_command && rebooted_for_patch`. Neither the host's record
nor the run's lock in the store is asked, and the controllers compare only three of their files (controller/main.cc), and none of their settings.

The argument `control` gives c0 the same settings.
"""

from fleet import *


def check():
    running, done = sandbox.ROOT / "running", sandbox.ROOT / "done"
    patch = shell_script("patch", f"touch {running}; until [ -e {done} ]; do sleep 0.1; done")
    fleet = Fleet(controllers=3, racks=1, flags={"patch-command": patch})
    fleet.start()
    c0, c1, c2 = fleet.controllers.values()
    fleet.boot("db", "r0h1")

    power_on = c0.power_off("empty")
    until(lambda: fleet.leader() in ("c1", "c2"), "another leader", 60)
    if sys.argv[1:] != ["control"]:
        c0.flags["patch-command"] = None
    power_on()
    until(lambda: c0.store_status() == "whole", "the new machine to join", 60)
    if not within(20, lambda: "Nothing needs attention" in fleet.concerns()):
        return None  # the operator is told

    job = fleet.post("jobs", kind="rolling", hosts=["r0h0", "r0h1"], soak_s=1, max_hosts_down=1)
    until(running.exists, "the patch command", 60)
    host = next(name for name in fleet.hosts if fleet.get(f"hosts/{name}")["state"] == "patching")
    while (leader := until(fleet.leader, "a leader", 60)) != "c0":
        start = fleet.controllers[leader].crash()
        until(lambda: fleet.leader() not in (None, leader), "another leader", 60)
        start()
    time.sleep(3)

    fleet.reboot(host, level="new")  # the first of the patch's two reboots
    if not within(25, lambda: fleet.processes_on(host)):
        return None
    time.sleep(2)
    killed = fleet.reboot(host)
    within(20, lambda: fleet.get("vms/db")["state"] == "lost")
    return (
        f"{host} was given a guest while its patch command ran, and the patch's second reboot"
        f" killed {killed}: db is {fleet.get('vms/db')['state']}"
    )


main(check)

"""Two guests hang together on a patched host, and wake again. The roll is held meanwhile, and then goes on by itself.

Breaks P69, a roll halts at guests that stop working on patched hosts. Cause: hangs that overlap count as one, and a host's first is forgiven.
"""

import signal

from admitted_rig import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2, flags={"patch-command": "true"})
    fleet.start()
    for name in ("db", "web"):
        fleet.boot(name, "r0h1", 8)
    path = "jobs/" + fleet.post("jobs", kind="rolling", hosts=["all"], soak_s=25)["id"]
    where = lambda: [(vm["host"], vm["state"]) for vm in fleet.get("vms")["items"]]
    until(lambda: where() == [("r0h0", "running")] * 2, "the canary's guests", 90)
    guests = [pid for _, _, pid in fleet.hosts["r0h0"].guests()]
    for guest in guests:
        os.kill(guest, signal.SIGSTOP)
    until(lambda: where() == [("r0h0", "unresponsive")] * 2, "both hangs to be seen", 60)
    for guest in guests:
        os.kill(guest, signal.SIGCONT)
    has_gone_on = lambda: fleet.get("hosts/r0h1").get("patched")
    until(lambda: fleet.get(path)["state"] == "halted" or has_gone_on(), "a halt or a patch", 120)
    if has_gone_on():
        return "two guests hung on the canary, and the roll has patched the next host"


main(check)

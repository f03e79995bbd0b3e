"""A host that has just lost power for its patch is still called safe to reboot. A second reboot on that answer kills a guest.

Promise: P43, rebooting a host that is called safe kills nothing; runbook.md, "The one rule".

Scene: a roll waits for its host to be patched by hand. The host goes down without a word, and an operator asks whether it is safe. It comes back, the roll opens it
and it takes a guest, and only then does the asker reboot it. With `cli`, the asker uses `ferry host safe-to-reboot`, and with `list`, the list of hosts.

Cause: the leader answered from the host's last report, for as long as the silence was under its limit of 3 s.
"""

from fleet import *


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    machine, host = fleet.hosts["r0h0"], lambda: fleet.get("hosts/r0h0")
    fleet.post("jobs", kind="rolling", hosts=["r0h0"], soak_s=0)
    until(lambda: host()["state"] == "patching" and host()["safe_to_reboot"], "its turn", 30)
    power_on = machine.power_off()
    if "cli" in sys.argv:
        is_safe = fleet.ferry("host safe-to-reboot r0h0").returncode == 0
    elif "list" in sys.argv:
        is_safe = any(one["safe_to_reboot"] for one in fleet.get("hosts")["items"])
    else:
        is_safe = host()["safe_to_reboot"]
    power_on()
    until(lambda: host()["state"] == "in_service", "the host to open", 60)
    if is_safe:
        fleet.boot("web", "r0h0")
        return f"r0h0 was called safe while it was off, and a reboot on that answer killed {fleet.reboot('r0h0')}"


main(check)

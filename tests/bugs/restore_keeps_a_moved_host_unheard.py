"""After a backup, a guest moves to another host, that host is given to another cell as controller.md says, and the guest is lost in a move inside that cell, so the host keeps its image. The backup is restored.

The host is then never heard again, and its other guests, which run, stay `unknown`. With `control` that move completes.
Breaks P13 and P30.
Cause: CellLeader::guest_shared_with_another_cell takes any image that is not RUNNING for a shared one, if the old cell has a record of that guest, though that is only the backup's.
"""

import signal

from admitted_rig import CONTROL, HeldFleet, all_hosts_heard, back_up, restore, say, state_of
from fleet import credentials, main, until, within


def check():
    fleet = HeldFleet(["half"], racks_per_cell=1)
    fleet.release()
    fleet.start()
    fleet.boot("db", "r0h0", pattern="idle")
    fleet.boot("web", "r0h1")
    back_up(fleet)
    job = fleet.post("jobs", kind="migrate", vm="db", destination="r0h1")["id"]
    until(lambda: fleet.get("jobs/" + job)["state"] == "completed", "the move", 60)
    hosts = credentials.HOSTS_FILE
    hosts.write_text(hosts.read_text().replace("r0h1 r0 cell0", "r0h1 r0 cell1"))
    fleet.controllers["c0"].process.send_signal(signal.SIGHUP)
    fleet.hosts["r0h1"].flags["cell"] = "cell1"
    fleet.hosts["r0h1"].restart()
    shown = lambda: fleet.call("GET", "/v1/hosts/r0h1")[1]
    until(lambda: (h := shown()).get("reachable") and h["cell"] == "cell1", "the new cell", 60)
    until(lambda: state_of(fleet, "db") == "running", "db in its new cell", 60)
    fleet.held.clear()
    fleet._holding = True
    job = fleet.move("db", "r1h0")
    if not CONTROL:
        power_on = fleet.hosts["r1h0"].power_off()
        until(lambda: state_of(fleet, "db") == "lost", "the loss", 60)
        power_on()
    fleet.release()
    until(lambda: fleet.get("jobs/" + job)["state"] in ("completed", "failed"), "its end", 60)
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    start = fleet.controllers["c0"].crash()
    restore(fleet)
    start()
    until(lambda: fleet.get("hosts/r1h1")["reachable"], "a leader", 60)
    heard = within(30, lambda: all_hosts_heard(fleet) and state_of(fleet, "web") == "running")
    say(fleet.ferry("vms").text, fleet.ferry("status").text)
    if not heard:
        return f"30 s after the restore r0h1 is not heard, and web, which runs there, is {state_of(fleet, 'web')}"


main(check)

"""A guest is lost with its host, which is then taken out of the hosts file, as controller.md allows. A backup from before the guest is restored.

Three hosts keep that loss, but the guest gets 404. Breaks P6 and P30, and limits.md on the keepers. With `control` the dead host stays in the file.
Cause: Observer::recall_loss introduces a guest only if its host is listed.
"""

from admitted_rig import CONTROL, back_up, restore, state_of
from fleet import Fleet, credentials, main, until, within


def check():
    fleet = Fleet(racks=1, hosts_per_rack=4)
    fleet.start()
    back_up(fleet)
    fleet.boot("db", "r0h3")
    uid = fleet.get("vms/db")["uid"]
    fleet.hosts["r0h3"].power_off()
    until(lambda: state_of(fleet, "db") == "lost", "the loss", 60)
    keeps_it = lambda name: uid.encode() in (fleet.hosts[name].data_dir / "past").read_bytes()
    until(lambda: all(map(keeps_it, ("r0h0", "r0h1", "r0h2"))), "the keepers' notes", 30)
    lines = credentials.HOSTS_FILE.read_text().splitlines(True)
    credentials.HOSTS_FILE.write_text("".join(one for one in lines if CONTROL or "r0h3" not in one))
    start = fleet.controllers["c0"].crash()
    restore(fleet)
    start()
    until(lambda: fleet.get("hosts/r0h1")["reachable"], "a leader", 60)
    if not within(20, lambda: state_of(fleet, "db") == "lost"):
        return f"db was lost, and 20 s after the restore the answer is {state_of(fleet, 'db')}"


main(check)

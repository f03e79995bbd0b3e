"""A guest dies with its host's power, and is shown as `lost`. A backup from before that is then restored.

Every host is heard, and every host's disk is intact. A guest that was created after the backup gets 404, with
no concern. With `older`, the guest is in the backup, and is `presumed_lost` for good.
With `killed` only its process is killed, which its host remembers, and it gets 404 all the same.
With `leaving` its move had begun, so its host can't tell by itself that it died there.
With `untold` too, that host returns only after the restore.
With `control` nothing is restored. Promises: P6, P30 and P116.
"""

import sys
import time

from admitted_rig import HeldFleet
from fleet import Fleet, main, until, within

from tests.lab import sandbox


def check():
    fleet = (
        HeldFleet(["prepare"], power_probe="untold" in sys.argv)
        if "leaving" in sys.argv
        else Fleet()
    )
    fleet.start()
    member, backup = fleet.controllers["c0"], str(sandbox.ROOT / "backup.db")
    state = lambda: (answer := fleet.call("GET", "/v1/vms/db"))[1].get("state") or answer[0]
    if "older" in sys.argv:
        fleet.boot("db", "r0h0")
    assert member.ask_store("backup", backup).returncode == 0
    if "older" not in sys.argv:
        fleet.boot("db", "r0h0")
    time.sleep(2)
    if "leaving" in sys.argv:
        fleet.move("db", "r0h1")
    power_on = fleet.hosts["r0h0"].power_off() if "untold" in sys.argv else None
    if not power_on:
        assert fleet.hosts["r0h0"].kill_guest() if "killed" in sys.argv else fleet.reboot("r0h0")
    until(lambda: state() == "lost", "the loss", 60)
    if "leaving" in sys.argv and not power_on:
        within(10, lambda: (fleet.hosts["r0h0"].ask() or {}).get("deaths"))
    member.stop_store()
    assert "control" in sys.argv or member.ask_store("recover", "--from", backup).returncode == 0
    member.boot()
    fleet.controllers["c0"].restart()
    if power_on:
        power_on()
    until(lambda: all(host["reachable"] for host in fleet.get("hosts")["items"]), "every host", 60)
    if not within(20, lambda: state() == "lost"):
        concerns = [concern["title"] for concern in fleet.get("status").get("concerns", [])]
        return f"db was lost, and 20 s after every host was heard the answer is {state()}, with the concerns {concerns}"


main(check)

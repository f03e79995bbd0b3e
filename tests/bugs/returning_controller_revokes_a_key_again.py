"""A revocation is undone while one controller is down. That one starts with its old file, and dies again.

The leader drops the host, and goes on refusing it though no living controller's file has the key and no concern says that files differ:
Withdrawals keeps a dead controller's list until a reload. Breaks P100, P14 and P17. With `control` the controller has the new file.
"""

import shutil

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, must_ferry, reload

from tests.lab.fleet import credentials


def check():
    fleet = Fleet(racks=1, controllers=3)
    fleet.start()
    away = fleet.controllers["c2"]
    is_heard = lambda: fleet.get("hosts/r0h0")["reachable"]
    living = lambda: len(fleet.get("status")["controllers"])
    must_ferry(fleet, f"keys revoke {credentials.FOLDER} r0h0")
    reload(fleet)
    until(lambda: not is_heard(), "the key to be refused", 30)
    start = away.crash()
    if not CONTROL:
        away.flags["revoked-keys"] = shutil.copy2(credentials.REVOKED_KEYS, away.folder / "old")
    must_ferry(fleet, f"keys revoke {credentials.FOLDER} r0h0 --undo")
    reload(fleet)
    until(lambda: is_heard() and living() == 2, "the key to be taken again", 30)
    start()
    until(lambda: living() == 3, "its return", 30)
    within(6, lambda: not is_heard())
    away.crash()
    until(lambda: living() == 2, "its death", 30)
    if not within(30, is_heard):
        concerns = [one["kind"] for one in fleet.get("status").get("concerns", [])]
        return f"no living controller's file has r0h0's key, but it has been refused for 30 s; concerns: {concerns}"


main(check)

"""A host's key is revoked at one controller, and all refuse it. That controller dies, and the others restart, as in an upgrade.

They hear the revoked host again, though the dead controller's heartbeat in the store still lists the key: Withdrawals::exchange
reads only the living. The concern that their files differ has gone too. Breaks P78 ("for good"). With `control` none restarts.
"""

import shutil
import signal

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, must_ferry

from tests.lab.fleet import credentials


def check():
    fleet = Fleet(racks=1, controllers=3)
    *others, told = fleet.controllers.values()
    for one in others:
        one.flags["revoked-keys"] = shutil.copy(credentials.REVOKED_KEYS, one.folder / "revoked")
    fleet.start()
    is_heard = lambda host: fleet.get(f"hosts/{host}")["reachable"]
    until(lambda: fleet.leader() != told.name, "another to lead", 30)
    must_ferry(fleet, f"keys revoke {credentials.FOLDER} r0h0")
    told.process.send_signal(signal.SIGHUP)
    until(lambda: not is_heard("r0h0"), "the key to be refused", 30)
    told.crash()
    for one in [] if CONTROL else others:
        one.restart()
    until(lambda: is_heard("r0h1"), "a leader", 40)
    if within(15, lambda: is_heard("r0h0")):
        fleet.boot("db", "r0h0")
        return "the revoked r0h0 is heard again, and was given a guest"


main(check)

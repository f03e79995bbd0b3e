"""A wrong list is installed, which refuses a token or a host's key. One controller dies, and the others' old files are moved back.

Those keep their old dates, so the dead controller's list stays in force. Breaks P14 and P100.
With `alone` only the dead one had the list. It is then right to obey it, but nothing said so.
"""

import shutil
import signal
import sys

from fleet import main, until, within
from withdrawal_scenes import FleetWithOwnLists


def check():
    fleet = FleetWithOwnLists()
    leader, dead = fleet.leader_and_another()
    living = [one for one in fleet.controllers.values() if one is not dead]
    for one in living:
        shutil.copy2(fleet.list_of(one), one.folder / "old")
    fleet.install(fleet.without_it, dead, *([] if "alone" in sys.argv else [leader]))
    until(lambda: not fleet.lets_it_in(leader) and fleet.differs(), "the refusal", 30)
    dead.crash()
    until(lambda: len(fleet.get("status")["controllers"]) == 2, "its death", 30)
    if "alone" in sys.argv and not within(20, lambda: "is down" in fleet.differs()):
        return f"no concern says that {dead.name}'s list is in force"
    for one in living:
        (one.folder / "old").rename(fleet.list_of(one))
        one.process.send_signal(signal.SIGHUP)
    if not within(30, lambda: fleet.lets_it_in(leader) and not fleet.differs()):
        return f"30 s after the rollback, the dead {dead.name}'s list is still in force"


main(check)

"""One list once had a date in the future. Every list has been rightly installed since. A withdrawal on one controller now ends with that controller.

Breaks P75 (with `key`, P78). With `control` no file had such a date.
"""

import os
import signal
import sys
import time

from fleet import main, until, within
from withdrawal_scenes import FleetWithOwnLists


def check():
    fleet = FleetWithOwnLists()
    leader, other = fleet.leader_and_another()
    if "control" not in sys.argv:
        os.utime(
            fleet.list_of(other), (time.time() + 3600,) * 2
        )  # as from `rsync -a`, with a clock that is ahead
        other.process.send_signal(signal.SIGHUP)
    time.sleep(2)
    fleet.install(fleet.with_it)
    time.sleep(2)
    fleet.install(fleet.without_it, other)
    until(lambda: not fleet.lets_it_in(leader) and fleet.differs(), "the refusal", 30)
    other.crash()
    until(lambda: len(fleet.get("status")["controllers"]) == 2, "its death", 30)
    if within(10, lambda: fleet.lets_it_in(leader)):
        return f"{leader.name} lets in again what the dead {other.name} withdrew last; concern: {fleet.differs() or 'none'}"


main(check)

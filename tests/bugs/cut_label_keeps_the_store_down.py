"""One member's `current/store`, cut short within its number, passes for another store's, and keeps two sound members down.

Breaks P139 (damage at worst makes a disk count as empty or old) and Q24. With `control` it is cut after the number.
Cause: disk.cc's label_in takes any bare number for the label of an older release.
"""

import os
import sys

from fleet import main, within
from store_scenes import states, working_store


def check():
    store = working_store()
    store.kill()
    os.truncate(store.disk("s0") / "current/store", 16 if "control" in sys.argv else 4)
    store.start()
    if not within(35, lambda: store.status().returncode == 0):
        return "35 s after all three started: " + states(store).split(";")[0]
    store.check_whole()


main(check)

"""`ferry-store backup LINK` says "Saved", but replaces the link, so the file on the other disk stays old.

Breaks Q29 and P110 in spirit: the runbook's backup.db is in the member's own data folder, and so is lost with it. With `control` the
file is named directly.
Cause: back_up_store renames its copy over the path as given.
"""

import sys

from fleet import main
from store_scenes import working_store

from tests.integration.rigs.programs import ferry_store
from tests.lab import sandbox


def check():
    store, elsewhere = working_store(1), sandbox.ROOT / "on-nfs.db"
    ferry_store("backup", elsewhere, *store.flags("s0"))
    old = elsewhere.read_bytes()
    (link := store.disk("s0") / "backup.db").symlink_to(elsewhere)
    store.write("s0")
    named = elsewhere if "control" in sys.argv else link
    done = ferry_store("backup", named, *store.flags("s0"), code=None)
    if done.returncode == 0 and elsewhere.read_bytes() == old:
        return "backup exited with 0, and the file that its path led to is unchanged"


main(check)

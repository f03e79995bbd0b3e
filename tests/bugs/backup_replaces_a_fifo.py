"""`ferry-store backup` replaces a FIFO, or a device, with a file. Given a folder, it fails and leaves a copy of the store beside it.

Cause: the copy was renamed onto whatever had that name.
"""

import os

from fleet import main
from store_scenes import working_store

from tests.integration.rigs.programs import ferry_store
from tests.lab import sandbox


def check():
    store = working_store(1)
    (place := sandbox.ROOT / "backups").mkdir()
    os.mkfifo(fifo := place / "fifo")
    (folder := place / "folder").mkdir()
    said = [ferry_store("backup", to, *store.flags("s0"), code=None) for to in (fifo, folder)]
    if not fifo.is_fifo() or sorted(place.iterdir()) != [fifo, folder]:
        return f"the FIFO is a FIFO: {fifo.is_fifo()}; beside it are {os.listdir(place)}"
    assert all(one.returncode == 2 and "not a regular file" in one.stderr for one in said), said


main(check)

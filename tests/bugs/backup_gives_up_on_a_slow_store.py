"""`ferry-store backup` says that the store has no majority, and saves nothing, if the members miss one question.

Cause: it asked each member once, and waited for 1 s.
"""

from store_scenes import *
from tests.integration.rigs.programs import BIN


def check():
    store, file = working_store(1), sandbox.ROOT / "backup.db"
    store.signal("s0", signal.SIGSTOP)
    command = [BIN / "ferry-store", "backup", file, *store.flags("s0")]
    backup = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    within(3, lambda: backup.poll() is not None)
    store.signal("s0", signal.SIGCONT)
    said = backup.communicate()[1].strip()
    if backup.returncode != 0:
        return f"the store was frozen for 3 s, and the backup failed: {said}"


main(check)

"""`ferry-store status` exits with 0, and says nothing, beside a member whose records differ, if etcdctl fails.

Breaks Q28 and P128 (a difference between members is shown). store.md sends the operator to `etcdctl get` for just this case. With
ETCDCTL_CACERT exported for that, etcdctl refuses its own --cacert. With `control` nothing is exported.
With `broken`, etcdctl fails to hash for another reason, and `backup` must save nothing either.
Cause: comparison.cc's summarize drops the failure of a hash, and main.cc takes "none is known to differ" for "all agree".
"""

import os
import re
import shutil
import sys

from fleet import main, until
from store_scenes import working_store

from tests.integration.rigs.programs import ferry_store
from tests.integration.rigs.store_cluster import encoded
from tests.lab import sandbox


def check():
    store = working_store()
    store.insist("s0", "kv/put", {"key": encoded("unsealed"), "value": encoded("level-one")})

    def shows_the_flip():
        with store.database_in_memory("s1").open("r+b") as file:
            for found in re.finditer(b"level-one", file.read()):
                os.pwrite(file.fileno(), b"m", found.start())
        return "records differ" in store.status().stdout

    until(shows_the_flip, "status to show the difference", 40)
    exported = {} if "control" in sys.argv else {"ETCDCTL_CACERT": str(store.folder / "ca.pem")}
    if "broken" in sys.argv:
        (etcdctl := sandbox.ROOT / "etcdctl").write_text(
            f'#!/bin/sh\ntest "$2" != hashkv && exec {shutil.which("etcdctl")} "$@"\n'
        )
        etcdctl.chmod(0o755)
        exported = {"PATH": f"{sandbox.ROOT}:{os.environ['PATH']}"}
        backup = sandbox.ROOT / "backup"
        ferry_store("backup", backup, *store.flags("s0"), code=None, env=os.environ | exported)
        if backup.exists():
            return "s1's records differ, and a backup was saved"
    done = ferry_store("status", *store.flags("s0"), code=None, env=os.environ | exported)
    until(lambda: "records differ" in store.status().stdout, "the difference to last")
    if done.returncode == 0:
        return f"s1's records differ, and status exited with 0; its warnings: {done.stderr!r}"


main(check)

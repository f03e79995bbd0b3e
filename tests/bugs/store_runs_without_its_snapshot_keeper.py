"""Where seccomp filters are forbidden, a member only logs that, and votes. A power cut after a snapshot then damages its disk.

Breaks P139. With `allowed` its operator has accepted that, and it must work.
"""

import os
import sys

from fleet import main, until

from tests.integration.rigs.programs import BIN
from tests.integration.rigs.store_cluster import StoreCluster
from tests.lab import sandbox, system


def check():
    system.run("ip", "link", "set", "lo", "up")
    store = StoreCluster(sandbox.ROOT / "store", 1)
    (wrapper := sandbox.ROOT / "ferry-store").write_text(
        "#!/bin/sh\nexec strace -qqf -o /dev/null --trace=seccomp --inject=seccomp:error=EPERM"
        f' {BIN}/ferry-store "$@"\n'
    )
    wrapper.chmod(0o755)
    store.programs["s0"] = sandbox.ROOT
    if is_allowed := "allowed" in sys.argv:
        os.environ["FERRY_STORE_WITHOUT_KEEPER"] = "true"
    store.start()
    said = store.log("s0").read_text
    until(lambda: '"voting"' in said() or store.processes["s0"].poll() is not None, "its start", 60)
    if is_allowed:
        return store.write("s0")
    if '"voting"' in said() or "FERRY_STORE_WITHOUT_KEEPER" not in said():
        return "the member has no keeper of snapshots, and did not refuse to start"


main(check)

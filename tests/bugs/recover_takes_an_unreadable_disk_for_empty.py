"""`recover` can't read the disk in previous/ for a moment, takes it for empty, and begins an empty store.

Breaks Q31, P110 and P15. strace fails each opening of that disk's log and database with EIO, during `recover` alone.
With `control` they can be read, and `recover` refuses.
Cause: check_disks_given_up (store_member/restart.cc) never looks at a disk's `trouble`.
"""

import subprocess

from admitted_rig import CONTROL, say
from fleet import main, until
from store_scenes import hold_back_a_rejoin, lacking_at, working_store

from tests.lab import sandbox, system


def check():
    store = working_store()
    for name in store.addresses:
        until(lambda: '"event":"voting"' in store.log(name).read_text(), f"{name} to know it votes")
    hold_back_a_rejoin(store, "s0", sandbox.ROOT / "never")
    store.kill()
    for name in ("s1", "s2"):
        store.set_disk(name, "empty")
    system.run("flock", store.disk("s0"), "true")
    member = store.disk("s0") / "previous/etcd/member"
    paths = [f"-P{path}" for path in (*member.glob("wal/*.wal"), member / "snap/db")]
    fault = [] if CONTROL else ["strace", "-fo/dev/null", *paths, "-einject=openat:error=EIO"]
    recover = [system.program("ferry-store"), "recover", "--others-are-gone", *store.flags("s0")]
    done = subprocess.run(fault + recover, capture_output=True, text=True)
    say(done.stdout, done.stderr)
    if done.returncode != 0:
        assert "previous" in done.stderr
        return None
    store.start()
    store.wait_until_whole()
    lost = until(lambda: (keys := lacking_at(store, "s0")) is not None and [keys], "a read")[0]
    if lost:
        return f"recover exited 0, and the store lacks {len(lost)} of 20 confirmed writes that s0 has in previous/"


main(check)

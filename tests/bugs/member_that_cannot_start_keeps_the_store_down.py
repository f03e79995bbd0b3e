"""After a power cut, one member whose tmpfs is full keeps two sound members from forming the store.

Breaks P17 and Q24. All three answer, and every disk is sound. s2 is among the two that are chosen to resume, but can't load its
checkpoint, and s0 waits for ever because "the others are forming a majority". With `control` the full tmpfs is that of s0.
Cause: member.cc counts a failed start only when etcd has exited (note_exit), and not when launch fails.
"""

import sys
import types

from fleet import main, until, within
from store_scenes import lacking_at, states, working_store

from tests.lab import sandbox, system


def check():
    store = working_store()
    for name in store.addresses:
        until(lambda: '"event":"voting"' in store.log(name).read_text(), f"{name} to vote")
    store.make_leader("s2")
    store.kill("s0")
    store.write("s2")
    store.kill()
    (small := sandbox.ROOT / "small").mkdir()
    system.run("mount", "-t", "tmpfs", "-o", "size=4k", "tmpfs", str(small))
    short = "s0" if "control" in sys.argv else "s2"
    store.memories[short] = types.SimpleNamespace(name=str(small), cleanup=lambda: None)
    store.start()
    if not within(40, lambda: lacking_at(store, "s1") == []):
        return "40 s after all three started: " + states(store)


main(check)

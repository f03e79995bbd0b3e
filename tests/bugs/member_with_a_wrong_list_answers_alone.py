"""A replaced machine that lists only itself, and that the others can't reach, answers as a new and empty store.

The others lose nothing, and it stops once they reach it. Until then a controller that asks it is told that the store is empty.

Breaks: a node with an empty disk catches up before it answers.
Cause: an empty disk and a list of one are also how a store of one member first starts.
"""

from store_scenes import *


def check():
    store = working_store()
    store.kill("s1")
    store.set_disk("s1", "empty")
    for name in ("s0", "s2"):
        store.signal(name, signal.SIGSTOP)
    store.members = store.members[1:2]
    store.start("s1")
    if lacking := within(20, lambda: lacking_at(store, "s1")):
        return f"s1 answers as a store of its own, without {len(lacking)} confirmed writes"


main(check)

"""A learner whose etcd hangs holds the store's only learner's place for ever, so no sound member that restarts votes again.

Of five members, s4 restarts, and its etcd is paused before it has caught up. Then s3 restarts, and a minute later s2 does.
With `control` all of s4 is paused, which should be the worse fault.
"""

import signal
import sys

from fleet import main, until, within
from store_scenes import hold_back_a_rejoin, states, working_store

from tests.lab import sandbox


def check():
    store = working_store(5)
    votes = lambda name: store.log(name).read_text().count('"event":"voting"')
    until(lambda: all(map(votes, store.addresses)), "all to know that they vote")
    hold_back_a_rejoin(store, "s4", sandbox.ROOT / "never")
    if "control" in sys.argv:
        store.signal("s4", signal.SIGSTOP)

    def comes_back(name, seconds):
        before = votes(name)
        store.stop(name)
        store.start(name)
        return within(seconds, lambda: votes(name) > before)

    if comes_back("s3", 65):
        assert comes_back("s2", 60)
        return store.write("s0")
    print(states(store), file=sys.stderr)
    comes_back("s2", 15)
    works = within(10, lambda: store.try_write("s0"))
    print(states(store), file=sys.stderr)
    after = "still takes writes" if works else "takes no write"
    return f"s3 is sound, and had no vote 65 s after a restart; once s2 has restarted too, the store {after}"


main(check)

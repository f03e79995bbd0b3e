"""One disk of three is lost, in a power cut while another member catches up. The store stays down: "a majority of the disks are gone".

Breaks P17, though store.md admits the limit, and the reason is false. s2 has copied every write, but is not yet promoted.
With `control` it has been promoted.
Cause: the rejoin left two voters, heir_among wants an unbroken one, and choose_who_restarts counts only voters' disks.
"""

import re
import signal
import sys

from fleet import main, until
from store_scenes import hold_back_a_rejoin, lacking_at, states, working_store

from tests.integration.rigs.programs import ferry_store
from tests.lab import sandbox


def check():
    store, go = working_store(), sandbox.ROOT / "go"
    store.make_leader("s0")
    if "snapshot" in sys.argv:
        store.churn("s0", 15_400)
    hold_back_a_rejoin(store, "s2", go)
    if "control" not in sys.argv:
        store.processes["s2"].send_signal(signal.SIGSTOP)
    go.touch()
    store.insist("s2", "maintenance/status", {})
    if "control" in sys.argv:
        store.wait_until_whole()
    store.write("s0")
    store.kill()
    store.set_disk("s0", "empty")
    store.start()
    advice = lambda: re.search(r"stop (\w+), whose disk", states(store))
    advised = until(lambda: advice() or store.status().returncode == 0, "a decision", 50)
    if advised is True:
        return store.check_whole()
    store.stop(name := advised[1])
    ferry_store("recover", *store.flags(name))
    store.start(name)
    store.wait_until_whole()
    return f"with two of three disks intact, the store needed a recovery on {name}, and then lacked {lacking_at(store, name)}"


main(check)

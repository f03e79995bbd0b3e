"""When a recovered store of one gets its two members back, the store that it replaced is served again.

Breaks Q30, P14, P15 and store.md ("The list says which of two stores is the later"). s1 and s2 are down, so s0 is recovered as a store
of one, as store.md offers, and confirms writes. s1 and s2 are mended, and all three start with the first list again.
With `five`, a store of five is restored as one of three, and later the old s4 takes the place of s2: `status` then advises `recover` on s4.
With `control`, the list is never shortened.
Cause: disk.cc calls a disk astray if its label lacks a listed name, and restart.cc's store_in_force puts that before the lineage.
"""

import re
import sys

from fleet import main, until
from store_scenes import lacking_at, states, working_store

from tests.integration.rigs.programs import ferry_store


def check():
    five, control = "five" in sys.argv, "control" in sys.argv
    store = working_store(5 if five else 3)
    first = store.members
    for name in store.addresses:
        until(lambda: '"event":"voting"' in store.log(name).read_text(), f"{name} to vote")
    store.kill()
    if not control:
        store.members = first[: 3 if five else 1]
    ferry_store("recover", "--others-are-gone", *store.flags("s0"))
    store.start(*(["s0", "s1", "s2"] if five else ["s0"]))
    if five:
        until(lambda: len(re.findall("leader|follower", states(store))) == 3, "three voters", 60)
    store.write("s0")
    for name in list(store.processes):
        store.stop(name)
    store.members = first[:2] + first[-1:]
    names = [member.split("=")[0] for member in store.members]
    store.start(*names)

    def outcome():
        said = states(store)
        return re.search("follower|recover'|which is the later", said) and said

    said = until(outcome, "the members to decide", 50)
    print(said, file=sys.stderr)
    if "which is the later" in said:
        return None  # an operator is asked
    advised = re.search(r"stop (\w+), whose disk is the most complete", said)
    if advised:
        store.stop(advised[1])
        ferry_store("recover", *store.flags(advised[1]))
        store.start(advised[1])
    lost = until(lambda: (keys := lacking_at(store, names[-1])) is not None and [keys], "a read")[0]
    if lost:
        how = f"after the advised recover on {advised[1]}" if advised else "with no operator"
        return f"{how}, the replaced store answers, and lacks {len(lost)} of 40 confirmed writes"


main(check)

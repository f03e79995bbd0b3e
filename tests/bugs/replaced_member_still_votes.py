"""A store member that is replaced at another address stays a voter for ever. The status hides it, and one failure then stops the store.

Breaks P20 of tests/promises (`ferry-store status` exits with 0 only if every member votes), and P17.
With `address`, s2's replacement has another address. With `fewer`, a store of five is made one of three.
"""

from store_scenes import *
from tests.integration.rigs.programs import ferry

FEWER = "fewer" in sys.argv


def check():
    store = working_store(5 if FEWER else 3)
    gone = ["s3", "s4"] if FEWER else ["s2"]
    store.kill(*gone)
    for name in gone:
        shutil.rmtree(store.disk(name))
        address = store.addresses.pop(name)
    if not FEWER:
        store.addresses["s2"] = address.rpartition(".")[0] + ".77"
    store.members = [f"{name}={ip}" for name, ip in store.addresses.items()]
    ferry("init", store.folder, "--store", *store.members)
    if not FEWER:
        store.start("s2")

    all_vote = lambda: len(re.findall(r"s\d (leader|follower)", states(store))) == 3
    for name in ["s0", "s1", "s2"] if FEWER else ["s0", "s1"]:
        until(all_vote, "the listed members to vote", 60)
        store.stop(name)
        store.start(name)
    if not within(60, lambda: store.status().returncode == 0):
        return f"the store never becomes whole: {states(store)}"
    before = states(store)
    store.stop("s1")
    if not within(30, lambda: store.try_write("s0")):
        return f"the status exited with 0 ({before}), but with one member stopped the store takes no write"
    return (
        until(lambda: (keys := lacking_at(store, "s0")) is not None and [keys], "a read")[0]
        and "writes are lost"
    )


main(check)

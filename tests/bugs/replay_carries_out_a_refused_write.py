"""A write that the alarm NOSPACE refused is carried out after a power cut, and a confirmed one is lost.

With `control` nothing is erased during the alarm. With `three` the store has three members.
"""

import sys
import time

from fleet import main, within
from store_scenes import etcd_file, working_store

from tests.integration.rigs.programs import ferry_store
from tests.integration.rigs.store_cluster import encoded


def check():
    store = working_store(3 if "three" in sys.argv else 1)
    call = lambda path, **request: store.insist("s0", path, request)
    for number in range(40):  # a checkpoint is then followed by 20 s without one
        call("kv/put", key=encoded(f"y{number}"), value=encoded("y" * 500_000))
    member = call("maintenance/status")["header"]["member_id"]
    call("maintenance/alarm", action="ACTIVATE", alarm="NOSPACE", memberID=member)
    if "control" not in sys.argv:
        call("kv/deleterange", key=encoded("y0"))
    assert not store.try_put("s0", encoded("refused"))
    files = [etcd_file(store, name, "snap/db") for name in store.addresses]
    for _ in "12":  # so that every member's checkpoint comes after the lift
        time.sleep(3)
        old = [file.stat().st_ino for file in files]
        ferry_store("clear-alarm", *store.flags("s0"))
        # A sound member saves none here.
        within(8, lambda: all(f.stat().st_ino != was for f, was in zip(files, old)))
    first = call("kv/put", key=encoded("first"))["header"]["revision"]
    unchanged = {"key": encoded("first"), "target": "MOD", "mod_revision": first}
    put = {"request_put": {"key": encoded("confirmed")}}
    assert call("kv/txn", compare=[unchanged], success=[put])["succeeded"]
    store.kill()
    store.start()
    has = lambda name, key: "kvs" in store.insist(name, "kv/range", {"key": encoded(key)})
    found = {name: (has(name, "refused"), has(name, "confirmed")) for name in store.addresses}
    if set(found.values()) != {(False, True)}:
        return f"whether each member has the refused write, and the confirmed one: {found}"


main(check)

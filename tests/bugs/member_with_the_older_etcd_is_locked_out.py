"""While Debian is being upgraded, a restore on the member with etcd 3.5 locks those with 3.4 out of the store for good.

Breaks Q42 and Q30 (the others join by themselves). With `new`, the store is founded instead. With `two`, s1 has 3.5 as well.
Cause: etcd raises the cluster's version as soon as all its members have 3.5, and a new store has one member.

ETCD_OF_DEBIAN_13 names a folder with etcd and etcdctl 3.5. Without it a stand-in only calls itself 3.5, and the fault is that the
store takes the version of that one member.
"""

import contextlib
import http.client
import json
import os
import shutil
import sys

from fleet import main, until, within
from store_scenes import states, working_store

from tests.integration.rigs.programs import ferry_store
from tests.lab import sandbox


def stand_in():
    (etcd := sandbox.ROOT / "newer/etcd").parent.mkdir()
    claim = 'test "$1" = --version && exec echo "etcd Version: 3.5.0"'
    etcd.write_text(f'#!/bin/sh\n{claim}\nexec {shutil.which("etcd")} "$@"\n')
    etcd.chmod(0o755)
    return etcd.parent


def check():
    real, path = os.environ.pop("ETCD_OF_DEBIAN_13", None), os.environ["PATH"]
    newer, upgraded = real or stand_in(), ("s0", "s1") if "two" in sys.argv else ("s0",)
    store, backup = working_store(), sandbox.ROOT / "backup"

    @contextlib.contextmanager
    def on(name):
        os.environ["PATH"] = f"{newer}:{path}" if name in upgraded else path
        yield
        os.environ["PATH"] = path

    def start(name):
        with on(name):
            store.start(name)

    def version():
        connection = http.client.HTTPSConnection(store.addresses["s0"], 2379, context=store.tls)
        connection.request("GET", "/version")
        said = json.load(connection.getresponse())["etcdcluster"]
        return said != "not_decided" and said

    until(version, "the store's version")
    ferry_store("backup", backup, *store.flags("s0"))
    store.kill()
    store.log("s0").unlink()
    if "new" in sys.argv:
        store.confirmed.clear()
        for name in store.addresses:
            store.set_disk(name, "empty")
        start("s0")
    else:
        with on("s0"):
            ferry_store("recover", "--others-are-gone", "--from", backup, *store.flags("s0"))
        start("s0")
        store.write("s0")
        if until(version, "the new store's version") == "3.4.0" and not real:
            return "the store took the version of its one member, before the others had joined"
    start("s2")
    until(lambda: "s2 unreachable" not in states(store), "s2 to answer")
    start("s1")
    if not within(45, lambda: store.status().returncode == 0):
        return f"after 45 s: {states(store)}"
    if "new" in sys.argv and '"event":"founding"' in store.log("s0").read_text():
        if version() == "3.4.0":
            return "the member with the newer etcd founded the store"
    store.write("s2")
    store.check_whole()


main(check)

"""A restored backup puts old labels back on a guest that has moved since, though its host has the new ones.

Promise: rolls.md, "A changed label is only in the store until its guest next moves"; runbook.md, "Hosts and guests need" no backup; P21, P63, P95.

Scene: a backup is taken. A guest is labelled tier=db, and moved, which gives its host that label. The backup is restored. The guest is
shown as tier=web again, and its next move takes the true label from the hosts too, so that no budget or policy of tier=db selects it any more.

Cause: the leader keeps the stored spec of a guest (Observer::load), even when a host reports it in a later generation than the record's.

The argument `control` empties the store instead, and the label is relearned.
"""

import shutil

from fleet import *


def check():
    fleet = Fleet()
    fleet.start()
    member, backup = fleet.controllers["c0"], str(sandbox.ROOT / "backup.db")
    fleet.boot("db", "r0h0", more={"labels": ["tier=web"]})
    assert member.ask_store("backup", backup).returncode == 0
    assert fleet.ferry("vm label db tier=db").returncode == 0
    assert fleet.ferry("migrate db").returncode == 0

    member.stop_store()
    if sys.argv[1:] == ["control"]:
        shutil.rmtree(member.data_dir)
    else:
        assert member.ask_store("recover", "--from", backup).returncode == 0
    member.boot()
    time.sleep(5)
    shown = lambda: fleet.call("GET", "/v1/vms/db")[1]
    until(lambda: shown().get("generation") == 2, "the guest to be relearned", 60)
    if within(5, lambda: shown().get("labels") == ["tier=db"]):
        return None
    return f"db was labelled tier=db and then moved, but after a restore it has {shown()['labels']}"


main(check)

"""While the disk that holds a host's data folder hangs, no guest can move there, and none there can be verified.

Breaks agent.md: "While the data folder's disk hangs, moves begin, resume and end as usual".

Scene: the data folder is var/ferry, as /var/lib/ferry lies below its disk's mount point, and `var` is covered by a FUSE mount that never answers.
With `control` the mount covers the data folder itself, as in the tests so far.
"""

import os

from admitted_rig import CONTROL, say
from fleet import Fleet, main, until

from tests.lab import system


def check():
    fleet = Fleet(racks=1)
    host = fleet.hosts["r0h1"]
    (data := host.folder / "var" / "ferry").mkdir(parents=True)
    host.flags["data-dir"] = data
    fleet.start()
    fleet.boot("web", "r0h0")
    fleet.boot("db", "r0h1")
    server = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={server},rootmode=40000,user_id=0,group_id=0".encode()
    disk = data if CONTROL else data.parent
    system.syscall("mount", b"hung", os.fsencode(disk), b"fuse", 0, options)
    try:
        fleet.post("jobs", kind="migrate", vm="web", destination="r0h1")
        ended = lambda: [m for m in fleet.get("migrations")["items"] if m.get("ended_at")]
        move = until(ended, "the move's end", 60)[0]
        verdict = fleet.ferry("vm verify db")
        say(move["state"], verdict.text)
    finally:
        os.close(server)
    if move["state"] != "completed" or verdict.returncode:
        return f"the move is {move['state']} ({move.get('reason')}), and `vm verify db` says {verdict.text.strip()!r}"


main(check)

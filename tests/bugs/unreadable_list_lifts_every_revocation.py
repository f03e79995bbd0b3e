"""A controller reloads a revoked.txt that a failed copy has left empty (default), or with `cr`, one whose lines end in a lone CR.

It logs `reloaded`, raises no concern, and lets the revoked key in again. Breaks P78.
Cause: read_revoked (controller/services/files.cc:130) takes a file of no bytes for an empty list, which read_hosts refuses.
read_table splits only at LF, so with CR the whole file is a part of the comment that `ferry init` puts first.
With `control` the file has CRLF and a byte-order mark.
"""

import sys

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, FOLDER, must_ferry, reload

from tests.lab.fleet import credentials


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2)
    fleet.start()
    is_heard = lambda: fleet.get("hosts/r0h1")["reachable"]
    must_ferry(fleet, f"keys revoke {FOLDER} r0h1")
    reload(fleet)
    until(lambda: not is_heard(), "the revoked host to be dropped")
    listed = credentials.REVOKED_KEYS.read_bytes()
    saved = listed.replace(b"\n", b"\r") if "cr" in sys.argv else b""
    credentials.REVOKED_KEYS.write_bytes(
        b"\xef\xbb\xbf" + listed.replace(b"\n", b"\r\n") if CONTROL else saved
    )
    reload(fleet)
    if within(15, is_heard):
        fleet.boot("db", "r0h1")
        return f"the revoked key is let in and given a guest, after a reload of a list of {len(saved)} bytes that raised no error"


main(check)

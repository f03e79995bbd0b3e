"""One report from one host's key stops its cell, and with it every job and listing of the fleet, until a restart.

The report names a rack of 2 MB. The leader puts that in the host's record, etcd refuses a request over 1.5 MiB, and the
leader repeats the write for ever, holding back every order and answer. It keeps its lease, so nobody takes over, and
/readyz says "ready". Revoking the key does not help. Any other long text that is stored does the same.

Breaks: security.md:4 and :11 (a host's key can't even end a term); openapi.yaml:6 (a 503 means no leader or no store).
Cause: observer.cc:193 and observer.h:10 check no size; cell_records.cc:30 retries an error that can't pass.
RACK_BYTES=10 is the control.
"""

from stolen_key import *


def check():
    fleet = Fleet(controllers=3, hosts_per_rack=3, racks_per_cell=1)
    fleet.start()
    fleet.boot("near", "r0h0")
    fleet.boot("far", "r1h0")
    time.sleep(8)  # for the cells to be shared out
    thief = FalseHost.in_place_of(fleet, "r0h2")
    thief.claim_once(rack="x" * int(os.environ.get("RACK_BYTES", 2_000_000)))
    thief.close()
    revoke(fleet, "r0h2")

    stuck = [
        where
        for where, vm, to in (("its cell", "near", "r0h1"), ("another cell", "far", "r1h1"))
        if not moves(fleet, vm, to, 25)
    ]
    if stuck:
        return f"after one report, and its key's revocation, no guest can be moved in {' or in '.join(stuck)}"


main(check)

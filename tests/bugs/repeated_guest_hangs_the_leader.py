"""One report that lists one false guest 400,000 times keeps the leader's thread busy for minutes. Nobody takes over.

The limit of 4,096 counts only different guests. The cell gives no order and answers no request meanwhile, and its
controller's heartbeats go on. The time grows with the square of the count, and a frame has room for five times as many.

Breaks: security.md:11 ("list up to 4,096 false guests in each term").
Cause: observer_claims.cc:126 keeps a copy for each entry, and :102 searches all of them for each entry.
COPIES=10 is the control.
"""

from stolen_key import *

COPIES = int(os.environ.get("COPIES", 400_000))


def check():
    fleet = Fleet(controllers=3, racks=1, hosts_per_rack=3)
    fleet.start()
    fleet.boot("vm", "r0h0")
    thief = FalseHost.in_place_of(fleet, "r0h2")
    thief.claim_once(
        message("ToController", report={"guests": [false_guest("g")]}).SerializeToString() * COPIES
    )
    time.sleep(4)
    thief.close()
    revoke(fleet, "r0h2")
    if not moves(fleet, "vm", "r0h1", within_s=40):
        return "40 s after one report, and its key's revocation, the cell still answers nothing"


main(check)

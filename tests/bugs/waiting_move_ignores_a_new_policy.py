"""A policy confines a guest to one rack while its move still waits for its turn. The move is then let go, to a host that the policy forbids.

Here the move waits for its before-move command; one that is prepared behind another waits likewise. No page had been sent.

Breaks rolls.md:67 (a policy "confines it to some hosts").
Cause: release (src/core/fleet/dispatch.cc:354) checks the rules again for `never_move`, but not for `hosts` or `mode`.
With `control` the new policy is `never_move`, which is obeyed.
"""

from promise_scenes import *


def check():
    flags = {"rules-file": write_rules(), "before-move-command": shell_script("before", "sleep 5")}
    fleet = Fleet(racks=2, hosts_per_rack=1, flags=flags)
    fleet.start()
    fleet.boot("db", "r0h0", more={"labels": ["tier=db"]})
    fleet.post("jobs", kind="evacuate", hosts=["r0h0"])
    fleet.feed.wait("prepared")
    write_rules(
        policies=[
            {"name": "home", "selector": "tier=db"}
            | ({"never_move": True} if CONTROL else {"hosts": "rack=r0"})
        ]
    )
    reload(fleet)
    until(lambda: fleet.get("vms/db").get("policy") == "home", "the policy")
    assert not moves(fleet)[0].get("bytes_done")
    if within(10, lambda: fleet.feed.find("started")):
        return "a guest that its policy confines to rack r0 was then handed over to r1h0"


main(check)

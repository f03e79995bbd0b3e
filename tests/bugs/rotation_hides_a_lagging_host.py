"""With signing keys kept offline, `ferry status` shows no host lagging after `switch`, so `retire` strands a split guest.

security.md allows the controllers to have no issuer-key.pem, and demands it when the authority was stolen. Hosts' folders
are then installed by hand. The copy to one host fails here. The operator waits, as told, until none lags and none is
unreachable. That is so at once. After `retire` the host's peers refuse it, and its move can't resume after a reset.

Breaks security.md:71 ("`ferry status` lists those that have not yet" taken a step), and with it promise 4.
Cause: has_old_signature (src/programs/controller/services/host_keys.cc:113) is false whenever there is no issuer. It decides
both the renewal and the warning. For the warning, compare held.signed_by() with the root of the controller's own certificate.
The operator goes on regardless, which must not strand the guest either.
With `control` the copy succeeds.
"""

from promise_scenes import *


def calm(fleet):
    time.sleep(3)  # hosts are checked each second
    return all_hosts_heard(fleet) and not fleet.get("status").get("concerns")


def check():
    fleet = KeyedFleet(["half"], racks=1, hosts_per_rack=3)
    fleet.install("c0", issuer=False)
    fleet.start()
    fleet.boot("vm", "r0h0", 32, pattern="uniform")
    fleet.move("vm", "r0h1")
    fleet.rotate("trust", issuer=False)
    assert within(30, lambda: calm(fleet))
    fleet.rotate("switch", issuer=False)
    for host in fleet.hosts:
        if host != "r0h0" or CONTROL:
            fleet.install(host)

    def lagging():
        concerns = fleet.get("status").get("concerns", [])
        return [
            name for one in concerns if one["kind"] == "old_authority" for name in one["subjects"]
        ]

    until(lambda: all_hosts_heard(fleet), "every host", 30)
    time.sleep(3)
    if not within(30, lambda: lagging() == ([] if CONTROL else ["r0h0"])):
        return f"before `retire`, `ferry status` lists {lagging()} as lagging, though r0h0 has its old certificate"

    began = time.time()
    fleet.rotate("retire", issuer=False)
    fleet.feed.wait("keys_installed", host="r0h1", since=began)
    began = time.time()
    fleet.fault("reset", ("r0h0", "r0h1"))
    if not within(20, lambda: fleet.feed.find("reconciled", since=began)):
        return f"after `retire`, 20 s after a reset, r0h0's move has not resumed, and the guest runs: {runs_on(fleet, 'r0h1', 'vm')}"


main(check)

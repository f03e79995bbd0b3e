"""With signing keys kept offline, `ferry status` shows no host lagging after `switch`, so `retire` strands a split guest.

security.md allows the controllers to have no issuer-key.pem, and demands it when the authority was stolen. Hosts' folders
are then installed by hand. The copy to one host fails here. The operator waits, as told, until none lags and none is
unreachable. That is so at once. After `retire` the host's peers refuse it, and its move can't resume after a reset.

Breaks security.md:71 ("`ferry status` lists those that have not yet" taken a step), and with it promise 4.
Cause: has_old_signature (src/programs/controller/services/host_keys.cc:113) is false whenever there is no issuer. It decides
both the renewal and the warning. For the warning, compare held.signed_by() with the root of the controller's own certificate.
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
    if not within(30, lambda: calm(fleet)):
        assert "r0h0" in fleet.concerns() and not CONTROL
        return None
    status = fleet.ferry("status")
    began = time.time()
    fleet.rotate("retire", issuer=False)
    fleet.feed.wait("keys_installed", host="r0h1", since=began)
    began = time.time()
    fleet.fault("reset", ("r0h0", "r0h1"))
    fleet.release()
    if not within(20, lambda: fleet.feed.find("reconciled", since=began)):
        return (
            f"before `retire`, `ferry status` exited {status.returncode} with no concern, though r0h0 had its old certificate; "
            f"20 s after a reset its move has not resumed, and the guest runs: {runs_on(fleet, 'r0h1', 'vm')}"
        )


main(check)

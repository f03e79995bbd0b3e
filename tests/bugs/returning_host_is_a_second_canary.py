"""A roll with one canary patches two hosts at once, if its first choice was written off and came back.

The canary is cut off while it is being emptied, and is wrongly declared dead. The roll picks another. When the first returns and is
uncordoned, as the runbook says, it is still marked as a canary. With `calm` as an argument there is no fault, and only one host is patched.
With `retried` the loss of its guest fails the host, which is skipped, and retried once it is back.

Breaks rolls.md:14 (firmware that kills guests "costs at most the guests of one host").
Cause: appoint_canaries in guard.cc stops counting a canary that takes no part, but does not clear its mark.
"""

from fleet import *

ASKED = sandbox.ROOT / "asked"


def check():
    fleet = Fleet(
        hosts_per_rack=4,
        flags={"patch-command": shell_script("patch", f"echo $1 >>{ASKED}; sleep 600")},
    )
    fleet.start()
    for host in fleet.hosts:
        fleet.boot(f"{host}-0", host)
    path = (
        "jobs/"
        + fleet.post(
            "jobs",
            kind="rolling",
            hosts=["all"],
            patch_level="new",
            bandwidth_mbit=40,
            mode="hybrid",
            max_failed_hosts=0 if "retried" in sys.argv else -1,
        )["id"]
    )
    first = until(lambda: fleet.get("hosts?state=draining")["items"], "a canary")[0]["id"]
    if "calm" not in sys.argv:
        cut = fleet.fault("cut", first)
        until(
            lambda: fleet.call("POST", f"/v1/hosts/{first}/declare-dead")[0] == 200,
            "the declaration",
        )
        if "retried" in sys.argv:
            until(lambda: fleet.get(path).get("halted"), "the halt")
            fleet.post(f"hosts/{first}/skip")
            fleet.post(path + "/resume")
        until(ASKED.exists, "the next canary's patch", 60)
        cut.end()
        until(lambda: fleet.get(f"hosts/{first}")["state"] == "quarantined", "its return")
        fleet.post(f"hosts/{first}/uncordon")
        if "retried" in sys.argv:
            fleet.post(f"hosts/{first}/retry")
    if within(30, lambda: ASKED.exists() and len(set(ASKED.read_text().split())) > 1):
        return f"with one canary, and no patch yet ended, the roll is patching {ASKED.read_text().split()}"


main(check)

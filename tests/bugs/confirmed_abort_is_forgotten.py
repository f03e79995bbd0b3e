"""An abort is confirmed in the middle of a pre-copy phase. The next leader has never heard of it, and that very move hands the guest over.

The racks' switches are rebooting when the operator aborts the move, which gets 202. The controller then crashes. When all are back,
the new leader sees the move in its pre-copy phase for many seconds, and lets it go on. The job is an evacuation; one for a single guest is cancelled, which is stored.

Breaks openapi.yaml, POST /v1/migrations/{id}/abort, and rolls.md:45 (it "gives up a move that has not handed its guest over"), and "never lose what was confirmed".
Cause: withdraw_migration (src/core/fleet/jobs.cc:375) sets only the intent, which is not stored.
With `control` there is no crash.
"""

from promise_scenes import *


def check():
    fleet = Fleet(racks=2, hosts_per_rack=1)
    fleet.start()
    fleet.boot("db", "r0h0", 32, pattern="idle")
    fleet.post("jobs", kind="evacuate", hosts=["r0h0"], mode="hybrid", bandwidth_mbit=20)
    move = until(lambda: [m for m in moves(fleet) if m.get("bytes_done")], "the pre-copy")[0]["id"]
    switches = [fleet.fault("switch_reboot", rack) for rack in ("r0", "r1")]
    assert fleet.call("POST", f"/v1/migrations/{move}/abort")[0] == 202
    crash = None if CONTROL else fleet.fault("crash", "c0")
    time.sleep(3)
    for fault in filter(None, [*switches, crash]):
        fault.end()
    until(lambda: all_hosts_heard(fleet), "the hosts")
    heard = time.time()
    until(
        lambda: fleet.get(f"migrations/{move}")["state"] in ("aborted", "completed"), "its end", 90
    )
    for commit in fleet.feed.find("committed", migration=move):
        return f"a move whose abort got 202 handed its guest over, {commit['time'] - heard:.0f} s after the leader heard both hosts again"


main(check)

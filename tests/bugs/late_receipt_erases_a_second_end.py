"""A move ends twice on a host, under one id, and the leader never takes in the second end.

    ran    the source is told that its destination is dead, and the leader's receipt for that loss is lost in a cut. Meanwhile
           the guest is resumed there, and the move completes after all. The repeated receipt erases the news of that second run
    pages  a loss is retracted, more pages arrive, and then the source really dies. The API lists the first loss's missing pages

Breaks the reports of promises 1 (P111) and 5.
Cause: a receipt named only the outcome's id, and the leader took any second LOST for a repeat.
"""

import socket

from admitted_rig import *
from tests.lab.fleet.messages import message


def resume(fleet):
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as link:
        link.connect(str(next(fleet.hosts["r0h0"].run_dir.glob("guests/*/socket"))))
        link.send(message("GuestCommand", run={}).SerializeToString())
        link.recv(1 << 16)


def check_ran():
    fleet = HeldFleet(["postcopy", "finish"])
    fleet.start()
    fleet.boot("vm", "r0h0", 16, pattern="uniform", accesses_per_s=500)
    fleet.move("vm", "r1h0")
    move, source = lambda: fleet.get("migrations?vm=vm")["items"][0], fleet.hosts["r0h0"]
    until(lambda: move()["state"] == "postcopy", "the start", 60)
    verdict = {"migration": move()["id"], "kind": "DESTINATION_DEAD", "reason": "declared dead"}
    cuts = [fleet.fault("cut", ("r1h0", "c0"))]
    fleet.held.pop(0).release()
    fleet.feed.wait("finished", host="r1h0", timeout_s=60)
    apart = fleet.fault("cut", ("r0h0", "r1h0"))

    # The verdict comes by the local socket, so that the cut can fall between the report and its receipt.
    results = lambda: [outcome["result"] for outcome in source.ask().get("outcomes", [])]
    busy = fleet.fault("pause", "c0")
    source.ask({"verdicts": [verdict]})
    until(lambda: results() == ["LOST"], "the loss")
    time.sleep(0.3)
    cuts.append(fleet.fault("cut", ("r0h0", "c0")))
    busy.end()

    before = steps_of(fleet, "r0h0", "vm")
    has_run = lambda: steps_of(fleet, "r0h0", "vm") > before
    crash_agent(fleet, "r0h0", lambda: until(lambda: has_run() or resume(fleet), "a step", 30))
    fleet.release()
    apart.end()
    until(lambda: image_on(fleet, "r0h0") is None, "the second end", 60)
    for cut in cuts:
        cut.end()
    until(lambda: all_hosts_heard(fleet) and not results(), "the receipt", 60)
    if not within(15, lambda: move()["state"] == "ran_twice"):
        return f"the guest ran on both hosts, and its move is {move()['state']}"


def check_pages():
    fleet = HeldFleet(["postcopy", "half"])
    fleet.start()
    fleet.boot("vm", "r0h0", 32, pattern="idle")
    fleet.move("vm", "r1h0")
    move = lambda: fleet.get("migrations?vm=vm")["items"][0]
    until(lambda: move()["state"] == "postcopy", "the start", 60)
    cut = fleet.fault("cut", "r0h0")
    until(lambda: not fleet.get("hosts/r0h0")["reachable"], "the source to be missed", 60)
    fleet.post("hosts/r0h0/declare-dead")
    first = until(lambda: move()["state"] == "lost" and move().get("pages_missing"), "a loss", 60)
    cut.end()
    until(lambda: move()["state"] == "postcopy", "its retraction", 60)
    fleet.held.pop(0).release()
    until(lambda: fleet.held, "half of the pages", 60)
    until(lambda: move()["pages_missing"] < first, "the leader to hear of them", 60)
    fleet.fault("power_off", "r0h0")
    until(lambda: move()["state"] == "lost", "the second loss", 60)

    (orphan,) = until(lambda: fleet.hosts["r1h0"].ask().get("orphans"), "the orphan", 60)
    missing = int(orphan["pages_missing"])
    listed = lambda: sum(fleet.get(f"migrations/{move()['id']}")["missing_ranges"][1::2])
    if not within(10, lambda: listed() == move()["pages_missing"] == missing):
        return f"{missing} pages never arrived; the API counts {move()['pages_missing']}, and lists {listed()}"


main(check_pages if "pages" in sys.argv else check_ran)

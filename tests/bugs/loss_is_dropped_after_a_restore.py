"""A source dies holding unsent pages while the store is down. After a restore, the loss is never reported.

The guest is newer than the backup. Its destination tells the leader LOST, with the guest's name and its missing
pages. The leader acknowledges that and drops it: no guest, no migration, no event, and so no webhook.
`at_rest`: a guest at rest dies while the store is emptied. operators-and-firmware.md admits this form, and
tests/sim/README.md excuses both as something "that no system could do better".
`both_halves`: the guest's process on the destination dies too, so an outcome is its only trace.
`told`: the source loses the image in the same boot, so it tells the destination, whose outcome alone has the missing pages.
The new leader hears the destination first, or with `source_first` the source.
`control`: the backup is taken after the guest's creation; with `at_rest`, the store keeps its disk.

Breaks promise 5, and runbook.md ("A backup keeps jobs and the audit trail. Hosts and guests need none").
Cause: observer_moves.cc:125 calls an outcome for an unknown guest outdated if the store knows its *host*.
observer_claims.cc:332 drops the death of an unknown guest. orders.cc:99 then acknowledges both.
"""

import shutil

from admitted_rig import *


def is_reported(fleet):
    return state_of(fleet, "vm") == "lost" or events(fleet, "state=lost")


def judge(fleet, host):
    until(
        lambda: all_hosts_heard(fleet) and not fleet.hosts[host].ask()["outcomes"],
        "the leader to take the outcome",
        90,
    )
    if not within(15, lambda: is_reported(fleet)):
        calm = "Nothing needs attention" in fleet.concerns()
        return f"GET /v1/vms/vm gives {state_of(fleet, 'vm')}, no event says lost, and nothing needs attention: {calm}"


def check_split():
    fleet = HeldFleet(["half"])
    fleet.start()
    time.sleep(2)
    back_up(fleet)
    fleet.boot("vm", "r0h0", 32)
    if CONTROL:
        BACKUP.unlink()
        back_up(fleet)
    fleet.move("vm", "r1h0")

    def lose_the_source():
        time.sleep(4)
        fleet.reboot("r0h0")
        outcomes = lambda: fleet.hosts["r1h0"].ask()["outcomes"]
        if "both_halves" in sys.argv:
            fleet.hosts["r1h0"].kill_guest("vm")
            until(outcomes, "the destination's outcome")
        # Before 0.3 the rebooted source told the destination. Now only a leader does.
        say(f"the destination says: {[one['result'] for one in within(3, outcomes) or []]}")

    def lose_the_image():
        time.sleep(4)
        source = fleet.hosts["r0h0"]
        start = source.crash()
        source.kill_guest("vm")
        until(lambda: not source.guests(), "the source's process to end")
        for folder in source.images():
            shutil.rmtree(folder)
        start()
        outcomes = until(lambda: fleet.hosts["r1h0"].ask()["outcomes"], "the outcome", 60)
        assert outcomes[0]["result"] == "LOST", outcomes
        cuts.append(fleet.fault("cut", late))

    cuts, early, late = [], *sorted(["r0h0", "r1h0"], reverse="source_first" not in sys.argv)
    restore(fleet, lose_the_image if "told" in sys.argv else lose_the_source)
    for cut in cuts:
        until(lambda: not fleet.hosts[early].ask()["outcomes"], f"the leader to hear {early}", 60)
        say(f"before {late} is heard, the guest is {state_of(fleet, 'vm')}")
        cut.end()
    if fault := judge(fleet, "r1h0"):
        return fault
    moves = lambda: fleet.get("migrations?state=lost")["items"]
    # The pages are listed unless the destination died too (docs/internals/promises.md).
    is_told = lambda move: move.get("pages_missing") or "both_halves" in sys.argv
    if not within(15, lambda: any(map(is_told, moves()))):
        return f"the loss is reported without its missing pages: {moves()}"


def check_at_rest():
    fleet = Fleet()
    fleet.start()
    fleet.boot("vm", "r0h0")
    controller = fleet.controllers["c0"]
    controller.stop_store()
    time.sleep(4)
    fleet.hosts["r0h0"].kill_guest("vm")
    until(lambda: fleet.hosts["r0h0"].ask()["outcomes"], "the host's outcome")
    if not CONTROL:
        subprocess.run(["find", controller.data_dir, "-mindepth", "1", "-delete"])
    controller.boot()
    return judge(fleet, "r0h0")


main(check_at_rest if "at_rest" in sys.argv else check_split)

"""After `ferry host patched`, a host keeps its old level, and its roll completes without saying so.

Breaks P72: a completed roll's hosts have its level, unless its reason names them, and are not patched again.

Scene: there is no patch command. As the runbook says for a patch that needs no reboot, the operator applies it, which writes
the level file, and runs `ferry host patched`. The same roll is then submitted again.
With `bad` the patch kills one canary's guest, and the roll is cancelled. The roll that brings the fix then trusts the other canary.
With `control` the operator reboots each host instead.
"""

import time

from fleet import ENDED, main, until, within
from tool_scenes import CONTROL, FORM, HandFleet, say


def patch(fleet, name):
    if CONTROL:
        return fleet.flash(name)
    fleet.hosts[name].patch_level_file.write_text("new\n")
    until(lambda: "new" in str(fleet.hosts[name].ask()), "the agent to read its file", 30)
    fleet.post(f"hosts/{name}/patched")


def check_bad_patch(fleet):
    fleet.fill(["r0h2"])
    fleet.boot("second", "r0h2", 4)
    roll = fleet.roll(soak_s=600, canary_hosts=2, max_hosts_down=2)
    until(lambda: fleet.due() == ["r0h0", "r0h1"], "the canaries", 30)
    for name in fleet.due():
        patch(fleet, name)
    until(lambda: fleet.get(roll)["vms"]["moved"] == 2, "the moves", 30)
    assert fleet.hosts["r0h0"].kill_guest()
    until(lambda: fleet.get(roll)["halted"], "the halt", 30)
    fleet.post(roll + "/cancel")
    until(lambda: fleet.get(roll)["state"] in ENDED, "the roll's end", 30)
    fleet.boot("ballast", "r0h2", 32)
    fleet.roll(patch_level="fixed", not_before=time.time() + 3600)
    fleet.boot("fresh", "", 4)
    if fleet.get("vms/fresh")["host"] == "r0h1":
        return "r0h1 has a patch that killed a guest, and got a new guest though r0h2 had room"


def check():
    fleet = HandFleet(racks=1, hosts_per_rack=3)
    fleet.start()
    if FORM == "bad":
        return check_bad_patch(fleet)
    fleet.fill()
    roll = fleet.roll(soak_s=1)

    def has_stopped():
        for name in fleet.due():
            patch(fleet, name)
        return fleet.has_stopped(roll)

    shown = until(has_stopped, "the roll's end", 60)
    say(fleet.story(roll))
    assert shown["state"] == "completed", shown

    def old():
        hosts = [h for h in fleet.get("hosts")["items"] if h["id"] not in shown.get("reason", "")]
        return {h["id"]: h["patch_level"] for h in hosts if h["patch_level"] != "new"}

    if not within(5, lambda: not old()):
        levels = old()
        fleet.roll(soak_s=1)
        again = within(10, fleet.due)
        return (
            f"the roll to 'new' completed with {levels}, and the same roll took {again} down again"
        )


if __name__ == "__main__":
    main(check)

"""A roll with no patch command goes on offering hosts for the patch after that patch has killed a guest and halted it.

Breaks P69 ("it then starts no move and no patch"), and with `paused` P55.

Scene: the operator does as the runbook says, one host at a time: lists those that are `patching`, asks `safe-to-reboot`, and patches.
Two hosts are listed, and nobody has asked about either, when a guest dies on the canary. With `paused` the roll is paused instead.
With `control` that happens before they are listed.
"""

from fleet import main, until, within
from tool_scenes import CONTROL, FORM, HandFleet


def check():
    fleet = HandFleet(racks=1, hosts_per_rack=4)
    fleet.start()
    fleet.fill(["r0h3"])
    roll = fleet.roll(soak_s=600, max_hosts_down=2)
    assert fleet.patch_until(lambda: fleet.get(roll)["canary"]["state"] == "soaking")
    until(lambda: fleet.get(roll)["vms"]["moved"], "the move's end", 30)
    if not CONTROL:
        fleet.post(roll + "/change", soak_s=1)
        until(lambda: len(fleet.get("hosts?state=patching")["items"]) == 2, "two more", 30)
    if FORM == "paused":
        fleet.post(roll + "/pause")
    else:
        assert fleet.hosts[fleet.flashed[0]].kill_guest()
        until(lambda: fleet.get(roll)["halted"], "the halt", 30)
    within(3, lambda: not fleet.get("hosts?state=patching")["items"])
    listed = [name for name in fleet.hosts if name in fleet.ferry("hosts --state patching").text]
    safe = [name for name in listed if fleet.ferry(f"host safe-to-reboot {name}").returncode == 0]
    if safe:
        return f"the roll is {fleet.story(roll)}, but {safe} are listed as patching and are first called safe now"


if __name__ == "__main__":
    main(check)

"""One guest that the before-move command refuses keeps a job from making room for ever, though other guests could step aside.

With `evacuation` the refused guest is one of two that could step aside, and the job asks for it again and again.
With `roll` it is on a small host of its own, and the roll never makes room for a guest of another host.
With `control` nothing is refused.
"""

from fleet import main, shell_script, within
from promise_scenes import CONTROL, moves
from roll_scenes import FORM, RolledFleet


def check():
    is_roll = FORM == "roll"
    refused = "none" if CONTROL else "busy" if is_roll else "small1"
    flags = {"before-move-command": shell_script("before", f'test "$1" != {refused}')}
    fleet = RolledFleet(racks=1, hosts_per_rack=3 + is_roll, host_memory_mib=128, flags=flags)
    if is_roll:
        fleet.hosts["r0h3"].flags["memory-mib"] = 16
    fleet.start()
    for name, host, mib in ("large", "r0h0", 96), ("small1", "r0h1", 44), ("small2", "r0h2", 48):
        fleet.boot(name, host, mib)
    if is_roll:
        fleet.boot("busy", "r0h3", 8)
    job = (
        fleet.roll(["r0h0", "r0h3"], soak_s=0) if is_roll else fleet.job("evacuate", hosts=["r0h0"])
    )
    if not within(100, lambda: "large" not in fleet.processes_on("r0h0")):
        tried = sorted({move["vm"] for move in moves(fleet)})
        return f"after 100 s r0h0 is not empty, and all {len(moves(fleet))} moves were for {tried}: {fleet.story(job)}"


main(check)

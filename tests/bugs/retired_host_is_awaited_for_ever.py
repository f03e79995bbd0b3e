"""An empty host is taken out of the hosts file and switched off, as the documents say. Every later leader waits for it.

So a guest that dies while there is no leader is never called lost, and `ferry roll all` never ends by itself.
Nothing removes the host, short of declaring it dead or a power probe that still knows it.

Promise: "take it out only once it is empty or dead" (controller.md:62); "The hosts of the cell are those of the hosts file" (fleet.md, Evidence).
Cause: a host with a stored record counts as real even when it is not listed (observer.cc:276), and covers() takes it (jobs.cc:263).

With `declared_dead` as an argument the host is also declared dead.
"""

from fleet import *


def check():
    fleet = Fleet(power_probe=False, flags={"patch-command": "true", "presume-lost-after-s": 10})
    fleet.start()
    fleet.boot("vm", "r0h0")
    lines = credentials.HOSTS_FILE.read_text().splitlines(keepends=True)
    credentials.HOSTS_FILE.write_text(
        "".join(line for line in lines if not line.startswith("r1h1 "))
    )
    fleet.hosts["r1h1"].power_off()
    if "declared_dead" in sys.argv:
        until(
            lambda: fleet.ferry("host declare-dead r1h1 --yes").returncode == 0, "the declaration"
        )
    restart = fleet.controllers["c0"].crash()
    assert fleet.reboot("r0h0") == ["vm"]
    restart()
    if not within(30, lambda: fleet.get("vms/vm")["state"] == "lost"):
        vm = fleet.get("vms/vm")
        return f"every listed host answers, and the dead guest is {vm['state']}: {vm.get('reason')}"


main(check)

"""A host whose agent names another rack than the hosts file is silently left out of its rack's evacuation, which exits with 0.

Promise: controller.md, the hosts file has "every host, with its rack and cell"; P58 and P40; P89, all that needs attention is listed.

Scene: the hosts file has r0h1 in rack r0. Its agent.toml still says rack = "r1", as the shipped example does. Nothing needs attention.
`ferry evacuate r0` completes, and r0h1 still runs its guest.

Cause: Observer::note_boot takes the rack from each report, and list_hosts uses the file's only until then. A wrong cell is refused, and a wrong rack is never compared.

The argument `control` gives the agent the right rack.
"""

from fleet import *


def check():
    fleet = Fleet()
    if sys.argv[1:] != ["control"]:
        fleet.hosts["r0h1"].flags["rack"] = "r1"
    fleet.start()
    fleet.boot("db", "r0h1")
    time.sleep(3)
    if "Nothing needs attention" not in fleet.concerns():
        return None
    done = fleet.ferry("evacuate r0 --timeout 60")
    if done.returncode != 0 or not fleet.processes_on("r0h1"):
        return None
    return "nothing needs attention and 'evacuate r0' exited with 0, but r0h1, which the hosts file has in r0, runs db"


main(check)

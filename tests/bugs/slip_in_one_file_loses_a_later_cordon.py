"""One controller's hosts file gives a host to another cell for a moment. What is confirmed of that host afterwards is undone by the next election.

    cordon    the host once came to its cell cordoned, and was uncordoned there. A cordon after the slip is lost
    reboot    (with cordon) only the host itself still remembers that cordon, so after a reboot it takes guests
    uncordon  the host is cordoned during the slip. An uncordon after it is undone
    control   (with either) there is no slip

Breaks P15, P45, P46 and P105. Cause: the other cell keeps a copy of the host's record, which its own cell first sees at its next election.
`take_over` (controller/cells/arrivals.cc) orders the two by `times_lifted`, which counts only a lifting of a cordon that the host
arrived with, and forgets even that when the host is closed again.
"""

import signal

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(controllers=3, racks_per_cell=1)
    fleet.start()
    first, host = credentials.HOSTS_FILE.read_text(), fleet.hosts["r0h0"]
    shown = lambda: [one for one in fleet.get("hosts")["items"] if one["id"] == "r0h0"]
    cells = lambda: cells_with(fleet, "r0h0")
    write = lambda cell: credentials.HOSTS_FILE.write_text(
        first.replace("r0h0 r0 cell0", f"r0h0 r0 {cell}")
    )

    def leaders():
        known = [cell for cell in fleet.get("status")["cells"] if cell["available"]]
        names = {f"cell{number}": cell.get("leader") for number, cell in enumerate(known)}
        return len(set(names.values())) == 2 and names

    def order(what, state, **body):
        fleet.post(f"hosts/r0h0/{what}", **body)
        until(lambda: shown()[0]["state"] == state, f"r0h0 to be {state}", 30)

    fleet.boot("vm", "r0h0")  # or the host would be called safe, and stay closed by itself
    order("cordon", "cordoned", reason="at first")
    home, other = "cell0", "cell1"
    if "cordon" in sys.argv:
        home, other = other, home
        write(home)
        reload_controllers(fleet)
        host.flags["cell"] = home
        host.restart()
        until(lambda: cells() == [home] and all_hosts_heard(fleet), "r0h0's new cell", 60)
        order("uncordon", "in_service")

    until(leaders, "the cells to have different leaders", 60)
    time.sleep(3)
    led_by = until(leaders, "the cells to have different leaders", 60)
    if not CONTROL:
        write(other)
        fleet.controllers[led_by[other]].process.send_signal(signal.SIGHUP)
        until(lambda: other in cells(), "the slip", 60)
        write(home)
        reload_controllers(fleet)
        until(lambda: cells() == [home], "the slip to be mended", 60)
    time.sleep(3)

    if "cordon" in sys.argv:
        order("cordon", "cordoned", reason="bad memory")
    else:
        order("uncordon", "in_service")
    time.sleep(2)
    told = lambda: (
        shown()[0]["state"].replace("safe_to_reboot", "cordoned"),
        shown()[0].get("reason"),
    )
    before = told()
    crash = fleet.fault("crash", until(leaders, "the leaders", 60)[home])
    time.sleep(1)
    crash.end()
    until(lambda: all_hosts_heard(fleet), "the next leader", 60)
    if "reboot" in sys.argv:
        fleet.reboot("r0h0")
        until(lambda: state_of(fleet, "vm") == "lost", "the host's return", 60)
    time.sleep(3)
    if (now := told()) != before:
        request = {"id": "new", "host": "r0h0", "memory_mib": 16, "vcpus": 1}
        status = fleet.call("POST", "/v1/vms", request)[0]
        return (
            f"r0h0 was {before}, as was confirmed. After an election it is {now}, "
            f"and a new guest for it gets {status}"
        )


main(check)

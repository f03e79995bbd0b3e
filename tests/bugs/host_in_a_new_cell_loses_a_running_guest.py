"""A host with a guest is given to another cell. The guest is listed twice, and is later reported lost while it runs.

The new cell evacuates the host and it is rebooted. The old cell's probe finds it off, and calls the guest lost.
`control` empties the host first, as controller.md advises ("or both will list its guests"); nothing enforces that.

Breaks "Lost needs evidence" and "no wrong or outdated answer" (tests/audit/README.md).
Cause: observer.cc (list_hosts) keeps a host that the file has given away, with its guests, and still probes it.
"""

import signal

from admitted_rig import *


def evacuate(fleet):
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"])["id"]
    until(
        lambda: fleet.get(f"jobs/{job}")["state"] in ENDED or not fleet.processes_on("r0h0"),
        "the evacuation",
        60,
    )


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    fleet.boot("vm", "r0h0")
    if CONTROL:
        evacuate(fleet)
    host, other_cell = fleet.hosts["r0h0"], fleet.hosts["r1h0"].place.cell
    listed = credentials.HOSTS_FILE.read_text()
    credentials.HOSTS_FILE.write_text(
        listed.replace(f"r0h0 r0 {host.place.cell}", f"r0h0 r1 {other_cell}")
    )
    fleet.controllers["c0"].process.send_signal(signal.SIGHUP)
    host.flags |= {"cell": other_cell, "rack": "r1"}
    host.restart()
    time.sleep(5)
    shown = lambda: [(vm["cell"], vm["host"], vm["state"]) for vm in fleet.get("vms")["items"]]
    say(shown())
    if not CONTROL:
        evacuate(fleet)
    assert fleet.reboot("r0h0", down_s=6) == []
    time.sleep(3)
    if len(shown()) != 1 or shown()[0][2] != "running":
        return f"one guest, which runs, is listed as {shown()}; events that say lost: {len(events(fleet, 'kind=vm&state=lost'))}"


main(check)

"""A host is unplugged, and a clone of it runs at another address. Then the store is restored (`restore`), or its cell is merged (`cells`, `first`).

The clone must stay out: the guest must not be called lost, and the true host must get back in. Breaks P30.
With `control` the host has not rebooted in its other cell.
"""

import signal
import sys
import time

from admitted_rig import CONTROL, back_up, restore, runs_on, state_of
from fleet import Fleet, credentials, main, until, within


def give_to(fleet, cell, *hosts, unplugged=()):
    for name in hosts:
        fleet.hosts[name].flags["cell"] = cell
    lines = (f"{one.name} {one.place.rack} {one.flags['cell']}\n" for one in fleet.hosts.values())
    credentials.HOSTS_FILE.write_text("".join(lines))
    fleet.controllers["c0"].process.send_signal(signal.SIGHUP)
    for name in hosts:
        if name not in unplugged:
            fleet.hosts[name].restart()


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    host, clone = fleet.hosts["r1h0" if "first" in sys.argv else "r0h0"], fleet.hosts["r0h1"]
    shown = lambda: fleet.call("GET", f"/v1/hosts/{host.name}")[1]
    if "cells" in sys.argv:
        give_to(fleet, "cell1", "r0h0")
        until(lambda: (now := shown()).get("reachable") and now["cell"] == "cell1", "cell1", 60)
        if not CONTROL:
            boot = shown()["incarnation"]
            fleet.reboot("r0h0")
            until(
                lambda: shown().get("incarnation", boot) != boot
                and shown().get("state") == "in_service",
                "its return",
                60,
            )
    fleet.boot("web", host.name)
    if "restore" in sys.argv:
        back_up(fleet)
    power_on = clone.power_off()
    plug_in = fleet.filters.unplug([host.name])
    until(lambda: not shown().get("reachable", True), "its silence", 60)
    if "restore" in sys.argv:
        restore(fleet)
    else:
        give_to(fleet, "cell0", *{host.name, "r1h0", "r1h1"}, unplugged=[host.name])
    time.sleep(5)
    clone.flags["tls-dir"] = host.flags["tls-dir"]
    power_on()
    log = fleet.controllers["c0"].log_path.read_text
    is_lost = within(20, lambda: state_of(fleet, "web") == "lost")
    assert runs_on(fleet, host.name, "web")
    said = f"web is {state_of(fleet, 'web')}, {host.name} is {shown().get('state')} at {shown().get('address')}, refusals {log().count('another machine')}"
    if is_lost:
        return f"a guest that ran all along was called lost: {said}"
    if "restore" not in sys.argv:
        host.restart()
    plug_in()
    if not within(30, lambda: state_of(fleet, "web") == "running"):
        return f"the clone keeps the true host out for 30 s: {said}"


main(check)

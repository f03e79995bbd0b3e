"""A power probe asks both of a host's outlets, and prints `off` and then `on`. The host, which is only cut off, is called dead, and its running guest lost.

controller.md: it "prints `on` or `off` and exits with 0. Anything else [...] means that it doesn't know". Breaks P30 and P49.
With `control` the same two words are on one line.
"""

from promise_scenes import *


def check():
    asked = sandbox.ROOT / "asked"
    words = "off on" if CONTROL else r"off\non"
    probe = shell_script("probe", f"echo >>{asked}; printf '{words}\\n'")
    fleet = Fleet(racks=1, hosts_per_rack=2)
    fleet.start()
    fleet.boot("db", "r0h0")
    for controller in fleet.controllers.values():
        controller.flags["power-probe"] = probe
        controller.restart()
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    asked.write_text("")
    system.freeze(fleet.hosts["r0h0"].process.pid)
    is_lost = lambda: fleet.get("vms/db")["state"] == "lost"
    until(lambda: is_lost() or len(asked.read_text()) >= 3, "the probe to be asked", 60)
    if is_lost() and runs_on(fleet, "r0h0", "db"):
        return "the probe printed 'off' and 'on', and db, which runs, is shown as lost"


main(check)

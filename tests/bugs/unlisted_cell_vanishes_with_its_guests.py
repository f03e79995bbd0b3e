"""A hosts file that was cut short lacks a cell. Its running guest is said not to exist, also after the controller's restart."""

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(racks_per_cell=1)
    fleet.start()
    fleet.boot("vm", "r1h0")
    lines = credentials.HOSTS_FILE.read_text().splitlines(keepends=True)
    credentials.HOSTS_FILE.write_text("".join(line for line in lines if "cell1" not in line))
    reload_controllers(fleet)
    if within(5, lambda: state_of(fleet, "vm") == 404):
        return f"r1h0 runs {fleet.processes_on('r1h0')}, and the API says 404"
    fleet.controllers["c0"].restart()
    if not within(30, lambda: state_of(fleet, "vm") == "running"):
        return f"after a restart, the running guest is {state_of(fleet, 'vm')}"
    if within(12, lambda: state_of(fleet, "vm") == 404):
        return "the running guest was shown after a restart, and has vanished again"
    assert "hosts file" in fleet.get("hosts/r1h0")["reason"]


main(check)

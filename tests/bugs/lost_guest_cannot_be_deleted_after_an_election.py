"""After any election, the runbook's deletion of a lost guest never ends if its host was declared dead, even once that host is out of the hosts file.

Breaks P27, a deletion is carried out with no further request; P48, a declaration of death shows in every later read; and runbook.md, Guests are lost.
`ferry status` then calls the host silent, and says that its guests "may well be running".

Scene: there is no power probe. A host dies, is declared dead, and is taken out of the hosts file. The controller is restarted, and the lost guest deleted.
With `control` the controller is not restarted.

Cause: Judge::has_answered (core/fleet/status/judge_guests.cc) does not count a death that only the store remembers, so nothing is ever "left".
"""

from admitted_rig import *
from stolen_key import reload_controllers


def check():
    fleet = Fleet(racks=1, power_probe=False)
    fleet.start()
    fleet.boot("db", "r0h0")
    fleet.hosts["r0h0"].power_off()
    until(lambda: fleet.ferry("host declare-dead r0h0 --yes").returncode == 0, "its death", 30)
    until(lambda: state_of(fleet, "db") == "lost", "the loss", 30)
    hosts = credentials.HOSTS_FILE
    hosts.write_text(hosts.read_text().replace("r0h0 r0 cell0\n", ""))
    reload_controllers(fleet)
    time.sleep(1)
    if not CONTROL:
        fleet.controllers["c0"].restart()
    until(lambda: fleet.get("hosts/r0h1")["reachable"], "the other host", 60)
    if fleet.ferry("vm delete db --yes --timeout 20").returncode != 0:
        said = " ".join(fleet.concerns().partition("Needs attention:")[2].split())
        return (
            f"after 20 s the lost guest is still {state_of(fleet, 'db')}; the status said: {said}"
        )


main(check)

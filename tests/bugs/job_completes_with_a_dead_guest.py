"""An evacuation's first guest dies with its new host's power, some seconds before the job ends. There is no power probe.

The leader knows that the host is silent, and shows the guest as `unknown`. Yet the job is `completed`, with no guest lost or
sick and no reason, and `ferry evacuate` exits with 0. It stays so when the loss is proven.
With `control` the host is back before the job ends. Promises: P88, P60 and P40.
"""

import sys
import time

from fleet import ENDED, Fleet, main, until, within


def check():
    fleet = Fleet(host_link_mbit=100, power_probe=False)
    fleet.start()
    fleet.boot("db", "r0h0", mib=8, more={"host_selector": "name!=r0h1,name!=r1h1", "priority": 9})
    fleet.boot("big", "r0h0", mib=160, more={"host_selector": "name!=r1h0"}, zero_percent=0)
    command = fleet.ferry("evacuate r0h0 --fill", wait=False)
    state = lambda: ((vm := fleet.get("vms/db"))["state"], vm["host"])
    job = lambda: fleet.get("jobs")["items"][0]
    until(lambda: state() == ("running", "r1h0"), "the first move", 60)
    power_on, died = fleet.hosts["r1h0"].power_off(), time.time()
    if "control" not in sys.argv:
        within(60, lambda: job()["state"] in ENDED)
    shown = state()[0]
    power_on()
    until(lambda: state()[0] == "lost" and job()["state"] in ENDED, "the loss", 90)
    text, view = command.communicate()[0], job()
    assert view["ended_at"] > died + 5, "the job ended too soon"
    if view["state"] == "completed":
        return (
            f"db died {view['ended_at'] - died:.0f} s before its job ended, and was {shown} then. It is now lost, but the job is completed with "
            f"{view['vms']['lost']} lost and the reason {view.get('reason')}, and the command exited with {command.returncode}: {text.splitlines()[-1]}"
        )


main(check)

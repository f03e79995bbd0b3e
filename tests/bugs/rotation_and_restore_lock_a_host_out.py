"""After a rotation and a restore, the one host of a cell that has not rebooted is refused, and shown as silent.

Breaks P17, P21 and P49.

Scene: a backup is taken, the cell has some elections, and the authority is rotated as security.md says. A power cut then takes the controllers
and the other host, and the backup is restored. The remaining host is reached only after the election, and its proof of its term is signed by the retired authority.
With `control` there is no rotation.
"""

import http.client

from admitted_rig import BACKUP, all_hosts_heard, back_up
from fleet import main, until, within
from promise_scenes import FOLDER, KeyedFleet, leader_of
from tests.lab.plan.topology import METRICS_PORT
from tool_scenes import CONTROL, say


def check():
    fleet = KeyedFleet(racks=1, hosts_per_rack=2, controllers=1)
    fleet.start()
    controllers = list(fleet.controllers.values())
    await_store = lambda: until(lambda: controllers[0].store_status() == "whole", "the store", 60)
    fleet.boot("a", "r0h0", 4)
    await_store()
    back_up(fleet)
    for _ in range(3):
        leader_of(fleet).restart()
        until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    for step in () if CONTROL else ("trust", "switch", "retire"):
        until(lambda: fleet.ferry(f"keys rotate {FOLDER} {step}").returncode == 0, step, 60)
        fleet.api.read_authority()
        for controller in controllers if step != "retire" else ():  # the power cut restarts them
            controller.stop_store()
            controller.boot()
            await_store()
        until(lambda: all_hosts_heard(fleet), "the hosts", 60)
        for controller in controllers:
            fleet.install(controller.name)
    cut = fleet.fault("cut", "r0h0")
    power_on = [machine.power_off() for machine in (*controllers, fleet.hosts["r0h1"])]
    done = controllers[0].ask_store("recover", "--others-are-gone", "--from", BACKUP)
    assert done.returncode == 0, done.stderr
    for switch in power_on:
        switch()
    until(lambda: fleet.get("hosts/r0h1")["reachable"], "the other host", 90)
    cut.end()
    if not within(35, lambda: all_hosts_heard(fleet)):
        link = http.client.HTTPConnection(controllers[0].place.address, METRICS_PORT)
        link.request("GET", "/metrics")
        say([line for line in link.getresponse().read().splitlines() if b'"term"' in line])
        return f"r0h0 runs, and reaches the controllers, but is {fleet.get('hosts/r0h0')['reason']}"


if __name__ == "__main__":
    main(check)

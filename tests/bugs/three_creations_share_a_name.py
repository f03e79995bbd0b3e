"""Three requests race to create one name, and two of them succeed, in different cells.

Scene: the first has reserved the name and searched the cells when its controller stalls. The second, for the same cell, can't
reach the other cell's leader, and fails. The third is for that other cell. With `control` the second is not sent.

Cause: requests for one cell shared a reservation (controller/api/create_vm.cc), which the second erased as it failed.
"""

from concurrent.futures import ThreadPoolExecutor

from admitted_rig import *
from tests.lab.plan.topology import CONTROL_PORT

STEP_S = 0.15  # well within a controller's lease


def create(controller, name, host, mib):
    tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
    headers = {"Authorization": "Bearer " + credentials.ADMIN_TOKEN.read_text().strip()}
    link = http.client.HTTPSConnection(controller.place.address, API_PORT, timeout=60, context=tls)
    body = {"id": name, "host": host, "memory_mib": mib}
    link.request(
        "POST", "/v1/vms", json.dumps(body), headers | {"Content-Type": "application/json"}
    )
    return link.getresponse().status


def create_without(leader, controller, name):
    rule = f"ip daddr {leader.place.address} tcp dport {CONTROL_PORT} reject with tcp reset"
    table = "table ip away { chain out { type filter hook output priority 0; %s; }; }"
    with controller.on_its_network():
        system.run("nft", "-f", "-", script=table % rule)
    status = create(controller, name, "r0h0", 8)
    with controller.on_its_network():
        system.run("nft", "delete", "table", "ip", "away")
    return status


def race(fleet, name):
    """Returns the status of each request. The first goes one round trip at a time."""

    def leaders():
        cells = fleet.get("status")["cells"]
        return all(cell["available"] for cell in cells) and {
            cell["id"]: cell["leader"] for cell in cells
        }

    leading = until(leaders, "leaders", 60)
    slow = next(one for name, one in fleet.controllers.items() if name not in leading.values())
    others = [one for one in fleet.controllers.values() if one is not slow]
    far = fleet.controllers[leading["cell1"]]
    near = next(one for one in others if one is not far)
    create(slow, name + "-warm", "r0h0", 4096)  # so that its connections are open
    with ThreadPoolExecutor() as pool:
        wake = [other.pause() for other in others]
        first = pool.submit(create, slow, name, "r0h0", 8)
        time.sleep(STEP_S)  # it asks for its host's cell
        for step in ("the cell is named", "it reserves and searches", "no cell has the name"):
            stopped = others if step == "it reserves and searches" else [slow]
            woken, wake = wake, [one.pause() for one in stopped]
            for one in woken:
                one()
            time.sleep(STEP_S)
        second = None if CONTROL else create_without(far, near, name)
        third = create(far, name, "r1h0", 8)
        wake[0]()
        return first.result(), second, third


def check():
    fleet = Fleet(racks_per_cell=1, hosts_per_rack=1, controllers=3)
    fleet.start()
    for name in ("a", "b", "c"):
        statuses = race(fleet, name)
        say(name, statuses)
        hosts = [vm["host"] for vm in fleet.get("vms")["items"] if vm["id"] == name]
        if len(hosts) > 1:
            return f"the requests got {statuses}, and guests of one name are on {hosts}"
    # A request that was refused must leave no reservation behind.
    until(
        lambda: fleet.call("POST", "/v1/vms", {"id": "d", "memory_mib": 4096})[0], "a refusal", 60
    )
    for host in ("r0h0", "r1h0"):
        fleet.boot("d", host, 8)
        assert fleet.ferry(f"vm delete {fleet.get('vms/d')['uid']} --yes").returncode == 0


main(check)

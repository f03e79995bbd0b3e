"""A request is held up after its TLS handshake, and arrives once a later request has been confirmed. It must change nothing.

This is the scene of late_request_undoes_a_cordon with nothing left to the kernel's timers, for a client that is not `ferry`, and for
each kind of request that another can take back. Each is held at every controller, so at the leader and at those that pass it on.
One more waits in the socket of a frozen leader, and one is held across an election.

Breaks rolls.md (a cordon "lasts until uncordon") and cli.md ("Every request is safe to repeat").
With `control` each request is sent on a new connection, and must be obeyed.
"""

from promise_scenes import *


class Held:
    def __init__(self, controller, path, body=None):
        tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
        self.link = http.client.HTTPSConnection(
            controller.place.address, API_PORT, timeout=15, context=tls
        )
        self.path, self.body = path, body
        if not CONTROL:
            self.link.connect()

    def send(self):
        token = {"Authorization": "Bearer " + credentials.ADMIN_TOKEN.read_text().strip()}
        self.link.request("POST", "/v1/" + self.path, json.dumps(self.body or {}), token)
        return self

    def status(self):
        return self.link.getresponse().status


def check():
    fleet = Fleet(controllers=3, racks=1, hosts_per_rack=3)
    fleet.start()
    fleet.boot("db", "r0h1")
    obeyed = []

    def overtake(path, body, later):
        held = [Held(controller, path, body) for controller in fleet.controllers.values()]
        time.sleep(0.2)
        later()
        if any([one.send().status() < 300 for one in held]):
            obeyed.append(path)

    def delete_it():
        fleet.boot("gone", "r0h2")
        fleet.must("DELETE", "/v1/vms/" + fleet.get("vms/gone")["uid"])
        until(lambda: fleet.call("GET", "/v1/vms/gone")[0] == 404, "the deletion")

    cordon = lambda: fleet.post("hosts/r0h0/cordon")
    uncordon = lambda: fleet.post("hosts/r0h0/uncordon")
    overtake("hosts/r0h0/uncordon", {}, cordon)
    overtake("hosts/r0h0/cordon", {}, uncordon)
    overtake("jobs", {"kind": "evacuate", "hosts": ["r0h0"]}, uncordon)
    overtake(
        "vms/db/labels", {"set": ["a=old"]}, lambda: fleet.post("vms/db/labels", set=["a=new"])
    )
    overtake("vms", {"id": "gone", "host": "r0h2", "memory_mib": 8}, delete_it)
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h1"], not_before=time.time() + 3600)["id"]
    overtake(f"jobs/{job}/resume", {}, lambda: fleet.post(f"jobs/{job}/pause"))
    change = f"jobs/{job}/change"
    overtake(change, {"max_in_flight": 9}, lambda: fleet.post(change, max_in_flight=1))

    leader = leader_of(fleet)
    frozen = Held(leader, "hosts/r0h0/uncordon")
    other = next(one for one in fleet.controllers.values() if one is not leader)
    across = Held(other, "hosts/r0h0/uncordon")
    pause = fleet.fault("pause", leader.name)
    if not CONTROL:
        frozen.send()
    cordon()
    pause.end()
    if (frozen.send() if CONTROL else frozen).status() < 300:
        obeyed.append("an uncordon at a frozen leader")
    if across.send().status() < 300:
        obeyed.append("an uncordon across an election")

    if obeyed:
        return f"these were obeyed after a later request had been confirmed: {', '.join(obeyed)}"
    assert fleet.get("hosts/r0h0")["state"] != "in_service"
    assert fleet.get(f"jobs/{job}")["state"] == "paused"


main(check)

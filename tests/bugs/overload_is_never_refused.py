"""A controller takes any number of changes, so under overload they time out and are carried out anyway.

A frozen leader holds as many creations as a controller has places for. Further ones must be refused as
busy, and never be carried out, while a pause, a cancellation and an abort must be let in.
A deletion by a token that may not delete must get 403 all the same.
With `gone` the further clients hang up, and the leader is thawed in time for their turn.
"""

import itertools
import json
import select
import signal
import sys
import time

from control_scenes import Plane
from fleet import main, until

PLACES, LONGEST_WAIT_S = 128, 0.6
STOPS = ["/v1/jobs/j/pause", "/v1/jobs/j/cancel", "/v1/migrations/m/abort"]
NUMBERS = itertools.count()


def send(client, path, body):
    client.connection.request("POST", path, json.dumps(body), client.headers)


def create(clients):
    names = [f"new{next(NUMBERS)}" for _ in clients]
    for client, name in zip(clients, names):
        send(client, "/v1/vms", {"id": name, "memory_mib": 64})
    return names


def answer_to(client):
    response = client.connection.getresponse()
    return response.status, response.getheader("Retry-After"), json.load(response)


def overload(plane):
    """The further creations' names and answers, and those of the stops and the deletion. None if a place came free too soon."""
    plane.wait_until_whole()
    leader = plane.leaders()["a"]["leader"]
    asked = next(name for name in plane.addresses if name != leader)
    holders, further, stoppers, (probe,) = groups = [
        [plane.client(asked, timeout_s=60) for _ in range(count)] for count in (PLACES, 20, 3, 1)
    ]
    operator = plane.client(asked, "operator", timeout_s=60)
    groups.append([operator])
    for client in itertools.chain(*groups):
        client.get("/v1/jobs")

    def let_it_read():
        for _ in range(5):
            probe.call("GET", "/healthz")

    plane.signal(leader, signal.SIGSTOP)
    create(holders)
    let_it_read()
    names = create(further)
    for client, path in zip(stoppers, STOPS):
        send(client, path, {})
    operator.connection.request("DELETE", "/v1/vms/any", headers=operator.headers)
    if "gone" in sys.argv:
        while further:
            further.pop().connection.close()
    let_it_read()
    time.sleep(0 if "gone" in sys.argv else LONGEST_WAIT_S + 0.05)
    was_full = not select.select([client.connection.sock for client in holders], [], [], 0)[0]
    plane.signal(leader, signal.SIGCONT)
    answers = [list(map(answer_to, group)) for group in (further, stoppers, [operator], holders)]
    for client in itertools.chain(*groups):
        client.connection.close()
    return was_full and (asked, names, *answers[:3])


def check():
    plane = Plane(["a"])
    scene = until(lambda: overload(plane), "a full controller", 150)
    asked, names, refusals, stops, (deletion,) = scene
    if deletion[0] != 403:
        return f"an operator's deletion got {deletion}"
    for status, retry_after, answer in refusals:
        if (status, retry_after, answer.get("busy")) != (503, "1", True):
            return f"a creation beyond the controller's places got {status}: {answer}"
    if any("busy" in answer for _, _, answer in stops):
        return f"a request to stop work was turned away: {stops}"
    # Each of those had its turn before this one.
    plane.client(asked).insist("POST", "/v1/vms", {"id": "last", "memory_mib": 64})
    if made := set(names) & {vm["id"] for vm in plane.client().items("/v1/vms")}:
        return f"{len(made)} creations that were refused or given up were carried out"


main(check)

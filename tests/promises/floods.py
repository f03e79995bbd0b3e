"""More changes at once than a controller has places for. Each is a label with a key of its own, so none hides another."""

import contextlib
import functools
import threading
import time

WRITES = 168
TRIES = 4
KEYS = 12  # for each guest


def flood(recorder, draw, via, meanwhile=contextlib.nullcontext):
    """All connections are opened first. A few creations and requests to stop work come last."""
    uids = [uid for uid, vm in recorder.vms.items() if vm["state"] in ("running", "migrating")]
    if not uids:
        return
    requests = [
        (0, "tag", f"vms/{uid}/labels", uid, {"set": [f"tag{n}={next(recorder.serial)}"]})
        for uid, n in ((uids[i % len(uids)], i // len(uids) % KEYS) for i in range(WRITES))
    ]
    guests = [recorder.new_guest(draw) | {"memory_mib": 8} for _ in range(2)]
    requests += [(0.2, "create", "vms", guest["id"], guest) for guest in guests]
    stops = ("jobs/none/pause", "jobs/none/cancel", "migrations/none/abort")
    requests += [(0.2, "stop nothing", path, None, None) for path in stops]
    ready, go = threading.Barrier(len(requests) + 1), threading.Event()

    def send(draw, delay_s, op, path, subject, body):
        time.sleep(draw.random())
        recorder.exchange(via, "GET", "/healthz", None, {}, 2)
        ready.wait()
        go.wait()
        time.sleep(delay_s)
        for _ in range(TRIES if op == "tag" else 1):
            if recorder.call(draw, op, path, subject, body, via=via)["status"] != 503:
                break
            if op == "tag":  # a new value, so that each try can be judged by itself
                body = {"set": [f"{body['set'][0].split('=')[0]}={next(recorder.serial)}"]}
                time.sleep(1 + draw.random())

    threads = [recorder.spawn(send, *request) for request in requests]
    ready.wait()
    with meanwhile():
        go.set()
        time.sleep(2)
    for thread in threads:
        thread.join()
    recorder.listing(draw, "vm")


def flood_in_storms(draw, recorder):
    """Any controller is asked, and any fault may strike meanwhile."""
    while not recorder.over.wait(5 + draw.random() * 15):
        flood(recorder, draw, draw.choice(list(recorder.fleet.controllers)))


def flood_past_frozen_leaders(recorder, draw):
    """The changes that a controller has passed on fill its places, so it must refuse the rest."""
    cells = recorder.insist(draw, "show status", "status")["answer"].get("cells", [])
    leaders = sorted({cell["leader"] for cell in cells if cell.get("leader")})
    others = [name for name in recorder.fleet.controllers if name not in leaders]
    if leaders and others:
        flood(recorder, draw, others[0], functools.partial(recorder.injected, "pause", leaders))

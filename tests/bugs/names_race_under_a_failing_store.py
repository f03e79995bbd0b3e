"""Requests race for each name, in four cells and through three controllers, while the store fails.

No name may be given twice, no confirmed guest may be lost, and no request that was refused may be
carried out. With `mixed` one controller is of the previous release.
"""

import collections
import itertools
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from control_scenes import Plane
from fleet import main, until
from tests.integration.rigs import previous_release

CELLS = "abcd"
CLIENTS = 24


class Race:
    def __init__(self, plane):
        self.plane, self.numbers, self.is_over = plane, itertools.count(), False
        self.uids = collections.defaultdict(set)  # that were confirmed, by name
        self.refused = set()  # names and cells
        self.unsure = 0

    def run(self, controller):
        api = self.plane.client(controller)
        while not self.is_over:
            number, rival = divmod(next(self.numbers), len(CELLS))
            name, cell = f"new{number}", CELLS[(number + rival) % len(CELLS)]
            body = {"id": name, "memory_mib": 64, "cell": cell}
            status, answer = api.try_call("POST", "/v1/vms", body, {"Idempotency-Key": name + cell})
            if status == 201:
                self.uids[name].add(answer["uid"])
            elif status != 503 or "busy" in answer:
                self.refused.add((name, cell))
            elif "another request" not in answer["error"]:
                self.unsure += 1
                time.sleep(0.1)

    def await_progress(self):
        given = len(self.uids)
        until(lambda: len(self.uids) >= given + 20, "more names to be given", 90)

    def await_failures(self):
        unsure = self.unsure
        until(lambda: self.unsure >= unsure + CLIENTS, "requests to fail", 90)


def fail_the_store(race, store):
    race.await_progress()
    store.make_leader("s0")
    store.signal("s0", signal.SIGSTOP)  # what it holds may land once it is thawed
    race.await_progress()
    store.signal("s0", signal.SIGCONT)
    race.await_progress()
    for name in ("s1", "s2"):
        store.signal(name, signal.SIGSTOP)
    race.await_failures()
    for name in ("s1", "s2"):
        store.signal(name, signal.SIGCONT)
    race.await_progress()
    store.kill()
    race.await_failures()
    store.start()
    race.await_progress()


def check():
    plane = Plane(CELLS, {"c1": previous_release.PROGRAMS} if "mixed" in sys.argv else {})
    plane.store.wait_until_whole()
    race = Race(plane)
    with ThreadPoolExecutor(CLIENTS) as pool:
        clients = [pool.submit(race.run, f"c{index % 3}") for index in range(CLIENTS)]
        try:
            fail_the_store(race, plane.store)
            plane.kill(*plane.addresses)
        finally:
            race.is_over = True
        for client in clients:
            client.result()
    plane.start_controllers()
    plane.wait_until_whole()
    guests = plane.client().items("/v1/vms")
    listed = collections.defaultdict(set)
    for vm in guests:
        listed[vm["id"]].add(vm["uid"])
    assert race.refused, "no request met a guest of its name"
    if lost := [name for name, uids in race.uids.items() if not uids <= listed[name]]:
        return f"confirmed guests are missing: {lost[:5]}"
    if twice := [name for name, uids in listed.items() if len(uids) > 1]:
        return f"names were given twice: {twice[:5]}"
    if made := race.refused & {(vm["id"], vm["host"][0]) for vm in guests}:
        return f"refused requests were carried out: {sorted(made)[:5]}"


main(check)

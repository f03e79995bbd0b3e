"""Runs the chaos in a sandbox, and leaves its records. It judges nothing."""

import random
import threading
import time

from tests.lab.chaos import inspection
from tests.lab.chaos.clients import Clients
from tests.lab.chaos.intruder import Intruder
from tests.lab.chaos.fault_injector import SERIES, FaultInjector
from tests.lab.plan.scenario import PHASES
from tests.lab.run.runbook import StoreKeeper
from tests.lab.run.runner import SETTLE_S, BaseRunner

_EVACUATORS, _MOVERS, _BROWSERS, _REPLAYERS = 8, 3, 2, 4
_LAST_JOBS_S = 60
# With their default sizes these histories grow for half an hour, which would look like a leak.
_SHORT_HISTORY = {"events-kept": 10000, "migrations-kept": 500}


class ChaosRunner(BaseRunner):
    def __init__(self, plan, keep, narrator, dashboard_proxy):
        super().__init__(plan, PHASES, keep, narrator, dashboard_proxy)
        fleet, background = self._fleet, self._background
        for controller in fleet.controllers.values():
            controller.flags |= _SHORT_HISTORY
        self._bmc.serve_patch_command()
        self._fault_injector = FaultInjector(fleet, background, plan.scenario.seed)
        self._clients = Clients(fleet, self._bmc, self._observer, plan.guests, background.stopping)
        self._replayer = inspection.Replayer(fleet, plan.guests)
        self._intruder = Intruder(fleet, self._draws("lies"))
        self._finished = []  # an Event for each client

    def run(self, minutes):
        self._set_up(remember_disks=True)
        self._begin()
        end = time.monotonic() + 60 * minutes
        went_well = self._wait(lambda: time.monotonic() > end, float("inf"))
        self._narrator.say("no more faults")
        self._fault_injector.stop()
        self._clients.closing.set()
        went_well = went_well and self._wait(self._clients_are_done, _LAST_JOBS_S)
        self._mark("job_end", job_ended=went_well)
        self._wait(self._is_at_rest, SETTLE_S)
        self._background.stop()
        self.records.add("leftovers", hosts=self._leftovers())
        self._take_stock()

    def _begin(self):
        background, clients, fleet = self._background, self._clients, self._fleet
        self._observer.step()
        self._mark("job_start")
        self._narrator.job_began()
        background.every(0.2, self._observer.step)
        background.every(1, fleet.watch)
        background.every(0.5, StoreKeeper(fleet, self._narrator.say).step)
        background.every(3, self._fault_injector.age_a_disk)
        background.every(30, self._tell_progress)
        draws = self._draws("births")
        background.every(0.2, lambda: clients.replace_lost_guests(draws))
        for _ in range(_REPLAYERS):
            background.every(0, self._replayer.step)
        errands = [clients.evacuate_a_host] * _EVACUATORS + [clients.move_a_guest] * _MOVERS
        for number, errand in enumerate(
            errands + [clients.browse] * _BROWSERS + [clients.roll_two_hosts]
        ):
            self._finished.append(threading.Event())
            background.once(self._serve, errand, self._draws(number), self._finished[-1])
        for series in SERIES:
            background.once(self._fault_injector.run, series)
        background.every(0.1, self._intruder.step)
        background.every(1, clients.settle_conflicts)

    def _draws(self, client):
        return random.Random(f"{self._plan.scenario.seed}/client {client}")

    def _serve(self, errand, draws, gone_home):
        while not self._clients.closing.is_set():
            errand(draws)
        gone_home.set()

    def _clients_are_done(self):
        return all(gone.is_set() for gone in self._finished) and not self._clients.unreplaced()

    def _is_at_rest(self):
        if not self._settled():
            return False
        self._clients.reopen_closed_hosts()
        return not self._leftovers()

    def _leftovers(self):
        found = {h.name: inspection.leftovers(h) for h in self._fleet.hosts.values() if h.process}
        return {host: things for host, things in found.items() if things}

    def _tell_progress(self):
        self._narrator.say(
            f"{self._replayer.passed} replays passed, {self._fault_injector.count} faults,"
            f" {len(self._observer.lost)} guests lost"
        )

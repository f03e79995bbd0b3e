"""Four operators, each in a cell of their own, and a fifth who looks after the control plane."""

import dataclasses
import itertools
import time
import urllib.request

from tests.audit import run
from tests.audit.drills.moves import Evacuator, Timekeeper
from tests.audit.drills.patching import Roller, install_patch_command
from tests.audit.drills.silence import Coroner
from tests.audit.drills.upkeep import Janitor
from tests.audit.fault_injector import FaultInjector
from tests.lab.plan.topology import METRICS_PORT

_CEILING = 8
_PRESUME_S = 5


class Drills(run.Run):
    FLEET = dataclasses.replace(run.Run.FLEET, racks=8, power_probe=False)

    def __init__(self, folder, seed, mode):
        super().__init__(folder, seed, mode)
        fleet, flags = self._fleet, {"max-in-flight": _CEILING, "presume-lost-after-s": _PRESUME_S}
        flags["patch-command"] = install_patch_command()
        for controller in fleet.controllers.values():
            controller.flags |= flags
        cells = {place.name: place.cell for place in fleet.topology.hosts.values()}
        fleet.records.add("drills", ceiling=_CEILING, presume_s=_PRESUME_S, cells=cells)

        def hire(kind, cell):
            client = self._client(kind.__name__.lower())
            return kind(fleet, client, cell, mode, self._users.workloads)

        kinds = (Evacuator, Roller, Coroner, Timekeeper)
        self._operators = [hire(kind, f"cell{number}") for number, kind in enumerate(kinds)]
        self._janitor = janitor = hire(Janitor, None)
        background = [janitor.lend_a_token, janitor.recover_by_mistake, janitor.renew_a_certificate]
        self._upkeep = itertools.cycle(
            [janitor.back_up, *background, janitor.flood, janitor.upgrade]
        )
        # The other two operators bring their own faults.
        racks = list(fleet.topology.racks)[:4]
        self._fault_injector = FaultInjector(fleet, seed, self._busy.stopping, racks, deadly=False)

    def _create_guests(self):
        for operator in self._operators:
            operator.prepare()

    def _start_patcher(self):
        self._watching.every(0.1, self._operators[1].attend)

    def _start_load(self):
        for operator in self._operators:
            self._busy.every(0.5, operator.turn)
        self._repeat(self._busy, 0.5, self._users.turn_pages, "pager")
        self._busy.every(4, self._fault_injector.break_the_network)
        self._busy.every(4, self._fault_injector.break_a_host)
        self._busy.every(4, self._break_the_control_plane)

    def _break_the_control_plane(self):
        if self._amnesia_due.is_set():
            self._amnesia_due.clear()
            self._janitor.restore()
            self._users.forget_cursors()
        else:
            self._fault_injector.break_the_control_plane()
            next(self._upkeep)()
            self._fault_injector.wait_for_the_store()

    def _last_look(self):
        super()._last_look()
        for _ in range(5):
            places = self._fleet.topology.controllers.values()
            urls = (f"http://{place.address}:{METRICS_PORT}/metrics" for place in places)
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            pages = [opener.open(url, timeout=5).read().decode() for url in urls]
            self._fleet.records.add("scrapes", lines="\n".join(pages).splitlines())
            time.sleep(1)

"""One run: a fleet, clients and faults for some minutes, then calm, and a last look at it all."""

import contextlib
import functools
import threading
import time

from tests.audit.client import Client
from tests.audit.fault_injector import FaultInjector
from tests.audit.record import is_only_in_a_backup
from tests.audit.users import FINAL, POPULATION, Users
from tests.lab import system
from tests.lab.background import BackgroundWork
from tests.lab.errors import LabError
from tests.lab.fleet.deployment import Deployment
from tests.lab.plan.scenario import Fleet

_SETTLING_S = 120


class Run:
    FLEET = Fleet(
        racks=4,
        hosts_per_rack=3,
        racks_per_cell=2,
        controllers=3,
        host_memory_mib=288,
        host_link_mbit=200,
        rack_uplink_mbit=400,
    )

    def __init__(self, folder, seed, mode):
        self._fleet = fleet = Deployment(self.FLEET, keep=folder, seed=seed)
        self._client = functools.partial(Client, fleet=fleet, seed=seed)
        self._busy, self._watching = BackgroundWork(), BackgroundWork()
        self._users = Users(fleet, mode, self._busy.stopping)
        self._fault_injector = FaultInjector(
            fleet, seed, self._busy.stopping, list(fleet.topology.racks)
        )
        self._amnesia_due = threading.Event()
        places = {p.name: p.rack for p in fleet.topology.hosts.values()}
        mib = self.FLEET.host_memory_mib
        fleet.records.add("setup", seed=seed, mode=mode, racks=places, mib=mib)

    def run(self, minutes):
        self._populate()
        self._start_watchers()
        self._start_load()
        time.sleep(minutes * 36)
        if minutes >= 2:
            self._amnesia_due.set()
        time.sleep(minutes * 24)
        self._busy.stop()
        self._settle()
        self._watching.stop()
        self._last_look()

    def _populate(self):
        self._fleet.start()
        self._fault_injector.wait_for_the_store()
        self._create_guests()
        for machine in self._fleet.machines.values():
            machine.remember_disk()

    def _create_guests(self):
        client = self._client("founder")
        for _ in range(POPULATION):
            self._users.create(client)

    def _start_watchers(self):
        users = self._users
        for at in self._fleet.controllers:
            self._repeat(self._watching, 0.3, users.read, f"reader-{at}", at)
            self._repeat(self._watching, 0.3, users.follow_events, f"follower-{at}", at)
        self._start_patcher()
        self._watching.every(0.1, self._list_processes)
        self._watching.every(2, self._restart_the_dead)

    def _start_patcher(self):
        self._repeat(self._watching, 0.3, self._users.reboot_safe_hosts, "patcher", self._watching)

    def _start_load(self):
        users, fault_injector = self._users, self._fault_injector
        for name in ("mover-0", "mover-1", "mover-2", "mover-3"):
            self._repeat(self._busy, 0.2, users.migrate, name)
        self._repeat(self._busy, 1, users.empty_hosts, "operator-0", ["r0", "r2"])
        self._repeat(self._busy, 6, users.empty_hosts, "operator-1", ["r3"])
        self._repeat(self._busy, 0.5, users.tend, "owner")
        self._repeat(self._busy, 0.5, users.turn_pages, "pager")
        self._repeat(self._busy, 0.2, users.misbehave, "vandal")
        self._repeat(self._busy, 0.5, users.use_the_cli, "script")
        self._busy.every(1, fault_injector.break_the_network)
        self._busy.every(2, fault_injector.break_a_host)
        self._busy.every(2, self._break_the_control_plane)

    def _repeat(self, background, period_s, turn, name, *arguments):
        background.every(period_s, functools.partial(turn, self._client(name), *arguments))

    def _break_the_control_plane(self):
        if self._amnesia_due.is_set():
            self._amnesia_due.clear()
            self._fault_injector.lose_the_store()
            self._users.forget_cursors()
        else:
            self._fault_injector.break_the_control_plane()

    def _restart_the_dead(self):
        """Restarts programs that crashed, as systemd would. The crash is recorded, and fails the
        run.
        """
        for machine in self._fleet.watch():
            machine.start()

    def _list_processes(self):
        began = time.time()
        with contextlib.suppress(OSError):  # a power loss took a folder away meanwhile
            hosts = {name: host.guests() for name, host in self._fleet.hosts.items()}
            self._fleet.records.add("processes", began=began, hosts=hosts)

    def _settle(self):
        """With every fault healed, all jobs and moves must end by themselves."""
        client = self._client("closer")

        def calm():
            asked = ("jobs?limit=10000", "migrations?active=true", "vms", "hosts")
            jobs, moves, vms, hosts = (client.insist("GET", f"/v1/{p}")[1] for p in asked)
            open_jobs = [job for job in jobs.get("items", []) if job["state"] not in FINAL]
            for job in open_jobs:
                if job["state"] in ("paused", "halted"):
                    client.insist("POST", f"/v1/jobs/{job['id']}/resume")
            return (
                not open_jobs
                and moves.get("items") == []
                and all(
                    vm["state"] in ("running", "lost", "failed") or is_only_in_a_backup(vm)
                    for vm in vms.get("items", [])
                )
                and all(h["reachable"] and not h["safe_to_reboot"] for h in hosts.get("items", []))
            )

        with contextlib.suppress(LabError):  # the checker says what is left over
            system.wait_until(calm, "calm", _SETTLING_S, 1)
        time.sleep(2)

    def _last_look(self):
        client, fleet = self._client("closer"), self._fleet
        for kind in ("vms", "jobs", "migrations", "hosts", "events"):
            after = "&after=start" if kind == "events" else ""
            client.insist("GET", f"/v1/{kind}?limit=10000{after}", last=kind)
        for host in fleet.hosts.values():
            for vm, generation, _ in host.guests():
                replay = host.verify(vm, generation, self._users.workloads.get(vm))
                fleet.records.add("replays", host=host.name, vm=vm, generation=generation, **replay)
        fleet.watch()
        fleet.collect_guest_records()

"""Runs one scenario in a sandbox, and leaves its records. It judges nothing."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from tests.lab import sandbox
from tests.lab.background import BackgroundWork
from tests.lab.fleet import credentials
from tests.lab.fleet.bmc import Bmc
from tests.lab.fleet.deployment import Deployment
from tests.lab.network.cross_traffic import CrossTraffic
from tests.lab.linux.tenants import count_data_bytes
from tests.lab.plan.placement import PINNED_LABEL
from tests.lab.run import cores, director
from tests.lab.run.kernel_view import KernelView
from tests.lab.run.mappings import HugeMappings
from tests.lab.run.narrator import ClientWatch
from tests.lab.run.observer import Observer
from tests.lab.run.runbook import Inspector, JobKeeper, Patcher, StoreKeeper

# After the last fault, time for migrations to exchange their last messages, and for a dead host to
# be noticed.
SETTLE_S = 30
CLIENTS_LINGER_S = 2  # so that they also see the time just after the last move


class BaseRunner:
    """How any run begins and ends."""

    def __init__(self, plan, hold_points, keep, narrator, dashboard_proxy):
        self._plan = plan
        self._narrator = narrator
        self._dashboard_proxy = dashboard_proxy
        self._fleet = Deployment(
            plan.scenario.fleet, hold_points, keep, plan.scenario.seed, plan.has_linux
        )
        for controller in self._fleet.controllers.values():
            controller.whole_handover = plan.scenario.job.whole_handover
        self._has_pinned = any(group.never_move for group in plan.scenario.guests)
        if self._has_pinned:
            self._forbid_moves()
        self.records = self._fleet.records
        self._background = BackgroundWork()
        self._observer = Observer(self._fleet, narrator.say)
        self._bmc = Bmc(self._fleet, self._background, plan.scenario.job.patch_s, narrator.say)

    def _forbid_moves(self):
        policy = {"name": "pinned", "selector": PINNED_LABEL, "never_move": True}
        rules = sandbox.ROOT / "rules.json"
        rules.write_text(json.dumps({"policies": [policy | {"if_unmovable": "skip_host"}]}))
        for controller in self._fleet.controllers.values():
            controller.flags["rules-file"] = str(rules)

    def _show_blockers(self):
        for host in self._fleet.api.insist("GET", "/v1/readiness", None)["items"]:
            for finding in host["readiness"].get("findings", []):
                if finding["blocks"]:
                    self._narrator.say(f"{finding.get('vm')} blocks {host['id']}")

    def _set_up(self, remember_disks):
        self.records.folder.joinpath("scenario.json").write_text(json.dumps(self._plan.document))
        plan, fleet = self._plan, self._fleet
        self._narrator.say(
            f"starting {len(fleet.hosts)} hosts and {len(fleet.controllers)} controllers"
        )
        fleet.start()
        address = self._dashboard_proxy.open(fleet.topology, credentials.READ_ONLY_TOKEN)
        self._narrator.say(f"dashboard: {address}")
        self._narrator.say(f"booting {len(plan.guests)} guests")
        fleet.create(plan.guests)
        self._measure_real_vms()
        self._show_virsh()
        if self._has_pinned:
            self._show_blockers()
        if remember_disks:
            for machine in fleet.machines.values():
                machine.remember_disk()
        self._background.once(KernelView(fleet).follow, self._background.stopping)
        time.sleep(plan.scenario.job.warmup_s)

    def _show_virsh(self):
        if self._fleet.tenants and len(self._plan.guests) == 1:
            for host in filter(lambda host: host.undisturbed, self._fleet.hosts.values()):
                listed = " ".join((host.libvirt.virsh("list", "--all") or "").split())
                self._narrator.say(f"virsh list --all on {host.name}: {listed or 'no domain'}")

    def _measure_real_vms(self):
        for host in self._fleet.hosts.values():
            for vm, _, pid in host.guests():
                if self._plan.guests[vm].is_linux:
                    self._plan.measure(vm, data_bytes := count_data_bytes(pid))
                    self.records.add("images", vm=vm, data_bytes=data_bytes)

    def _mark(self, moment, **facts):
        self._fleet.watch()
        self._fleet.network.check()
        self.records.add("moments", moment=moment, sent=self._fleet.network.bytes_sent(), **facts)

    def _wait(self, condition, timeout_s):
        """Gives up at once if a program dies by itself, since the run has then failed."""
        deadline = time.monotonic() + timeout_s
        while not condition():
            self._background.raise_errors()
            if time.monotonic() > deadline or any(m.died for m in self._fleet.machines.values()):
                return False
            time.sleep(0.02)
        return True

    def _settled(self):
        """Whether no host has work under way, and the API agrees with the hosts."""
        time.sleep(0.3)
        reports = self._fleet.on_hosts(lambda host: host.ask() if host.powered else {})
        if any(report is None or report.get("migrations") for report in reports.values()):
            return False
        homes = {}
        for host in self._fleet.hosts.values():
            for vm, _, _ in host.guests():
                homes.setdefault(vm, []).append(host.name)
        return all(
            vm in self._observer.lost
            or (said["state"], [said["host"]]) == ("running", homes.get(vm))
            for vm, said in list(self._observer.latest.items())
        )

    def _take_stock(self):
        fleet = self._fleet
        self._observer.step()
        fleet.on_hosts(lambda host: host.record_counters(timeout_s=SETTLE_S))
        self._mark("end")
        self._narrator.say("checking every guest's memory")
        copies = [(host, *copy) for host in fleet.hosts.values() for copy in host.guests()]
        with ThreadPoolExecutor(max(2, os.cpu_count() // 2)) as pool:
            list(pool.map(lambda copy: self._examine(*copy), copies))
        for vm, guest in self._plan.guests.items():
            if guest.group.disk_mib and vm in self._observer.lost:
                self.records.add("lost_disks", vm=vm, verdict=fleet.check_saved_writes(guest))
        fleet.collect_guest_records()

    def _examine(self, host, vm, generation, pid):
        replay = None
        if vm not in self._observer.lost:
            replay = self._fleet.verify(host, self._plan.guests[vm], generation)
        self.records.add(
            "copies", host=host.name, vm=vm, generation=generation, pid=pid, replay=replay
        )


class Runner(BaseRunner):
    def __init__(self, plan, keep, narrator, dashboard_proxy):
        hold_points = director.hold_points(plan.scenario.faults)
        super().__init__(plan, hold_points, keep, narrator, dashboard_proxy)
        self._director = director.Director(plan, self._fleet, self._background, narrator.say)
        self._bmc.firmware = firmware = plan.scenario.firmware
        if firmware:
            self._bmc.serve_patch_command()
        self._job = JobKeeper(self._fleet, plan.scenario.job, may_halt=bool(firmware))

    def run(self):
        self._set_up(any(fault.disk == "old" for fault in self._plan.scenario.faults))
        mappings = HugeMappings(self._fleet, self._plan.to_move)
        self._background.every(0.5, mappings.step)
        tenants = self._plan.scenario.fleet.cross_traffic and CrossTraffic(self.records)
        self._begin_job()
        went_well = self._wait(self._job.ended.is_set, self._plan.scenario.timeout_s)
        self._mark("job_end", job_ended=went_well)
        if tenants:
            tenants.stop()
        self._director.job_ended()
        self._bmc.mend()
        if went_well:
            self._narrator.say("the job has ended")
            self._wait(self._director.finished, float("inf"))
            self._wait(self._settled, SETTLE_S)
            self._wait(mappings.step, SETTLE_S)
            time.sleep(CLIENTS_LINGER_S if self._fleet.tenants else 0)
            self._show_virsh()
        self._director.cut_short()
        self._background.stop()
        self._take_stock()
        self._observer.record_moves()
        self._observer.record_time_table()

    def _begin_job(self):
        fleet, job, say = self._fleet, self._plan.scenario.job, self._narrator.say
        self._observer.step()
        self._mark("job_start")
        self._narrator.job_began()
        say(f"{job.kind}: {' '.join(job.hosts)}, {len(self._plan.to_move)} guests to move")
        self._director.begin()
        self._background.every(cores.PERIOD_S, lambda: cores.record(self.records))
        self._background.once(self._follow_job)
        self._background.every(max(0.2, len(self._plan.guests) / 2000), self._observer.step)
        self._background.every(max(0.25, len(fleet.hosts) / 200), fleet.watch)
        self._background.every(0.5, StoreKeeper(fleet, say).step)
        self._background.every(0.25, lambda: self._narrator.progress(self._plan, fleet.migrations))
        if fleet.tenants and len(self._plan.guests) == 1:
            self._background.every(1, ClientWatch(fleet.tenants, self._observer, say).step)
        if job.kind == "evacuate":
            self._background.every(max(0.5, len(fleet.hosts) / 100), Inspector(fleet).step)
        elif not self._plan.scenario.firmware:
            self._background.every(0.1, Patcher(fleet, self._bmc, self._background).step)

    def _follow_job(self):
        self._job.step()
        self._background.every(max(0.02, len(self._plan.guests) / 4000), self._job.step)

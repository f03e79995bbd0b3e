"""Runs a fleet under concurrent clients and overlapping faults, and writes down all that happens.

It judges nothing: the rules do that, from the record alone. The record is a list of dicts, each with `is`:

    call      a request to one controller, or one run of the CLI: op, subject, value, asked, answered, status, answer
    fault     kind, targets; it took effect between `began` and `landed`, lasted at least until any `healing`, and was over by `ended`
    release   which release a machine starts from then on
    patch     one run of the patch command; hook: one of the command before or after a move
    health    one run of the health command that passed; ill: one that failed
    webhook   the ids of the events in one delivery
    calm      a time with no faults, and how soon guests, the API and the store were seen to work in it
    life      one guest process, from the kernel's process list and the guest's own record
    loss      the whole store was emptied, restored from a backup, or given its old disks
    slip      the hosts file gave a host to the wrong cell
    late      a request of the CLI's that the network held, and delivered after the CLI had gone to another controller
    domain    plain libvirt ran a domain on a host: its QEMU was there from `began` until `last_seen`, and had ended by `gone`
    reading   a real VM's client read all of its keys back
    detour    a split guest's two hosts were cut apart, until its move ended or the time ran out
    mark      a copy of a local disk had one mark, from `since` to `until`
    copy      the verifier's word on the disk that a process left behind
    local_vm  a real VM was given a local disk; base: a base was on that host, and last_base: what is there in the end
    files     each copy of such a disk in the end, and how many of its blocks lack a confirmed write
    rest      the end: every process, its replay, and the jobs that would not end
"""

import contextlib
import http.client
import http.server
import itertools
import json
import os
import random
import select
import shutil
import signal
import socket
import ssl
import struct
import threading
import time
import traceback
from pathlib import Path

from tests.bugs.fleet import ENDED, Fleet, in_background, shell_script, within
from tests.integration.rigs import previous_release
from tests.lab import sandbox, system
from tests.lab.check import guest_record
from tests.lab.fleet import credentials
from tests.lab.fleet.host import GUEST_RECORD_DIR
from tests.lab.linux import newer_qemu
from tests.lab.plan import placement, scenario
from tests.lab.plan.topology import API_PORT, MAIN
from tests.promises import disk_watch, floods, local_files

OPERATOR_ADDRESS = "10.0.0.1"  # of this process, on the lab's network
HOST_MIB = 160
REAL_MIB = 256
POPULATION = 14
STORM_S = 25
RUNS, HEALTH, HOOKS = sandbox.ROOT / "runs", sandbox.ROOT / "health", sandbox.ROOT / "hooks"
ILL, GIVEN = sandbox.ROOT / "ill", sandbox.ROOT / "given"
RULES = {"budgets": [{"name": "quorum", "selector": "tier=db", "max_moving": 1}]}
POLICIES = [
    {"name": "gold", "selector": "tier=gold", "notice_s": 2},
    {"name": "restless", "selector": "tier=restless", "whole_handover_ms": 0},
]
LIMITS = [
    {"name": "whole", "selector": "tier=whole", "never_split": True, "whole_handover_ms": 1000},
    {"name": "brief", "selector": "tier=brief", "max_lost_ms": 500},
]
# What --without can leave out. Each but the last two sets the scene of a known bug.
SCENES = (
    "killed_patch",
    "failed_patch",
    "bad_firmware",
    "outliving_image",
    "reboot_in_evacuation",
    "live_patch",
    "declare_dead",
    "faults",
)
# What --with can add.
EXTRAS = "late_request lost_store many_jobs real_vms enrolled defaults grey mixed policies".split()
EXTRAS += ["first_moves", "disks", "local_files", "limits"]
# Each of these is played after every calm.
INTERLUDES = "long_hang crowd wrong_cell old_store dead_pair detour dead_source lone_image".split()
INTERLUDES += ["dead_agent", "kept_cordon", "flood"]
EXTRAS += INTERLUDES
PARKING = (
    "r0h4",
    "r1h4",
)  # with many_jobs, these hosts stay out of the run, and the first holds the guests of the open jobs
PARKED = 210
BACKUP, SLOW_CHECK = sandbox.ROOT / "backup.db", sandbox.ROOT / "slow-check"
MOVE_KEYS = "id job vm vm_uid source destination state started_at ended_at pages_missing missing_ranges reason".split()
MOVE_KEYS += "cause mode whole forwarder blocked_vcpus".split()
EVENT_KEYS = "id kind message state job vm not_before".split()
JOB_KEYS = "id kind state reason request first_request halted held failures created_at ended_at cells vms".split()


def is_dead(vm):
    """Or the operator is told that it may have been deleted after the backup."""
    return vm["state"] in ("lost", "failed") or "restored backup" in vm.get("reason", "")


def is_parked(item):
    return item["id"] in PARKING or any(
        name.startswith("parked") for name in (item["id"], item.get("request", {}).get("vm", ""))
    )


def slim(op, answer):
    """Drops the figures that no rule reads, and of what is parked keeps only the number."""
    if "items" in answer and op != "enrol":
        items = [item for item in answer["items"] if not is_parked(item)]
        answer = answer | {"items": items, "parked": len(answer["items"]) - len(items)}
    keys = {"migration": MOVE_KEYS, "job": JOB_KEYS, "event": EVENT_KEYS}.get(
        op.split()[-1].rstrip("s")
    )
    if keys and "items" in answer:
        return answer | {
            "items": [{key: item[key] for key in keys if key in item} for item in answer["items"]]
        }
    return answer


class Recorder:
    def __init__(self, seed, mode, without, extras):
        self.extras, self.backed_up, self.storms = extras, None, 0
        self.mode, self.without, self.draw = mode, without, random.Random(seed)
        self.record, self.over, self.serial = [], threading.Event(), itertools.count(1)
        self.vms, self.hosts, self.jobs = {}, {}, {}  # the latest listings, by which clients choose
        self.wrote, self.links = threading.Event(), threading.local()
        self.formats = itertools.cycle(["qcow2", "raw"])  # of real VMs' local disks
        self.stage = None  # the thread that has the fleet to itself, if any
        self.processes, self.frozen, self.threads = {}, set(), []
        self.level, self.firmware, self.runs = "unpatched", "good", []
        RUNS.mkdir()
        GIVEN.mkdir()
        patch = f'echo "$FERRY_JOB/$FERRY_PATCH_LEVEL" >{GIVEN}/$$; '
        patch += f"touch {RUNS}/$1.$$; until test -s {RUNS}/$1.$$; do sleep 0.1; done"
        patch += f"; echo 'ferry: no reboot is pending'; exit $(cat {RUNS}/$1.$$)"
        flags = {"patch-command": shell_script("patch", patch), "default-mode": mode}
        self.by_hand = (
            seed % 11 < 3
        )  # no patch command: the client reboots the hosts that the roll offers
        if self.by_hand:
            del flags["patch-command"]
        sick = f"test $(($$ % 13)) = 0 && echo $1 $(date +%s.%N) >>{ILL} && exit 1; "
        sick *= "failed_patch" not in without
        flags["health-command"] = shell_script(
            "check",
            f"sleep 0.2; while test -e {SLOW_CHECK}; do sleep 0.1; done; {sick}echo $1 $(date +%s.%N) >>{HEALTH}",
        )
        self.policies = POLICIES * ("policies" in extras) + LIMITS * ("limits" in extras)
        rules = RULES | ({"policies": self.policies} if self.policies else {})
        flags["rules-file"] = shell_script("rules.json", json.dumps(rules)).split()[1]
        flags["webhooks"] = shell_script(
            "webhooks", f"all http://{OPERATOR_ADDRESS}:8080/ whsec_{'A' * 32}"
        ).split()[1]
        if seed % 5 < 3:  # one in ten of the commands before a move fails
            log = lambda step: f"echo $0 $1 $FERRY_MIGRATION {step} $(date +%s.%N) >>{HOOKS}"
            hook = f"{log('began')}; sleep 0.1; code=$(($$ % 10 == 0)); {log('$code')}; exit $code"
            flags |= {
                f"{when}-move-command": shell_script(when, hook) for when in ("before", "after")
            }
        shape = {
            "racks_per_cell": 2 if seed % 3 == 0 else 1,
            "power_probe": seed % 4 != 1,
            "fallback_mbit": 100 * (seed % 7 < 2),
        }
        flags["presume-lost-after-s"] = 5 if seed % 5 in (0, 4) else None
        real = bool({"real_vms", "enrolled", "first_moves", "local_files"} & set(extras))
        if "first_moves" in extras or "local_files" in extras:
            newer_qemu.mount()  # under emulation, the dirty log of QEMU 7.2 is not used
        shape["pools"] = "disks" in extras or "local_files" in extras
        size = {
            "hosts_per_rack": 4 + ("many_jobs" in extras),
            "host_memory_mib": HOST_MIB + 2 * REAL_MIB * real,
            "host_link_mbit": 600 if real else 150,
        }
        defaults = "defaults" in extras  # which the lab otherwise turns off
        self.fleet = Fleet(
            controllers=3, flags=flags, real_vms=real, forwarding=defaults, **size, **shape
        )
        for controller in self.fleet.controllers.values():
            controller.whole_handover = defaults
        self.busy = {
            name: threading.Lock() for name in self.fleet.machines
        }  # one fault at a time on its processes
        self.boots = {name: 0 for name in self.fleet.hosts if name not in PARKING}
        places = {}
        for name in self.boots:
            host = self.fleet.hosts[name]
            host.flags["labels"] = "side=" + "ab"[int(name[-1]) % 2]
            places[name] = {
                "rack": host.place.rack,
                "cell": host.place.cell,
                "label": host.flags["labels"],
            }
        if "many_jobs" in extras:
            self.fleet.hosts[PARKING[0]].flags["memory-mib"] = 4 * PARKED
        self.fleet.ferry(f"keys token {credentials.FOLDER} olga --role operator")
        operator = next(
            line.split()[2]
            for line in credentials.TOKENS.read_text().splitlines()
            if "olga" in line
        )
        self.tokens = {
            "admin": credentials.ADMIN_TOKEN.read_text().strip(),
            "operator": operator,
            "nobody": "x" * 32,
        }
        self.tokens["viewer"] = credentials.READ_ONLY_TOKEN.read_text().strip()
        if "mixed" not in extras:  # it is the token of a host that has no guests
            self.tokens["host"] = os.urandom(16).hex()
            with credentials.TOKENS.open("a") as file:
                file.write(f"host r9h9 {self.tokens['host']}\n")
        self.tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
        self.add(
            "fleet",
            seed=seed,
            mode=mode,
            hosts=places,
            host_mib=size["host_memory_mib"],
            extras=extras,
            began=time.time(),
            hooks=seed % 5 < 3,
            policies=rules.get("policies", []),
            **shape,
        )
        self.releases = random.Random(f"{seed}/releases")
        self.choose_releases(self.fleet.machines)

    def choose_releases(self, machines):
        """In a mixed fleet, each start of a machine's programs may be an upgrade or a going back."""
        for name in machines if "mixed" in self.extras else []:
            is_old = self.releases.random() < 0.4
            self.fleet.machines[name].programs = previous_release.PROGRAMS if is_old else None
            self.add("release", machine=name, is_old=is_old, time=time.time())

    def add(self, kind_of_entry, **facts):
        self.record.append(entry := {"is": kind_of_entry} | facts)
        return entry

    def spawn(self, task, *arguments):
        def guarded(draw):
            try:
                task(draw, *arguments)
            except Exception:
                self.add("error", text=traceback.format_exc())

        thread = threading.Thread(
            target=guarded, args=[random.Random(self.draw.random())], daemon=True
        )
        thread.start()
        return thread

    # Requests

    def await_turn(self):
        while self.stage not in (None, threading.current_thread()):
            time.sleep(0.05)

    def exchange(self, via, method, path, body, headers, timeout_s):
        link = vars(self.links).pop(via, None)
        try:
            if link is None:
                link = http.client.HTTPSConnection(
                    self.fleet.controllers[via].place.address,
                    API_PORT,
                    timeout=0.7,
                    context=self.tls,
                )
                link.connect()
                # A request that is given up is not sent again by the kernel.
                link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        except OSError:
            return "unsent", {}
        try:
            link.sock.settimeout(timeout_s)
            link.request(
                method,
                path if path.startswith("/") else "/v1/" + path,
                json.dumps(body) if isinstance(body, dict) else body,
                headers,
            )
            response = link.getresponse()
            status, text = response.status, response.read()
            vars(self.links)["headers"] = response.getheaders()
        except (OSError, http.client.HTTPException) as error:
            link.close()
            return None, {"error": repr(error)}
        if link.sock:
            vars(self.links)[via] = link
        try:
            return status, json.loads(text)
        except ValueError:
            return status, {"malformed": repr(text[:200])}

    def call(
        self, draw, op, path, subject=None, body=None, method=None, key=None, via=None, role="admin"
    ):
        """One request to one controller, whether or not that is well."""
        self.await_turn()
        via = via or draw.choice(list(self.fleet.controllers))
        method = method or ("GET" if op.split()[0] in ("list", "show") else "POST")
        headers = {
            "Authorization": "Bearer " + self.tokens[role],
            "Content-Type": "application/json",
        }
        asked = time.time()
        status, answer = self.exchange(
            via,
            method,
            path,
            body,
            headers | ({"Idempotency-Key": key} if key else {}),
            draw.choice([2, 4, 10]),
        )
        entry = {
            "op": op,
            "subject": subject,
            "value": body,
            "key": key,
            "path": path,
            "via": via,
            "role": role,
        }
        entry |= {
            "asked": asked,
            "answered": time.time(),
            "status": status,
            "answer": slim(op, answer),
        }
        if status == "unsent":
            return entry | {"status": None}
        if method != "GET" and status in (200, 201, 202):
            self.wrote.set()
        return self.add("call", **entry)

    def insist(self, draw, *arguments, tries=8, **keys):
        for _ in range(tries):
            if (entry := self.call(draw, *arguments, **keys))["status"] not in (None, 503):
                break
            time.sleep(draw.random() * 0.6)
        return entry

    def show(self, draw, noun, subject):
        entry = self.call(draw, f"show {noun}", f"{noun}s/{subject}", subject)
        return (
            entry["answer"]
            if entry["status"] == 200
            else {"gone": True}
            if entry["status"] == 404
            else {}
        )

    def order(self, draw, noun, subject, verb, body=None, tries=8):
        """A write, and at once a read of its subject from any controller."""
        entry = self.insist(draw, verb, f"{noun}s/{subject}/{verb}", subject, body, tries=tries)
        self.show(draw, noun, subject)
        return entry

    def listing(self, draw, noun, via=None, limit=10000, query=""):
        """Reads every page, and records them as one call."""
        first, items, after = None, [], ""
        while True:
            page = self.call(draw, f"list {noun}s", f"{noun}s?limit={limit}{query}{after}", via=via)
            first = first or page
            if page["status"] != 200:
                return None
            items += page["answer"]["items"]
            page["is"] = "page"
            if "next" not in page["answer"]:
                break
            after = "&after=" + page["answer"]["next"]
        whole = not query or (
            query == "&partial=true" and "unavailable_cells" not in page["answer"]
        )
        self.add(
            "call",
            **{k: v for k, v in page.items() if k != "is"}
            | {
                "asked": first["asked"],
                "whole": whole,
                "answer": {"items": items, "parked": page["answer"]["parked"]},
            },
        )
        if whole and noun != "migration":
            setattr(self, noun + "s", {item.get("uid", item["id"]): item for item in items})
        return items

    def cli(self, op, line, subject=None, value=None):
        self.await_turn()
        asked = time.time()
        done = self.fleet.ferry(line)
        status = {0: 200, 4: 400}.get(done.returncode)
        facts = {
            "op": op,
            "subject": subject,
            "value": value,
            "key": None,
            "path": line,
            "via": "cli",
            "role": "admin",
        }
        return self.add(
            "call",
            **facts,
            asked=asked,
            answered=time.time(),
            status=status,
            exit=done.returncode,
            answer={"text": done.text[-400:]},
        )

    # Clients

    def reader(self, draw, via):
        cursor = "start"
        while not self.over.wait(draw.random() * 0.25):
            what = draw.choice(
                "vm vm vm host host host job moves moves status events newest one one one".split()
            )
            if what in ("vm", "host", "job"):
                paged = what != "job" and "many_jobs" not in self.extras and draw.random() < 0.2
                self.listing(
                    draw,
                    what,
                    via,
                    3 if paged else 10000,
                    "&partial=true" if what != "job" and not paged and draw.random() < 0.3 else "",
                )
            elif what == "moves":
                self.listing(
                    draw,
                    "migration",
                    via,
                    query="" if draw.random() < 0.03 else "&active=true&partial=true",
                )
            elif what == "status":
                self.call(draw, "show status", "status", via=via)
                if draw.random() < 0.3:
                    self.call(draw, "list readiness", "readiness", via=via)
            elif what == "newest":
                self.call(draw, "list newest events", "events?limit=1", via=via)
            elif what == "events":
                page = self.call(draw, "list events", f"events?after={cursor}", cursor, via=via)
                cursor = (page["answer"].get("items") or [{"id": cursor}])[-1]["id"]
            elif known := list(getattr(self, (noun := draw.choice(["vm", "host", "job"])) + "s"))[
                -20:
            ]:
                subject = draw.choice(known)
                self.call(draw, f"show {noun}", f"{noun}s/{subject}", subject, via=via)

    def witness(self, draw):
        """Asks for a guest's moves as each copy of it appears, before a lost store can forget them."""
        explained = set()
        while not self.over.wait(0.1):
            for pid, process in self.living().items():
                if process["generation"] > 1 and pid not in explained:
                    query = f"&vm={process['vm']}&cell={self.record[0]['hosts'][process['host']]['cell']}"
                    if self.listing(draw, "migration", query=query) is not None:
                        explained.add(pid)

    def new_guest(self, draw):
        number = next(self.serial)
        workload = {
            "seed": number,
            "accesses_per_s": draw.choice([50, 300, 1000]),
            "write_percent": 60,
        }
        workload |= {
            "pattern": draw.choice(["zipf", "uniform", "sequential"]),
            "zero_percent": draw.choice([0, 50]),
            "zeroing_percent": 10,
        }
        request = {
            "id": f"vm{number}",
            "memory_mib": draw.choice([8, 16, 32]),
            "vcpus": draw.choice([1, 2]),
        }
        self.fleet.workloads[request["id"]] = workload
        tier = ["tier=db"] * (draw.random() < 0.3)
        if self.policies and not tier and draw.random() < 0.5:
            tier = [draw.choice(self.policies)["selector"]]
        if "disks" in self.extras and draw.random() < 0.6:
            request["disk_mib"] = draw.choice([2, 8])
            workload["disk_writes_per_s"] = draw.choice([20, 100, 300])
            workload["disk_flush_every"] = draw.choice([1, 16])
        return request | {"labels": [f"number={number}"] + tier, "workload": workload}

    def create(self, draw):
        request = self.new_guest(draw)
        request |= draw.choice(
            [
                {},
                {"host": draw.choice(list(self.boots))},
                {"anti_affinity": f"g{draw.randrange(5)}"},
                {"host_selector": "side=a"},
            ]
        )
        for _ in range(draw.choice([1, 1, 2])):
            self.insist(draw, "create", "vms", request["id"], request)
        self.show(draw, "vm", request["id"])

    def delete(self, draw, vm):
        self.insist(draw, "delete", f"vms/{vm['uid']}", vm["id"], method="DELETE")
        self.show(draw, "vm", vm["uid"])

    def tenant(self, draw):
        lost_since = {}
        while not self.over.wait(draw.random() * 1.5):
            vms = list(self.vms.values())
            for vm in vms:
                since = lost_since.setdefault(
                    (vm["uid"], vm["state"]), time.time() + draw.choice([0, 15, 35])
                )
                if is_dead(vm) and time.time() > since:
                    self.delete(draw, vm)
            if sum(not is_dead(vm) for vm in vms) < POPULATION:
                self.create(draw)
            elif "machine" in (vm := draw.choice(vms)):
                continue
            elif draw.random() < 0.6:
                self.delete(draw, vm)
            else:
                self.order(draw, "vm", vm["uid"], "verify")

    def label(self, draw, vm):
        body = {"set": [f"mark={next(self.serial)}"]}
        self.insist(draw, "label", f"vms/{vm['uid']}/labels", vm["uid"], body)
        self.show(draw, "vm", vm["uid"])

    def labeller(self, draw):
        while not self.over.wait(draw.random() * 3):
            if vm := self.any_guest(draw):
                self.label(draw, vm)

    def keep_linux(self, draw, bring):
        """Keeps one Linux VM, whose client writes and reads keys on one connection.

        `bring` makes a guest of it, and returns whether that may have worked.
        """
        tenants = self.fleet.tenants
        while not self.over.wait(1):
            number = next(self.serial)
            workload = scenario.Workload(pattern="zipf", write_percent=30, accesses_per_s=100)
            guest = placement.Guest(
                f"linux{number}",
                None,
                scenario.Group(kind="linux", memory_mib=REAL_MIB, workload=workload),
                number,
            )
            has_ended = lambda: (view := self.show(draw, "vm", guest.name)).get("gone") or view.get(
                "state"
            ) in ("lost", "failed", "deleting")
            is_brought = bring(draw, guest, [f"number={number}"], has_ended)
            while is_brought and not has_ended():
                if self.over.wait(5):
                    return
                reading = self.add(
                    "reading",
                    vm=guest.name,
                    time=time.time(),
                    verdict=tenants.verify(guest.name, 20),
                )
                if "first_moves" in self.extras and bring == self.enrol_linux:
                    self.urge_first_move(draw, guest.name, reading)
            tenants.forget(guest.name)

    def urge_first_move(self, draw, name, reading):
        """Once its keys have been read on another host, it makes way for a domain that has yet to move."""
        vm = self.show(draw, "vm", name)
        if vm.get("state") != "running":
            return
        if vm.get("foreign_qemu"):
            if job := self.submit(draw, {"kind": "migrate", "vm": name, "mode": "hybrid"}):
                self.follow(draw, job, 45, 0.02)
            return
        records = [self.own_record(pid) for pid, p in self.living().items() if p["vm"] == name]
        if any(
            own and own.incoming and own.runs and own.runs[0].start < reading["time"]
            for own in records
        ):
            self.delete(draw, vm)

    def emptiest_host(self):
        """Of those in service, if any is."""
        hosts = [host["id"] for host in self.hosts.values() if host["state"] == "in_service"]
        used = lambda host: sum(vm["memory_mib"] for vm in self.guests_on(host))
        return min(hosts, key=used, default=None)

    def domain_on(self, guest, host):
        hardware = {}
        if "local_files" in self.extras:
            hardware = local_files.give_disk(self, guest.name, host, next(self.formats))
        return self.fleet.tenants.domain_of(guest, **hardware)

    def create_linux(self, draw, guest, labels, has_ended):
        request = {"id": guest.name, "labels": labels}
        if "local_files" in self.extras:
            if not (host := self.emptiest_host()):
                return False
            request["host"] = host
        request["domain"] = self.domain_on(guest, request.get("host"))
        self.insist(draw, "create", "vms", guest.name, request)
        self.fleet.tenants.serve(guest, lambda: self.over.is_set() or has_ended())
        return True

    def start_domain(self, guest, name):
        """With plain libvirt. Returns its entry, which is kept true, or nothing if it did not start."""
        host, xml = self.fleet.hosts[name], sandbox.ROOT / f"{guest.name}.xml"
        xml.write_text(self.domain_on(guest, name))
        with self.busy[name]:
            if host.libvirt.virsh("define", xml) or host.libvirt.virsh("start", guest.name):
                return None
            qemu = os.pidfd_open(int((host.run_dir / f"libvirt/qemu/{guest.name}.pid").read_text()))
        now = time.time()
        entry = self.add("domain", vm=guest.name, host=name, began=now, last_seen=now, gone=None)

        def watch():
            while (before := time.time()) and not select.select([qemu], [], [], 0.05)[0]:
                entry["last_seen"] = before
            entry["gone"] = time.time()

        in_background(watch)
        return entry

    def enrol_linux(self, draw, guest, labels, _):
        """Boots it outside Ferry, on the emptiest host in service, and enrols it as it runs."""
        if not (domain := (host := self.emptiest_host()) and self.start_domain(guest, host)):
            return False
        self.fleet.tenants.serve(guest, lambda: self.over.is_set() or domain["gone"])
        request = {"hosts": domain["host"], "domains": guest.name, "labels": labels}
        patience = time.time() + 60
        while not domain["gone"] and time.time() < patience:
            for _ in range(draw.choice([1, 2])):
                self.insist(draw, "enrol", "enrolments", guest.name, request)
            time.sleep(1 + draw.random())
            if self.show(draw, "vm", guest.name).get("state") in ("running", "migrating"):
                return True
        domain["destroyed"] = time.time()
        with self.busy[domain["host"]]:
            self.fleet.hosts[domain["host"]].libvirt.virsh("destroy", guest.name)
        return False

    def park(self):
        """Books a move for tomorrow for each of some hundreds of idle guests."""
        for number in range(PARKED):
            self.fleet.post(
                "vms",
                id=f"parked{number}",
                host=PARKING[0],
                memory_mib=1,
                huge_pages=False,
                workload={"pattern": "idle"},
            )
        assert within(
            120,
            lambda: time.sleep(0.5)
            or len(self.fleet.get("vms?state=running&limit=1000")["items"]) == PARKED,
        )
        for host in PARKING:
            self.fleet.post(f"hosts/{host}/cordon")
        for number in range(PARKED):
            self.fleet.post(
                "jobs", kind="migrate", vm=f"parked{number}", not_before=time.time() + 86400
            )

    def submit(self, draw, request):
        """Each request has a bandwidth of its own, far above the links', by which its job can be recognised."""
        request |= {"bandwidth_mbit": 1000 + next(self.serial)}
        if "policies" in self.extras:
            request |= draw.choice([{}, {}, {"whole_handover_ms": 0}, {"whole_handover_ms": 1000}])
        key = f"key{request['bandwidth_mbit']}"
        if draw.random() < 0.1:
            self.call(
                draw,
                "dry run",
                "jobs",
                None,
                request | {"dry_run": True, "bandwidth_mbit": 1000 + next(self.serial)},
            )
        twin = draw.random() < 0.15 * (not self.stage) and self.spawn(
            lambda draw: self.call(draw, "submit", "jobs", None, request, key=key)
        )
        entry = self.insist(draw, "submit", "jobs", None, request, key=key)
        if twin:
            twin.join()
        if entry["status"] != 201:
            return None
        if draw.random() < 0.3:
            other = {"bandwidth_mbit": 1000 + next(self.serial)} if draw.random() < 0.3 else {}
            self.call(draw, "submit", "jobs", None, request | other, key=key)
        return entry["answer"]["id"]

    def follow(self, draw, job, patience_s, meddling, each_turn=lambda view: None):
        """Steers a job at random until it ends."""
        give_up = time.time() + patience_s
        while not self.over.wait(draw.random() * 0.6):
            view = self.show(draw, "job", job)
            if view.get("state") in ENDED:
                self.call(draw, "show report", f"vms?job={job}", job)
            if view.get("state") in ENDED or draw.random() < 0.1:
                self.call(draw, "show time", f"jobs/{job}/time", job)
            if view.get("state") in ENDED or view.get("gone"):
                return
            each_turn(view)
            if time.time() > give_up:
                self.order(draw, "job", job, "cancel")
            elif view.get("state") in ("paused", "halted") and draw.random() < 0.2:
                self.order(draw, "job", job, "resume")
            elif draw.random() < meddling:
                verb = draw.choice(
                    ["pause", "pause", "change", "change", "change", "abort"]
                    + ["cancel"] * (patience_s < 60)
                )
                if verb != "abort":
                    self.order(
                        draw,
                        "job",
                        job,
                        verb,
                        {"bandwidth_mbit": 1000 + next(self.serial)} if verb == "change" else None,
                    )
                elif moves := self.listing(draw, "migration", query=f"&active=true&job={job}"):
                    self.order(draw, "migration", moves[0]["id"], "abort", tries=1)

    def any_guest(self, draw):
        return draw.choice([vm for vm in self.vms.values() if vm["state"] == "running"] or [None])

    def mover(self, draw):
        while not self.over.wait(draw.random() * 2):
            if vm := self.any_guest(draw):
                open_hosts = [
                    h["id"]
                    for h in self.hosts.values()
                    if h["cell"] == vm["cell"] and h["state"] == "in_service"
                ]
                request = {"kind": "migrate", "vm": vm["id"]}
                if self.mode == "hybrid" and draw.random() < 0.2:
                    request["mode"] = "hybrid"
                request |= draw.choice(
                    [
                        {},
                        {},
                        {"destination": draw.choice(open_hosts or ["r0h0"])},
                        {"not_before": time.time() + 1},
                    ]
                )
                if job := self.submit(draw, request):
                    self.follow(draw, job, 20, 0.15)

    def reboot_if_safe(self, draw, host, by_cli=False, level=None):
        boot = self.boots[host]
        if by_cli:
            safe = self.cli("safe", f"host safe-to-reboot {host}", host)["exit"] == 0
        else:
            safe = self.show(draw, "host", host).get("safe_to_reboot")
        if not safe:
            return False
        time.sleep(draw.choice([0, 0, 0.5, 2]))
        with self.busy[host]:
            if boot == self.boots[host]:
                self.power_cycle(host, draw.uniform(0.3, 2), "safe", level)
        return True

    def evacuate(self, draw):
        hosts = draw.sample(list(self.boots), draw.choice([1, 2, 2, 3]))
        request = {"kind": "evacuate", "hosts": hosts} | draw.choice(
            [{}, {}, {"urgent": True}, {"max_in_flight": 1}, {"max_in_flight": 2, "fill": True}]
        )
        request |= draw.choice(
            [
                {},
                {},
                {},
                {"max_per_host": 1, "fill": True},
                {"destination_selector": "side=a"},
                {"not_after": time.time() + 1.5},
            ]
        )
        if not (job := self.submit(draw, request)):
            return
        left = set(hosts)

        def reboot_one(_):
            if left and self.reboot_if_safe(draw, host := draw.choice(sorted(left))):
                left.remove(host)

        early = draw.random() < 0.5 and "reboot_in_evacuation" not in self.without
        self.follow(draw, job, 30, 0.15, reboot_one if early else lambda _: None)
        for host in sorted(left):
            if draw.random() < 0.5 or not self.reboot_if_safe(draw, host):
                self.order(draw, "host", host, "uncordon")

    def roll(self, draw):
        if draw.random() < 0.8 or self.level == "unpatched":
            self.level = f"level{next(self.serial)}"
        self.firmware = (
            draw.choice(["good", "good", "good", "hangs", "kills"])
            if "bad_firmware" not in self.without
            else "good"
        )
        request = {
            "kind": "rolling",
            "hosts": [draw.choice(["all", "all", "r0", "r1"])],
            "patch_level": self.level,
            "soak_s": 1,
            "must_fit": False,
        }
        if "many_jobs" in self.extras:
            request["hosts"] = [
                host for host in self.boots if request["hosts"][0] in ("all", host[:2])
            ]
        request |= draw.choice(
            [{}, {"max_hosts_down": 1}, {"max_hosts_down": 2}, {"canary_hosts": 0, "soak_s": 0}]
        )
        if draw.random() < 0.25:
            del request["patch_level"]
        if "policies" in self.extras and draw.random() < 0.6:
            request |= {"max_hosts_down": 3, "max_hosts_down_per_rack": 1}

        def mend(view):
            for host in list(self.hosts.values()) if self.by_hand else []:
                if host["state"] == "patching" and host["safe_to_reboot"]:
                    if (
                        "patch_level" not in request
                        and draw.random() < 0.5
                        and "live_patch" not in self.without
                    ):
                        self.order(draw, "host", host["id"], "patched")
                    else:
                        self.reboot_if_safe(draw, host["id"], level=self.level)
            if draw.random() < 0.02:
                self.order(
                    draw, "host", draw.choice(list(self.boots)), draw.choice(["skip", "uncordon"])
                )
            for failure in view.get("failures", []):
                if not failure.get("skipped") and draw.random() < 0.2:
                    self.order(draw, "host", failure["host"], draw.choice(["retry", "skip"]))

        if job := self.submit(draw, request):
            self.follow(draw, job, draw.choice([15, 70, 70]), 0.05, mend)
        self.firmware = "good"

    def planner(self, draw):
        while not self.over.wait(draw.random() * 2):
            draw.choice([self.evacuate, self.evacuate, self.roll])(draw)

    def cordoner(self, draw):
        while not self.over.wait(draw.random() * 2):
            host = draw.choice(list(self.boots))
            for _ in range(draw.choice([1, 1, 2])):
                self.order(draw, "host", host, "cordon", {"reason": f"cordon {next(self.serial)}."})
                self.over.wait(draw.random() * 4)
            if draw.random() < 0.3:
                self.reboot_if_safe(draw, host)
                self.over.wait(draw.random() * 3)
            self.order(draw, "host", host, "uncordon")

    def caretaker(self, draw):
        """Declares silent hosts dead, rightly or not, and reopens those that have been out of service for long."""
        out_since = {}
        while not self.over.wait(0.5):
            for name, host in list(self.hosts.items()):
                if (
                    host["state"] == "unreachable"
                    and draw.random() < 0.1
                    and "declare_dead" not in self.without
                ):
                    self.order(
                        draw,
                        "host",
                        name,
                        "declare-dead",
                        draw.choice([None, {"incarnation": host.get("incarnation", "1")}]),
                        tries=2,
                    )
                if host["state"] not in ("cordoned", "safe_to_reboot", "quarantined"):
                    out_since.pop(name, None)
                elif time.time() > out_since.setdefault(name, time.time()) + (
                    5 if host["state"] == "quarantined" else 12
                ):
                    self.order(draw, "host", name, "uncordon", tries=1)
                    del out_since[name]
            for job in list(self.jobs.values()):  # such as one whose client never got an answer
                if (
                    job["state"] not in (*ENDED, "cancelling")
                    and time.time() > job["created_at"] + 80
                ):
                    self.order(draw, "job", job["id"], "cancel", tries=1)

    def create_by_cli(self, draw, prefix=""):
        request = self.new_guest(draw)
        request.pop("disk_mib", None)  # only the API takes it
        workload = ",".join(f"{key}={value}" for key, value in request["workload"].items())
        options = f"--memory {request['memory_mib']} --vcpus {request['vcpus']} --labels {','.join(request['labels'])} --workload {workload}"
        return self.cli(
            "create",
            f"{prefix}vm create {request['id']} {options} --timeout 30",
            request["id"],
            request,
        )

    def slow_path(self, draw):
        """Stands for a controller. It passes reads on at once, and keeps each write unanswered in the list that it returns."""
        held = []

        class Path(http.server.BaseHTTPRequestHandler):
            log_message = lambda *_: None

            def do_GET(request):
                status, answer = self.exchange(
                    draw.choice(list(self.fleet.controllers)),
                    "GET",
                    request.path,
                    None,
                    dict(request.headers),
                    2,
                )
                if isinstance(status, int):
                    text = json.dumps(answer).encode()
                    request.send_response(status)
                    for name, value in vars(self.links)["headers"]:
                        if name.lower() not in (
                            "content-length",
                            "connection",
                            "transfer-encoding",
                        ):
                            request.send_header(name, value)
                    request.send_header("Content-Length", len(text))
                    request.end_headers()
                    request.wfile.write(text)

            def do_POST(request):
                body = request.rfile.read(int(request.headers["Content-Length"] or 0))
                # As on a network, the handshake is done now, and only the request is late.
                via = draw.choice(list(self.fleet.controllers))
                if self.exchange(via, "GET", "status", None, {}, 2)[0] and via in vars(self.links):
                    first = request.command, request.path, body or None, dict(request.headers)
                    held.append((via, vars(self.links).pop(via), first))
                request.rfile.read(1)  # until the CLI gives up

            do_DELETE = do_POST

        keys, tls = credentials.tls_dir("controllers", "c0"), ssl.SSLContext(
            ssl.PROTOCOL_TLS_SERVER
        )
        tls.load_cert_chain(keys / "cert.pem", keys / "key.pem")
        server = http.server.ThreadingHTTPServer(("127.0.0.1", API_PORT), Path)
        server.socket, server.handle_error = (
            tls.wrap_socket(server.socket, server_side=True),
            lambda *_: None,
        )
        in_background(server.serve_forever)
        return held

    def latecomer(self, draw):
        """The first copy of a command is held while the CLI repeats it elsewhere, and arrives after the opposite command."""
        held = self.slow_path(draw)
        addresses = ["127.0.0.1"] + [
            controller.place.address for controller in self.fleet.controllers.values()
        ]
        prefix = (
            "--controller "
            + ",".join(f"https://{address}:{API_PORT}" for address in addresses)
            + " "
        )
        while not self.over.wait(draw.random() * 2):
            verb, host, vm = (
                draw.choice("cordon uncordon uncordon pause resume change create".split()),
                draw.choice(list(self.boots)),
                self.any_guest(draw),
            )
            cordon = {"reason": f"cordon {next(self.serial)}."}
            if verb == "create":
                name = self.create_by_cli(draw, prefix)["subject"]
                self.cli("delete", f"vm delete {name} --yes --timeout 30", name)
                noun, subject, last = "vm", name, None
            elif verb in ("cordon", "uncordon"):
                if verb == "cordon":
                    self.cli(
                        verb,
                        f"{prefix}host cordon {host} --reason '{cordon['reason']}'",
                        host,
                        cordon,
                    )
                    self.order(draw, "host", host, "uncordon")
                else:
                    self.order(
                        draw, "host", host, "cordon", {"reason": f"cordon {next(self.serial)}."}
                    )
                    self.cli(verb, f"{prefix}host uncordon {host}", host)
                    self.order(draw, "host", host, "cordon", cordon)
                noun, subject, last = "host", host, "uncordon"
            elif job := vm and self.submit(
                draw, {"kind": "migrate", "vm": vm["id"], "not_before": time.time() + 60}
            ):
                first, second = (
                    {"bandwidth_mbit": 1000 + next(self.serial)} if verb == "change" else None
                    for _ in range(2)
                )
                if verb == "resume":
                    self.order(draw, "job", job, "pause")
                self.cli(
                    verb,
                    f"{prefix}job {verb} {job}"
                    + (f" --bandwidth-mbit {first['bandwidth_mbit']}" if first else ""),
                    job,
                    first,
                )
                self.order(
                    draw,
                    "job",
                    job,
                    {"pause": "resume", "resume": "pause", "change": "change"}[verb],
                    second,
                )
                noun, subject, last = "job", job, "cancel"
            else:
                continue
            self.over.wait(draw.random() * 3)
            while held:
                via, link, (method, path, body, headers) = held.pop(0)
                vars(self.links)[via] = link
                if "Ferry-Sent-After" in headers and draw.random() < 0.5:
                    vars(self.links).pop(via).close()  # a proxy would forward it on a new one
                status, _ = self.exchange(via, method, path, body, headers, 4)
                self.add("late", path=path, time=time.time(), status=status)
            for _ in range(3):
                time.sleep(0.3)
                self.show(draw, noun, subject)
            if last:
                self.order(draw, noun, subject, last)

    def script(self, draw):
        """An operator at a shell."""
        while not self.over.wait(draw.random() * 4):
            verb, vm, host = (
                draw.choice("create delete verify migrate migrate evacuate".split()),
                self.any_guest(draw),
                draw.choice(list(self.boots)),
            )
            marker = 1000 + next(self.serial)
            if verb == "create" or not vm:
                self.create_by_cli(draw)
            elif verb in ("delete", "verify") and "machine" in vm:
                continue
            elif verb in ("delete", "verify"):
                self.cli(
                    verb,
                    f"vm {verb} {vm['id']} --timeout 30" + " --yes" * (verb == "delete"),
                    vm["id"],
                )
            elif verb == "migrate":
                request = {"kind": "migrate", "vm": vm["id"], "bandwidth_mbit": marker}
                self.cli(
                    "submit",
                    f"migrate {vm['id']} --bandwidth-mbit {marker} --timeout 30",
                    None,
                    request,
                )
            else:
                request = {"kind": "evacuate", "hosts": [host], "bandwidth_mbit": marker}
                if (
                    self.cli(
                        "submit",
                        f"evacuate {host} --bandwidth-mbit {marker} --timeout 30",
                        None,
                        request,
                    )["exit"]
                    == 0
                ):
                    self.reboot_if_safe(draw, host, by_cli=True)

    def intruder(self, draw):
        while not self.over.wait(draw.random() * 4):
            host, role = draw.choice(list(self.boots)), draw.choice(["viewer", "nobody"])
            self.call(
                draw,
                "cordon",
                f"hosts/{host}/cordon",
                host,
                {"reason": f"cordon {next(self.serial)}."},
                role=role,
            )
            if vm := self.any_guest(draw):
                self.call(
                    draw,
                    "delete",
                    f"vms/{vm['uid']}",
                    vm["id"],
                    method="DELETE",
                    role=draw.choice([role, "operator"]),
                )
                if "host" in self.tokens:
                    path, body = f"vms/{vm['uid']}/labels", {"set": ["stolen=yes"]}
                    self.call(draw, "trespass", path, vm["uid"], body, role="host")

    # What really happens

    def watch_processes(self, _):
        others = (
            {}
        )  # pid -> how often it was seen not to be a guest; a child is one only after its exec
        while True:
            before, alive = time.time(), set()
            for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
                if others.get(pid, 0) > 200:
                    continue
                try:
                    words = Path(f"/proc/{pid}/cmdline").read_text().replace("=", "\0").split("\0")
                except (OSError, ValueError):
                    continue
                if not words[0].endswith(("ferry-guest", "ferry-qemu")) or "--pages" not in words:
                    others[pid] = others.get(pid, 0) + 1
                    continue
                if any(word.startswith("parked") for word in words):
                    others[pid] = 201
                    continue
                value = lambda flag: words[words.index(flag) + 1]
                facts = {
                    "vm": value("--vm"),
                    "host": value("--host"),
                    "generation": int(value("--generation")),
                    "mib": int(value("--pages")) / 256,
                }
                self.processes.setdefault(pid, facts | {"first_seen": time.time(), "gone": None})[
                    "last_seen"
                ] = before
                if "disks" in self.extras and not self.processes[pid].get("copy"):
                    self.processes[pid]["copy"] = disk_watch.copy_of(
                        pid, self.fleet.hosts[facts["host"]]
                    )
                alive.add(pid)
            for pid, process in list(self.processes.items()):
                if pid not in alive and process["gone"] is None:
                    process["gone"] = time.time()
            time.sleep(0.05)

    def hear_webhooks(self):
        class Receiver(http.server.BaseHTTPRequestHandler):
            log_message = lambda *_: None

            def do_POST(request):
                events = json.loads(request.rfile.read(int(request.headers["Content-Length"])))[
                    "events"
                ]
                self.add("webhook", time=time.time(), ids=[event["id"] for event in events])
                request.send_response(204)
                request.end_headers()

        server = http.server.ThreadingHTTPServer((OPERATOR_ADDRESS, 8080), Receiver)
        server.handle_error = lambda *_: None  # its caller was killed
        in_background(server.serve_forever)

    def living(self):
        return {
            pid: process for pid, process in list(self.processes.items()) if process["gone"] is None
        }

    def own_record(self, pid):
        process = self.processes[pid]
        records = map(
            guest_record.read,
            GUEST_RECORD_DIR.glob(f"{process['vm']}.{process['generation']}.*.record"),
        )
        return next((record for record in records if record and record.pid == pid), None)

    def signal(self, pid, number):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)

    def power_cycle(self, host, down_s, why, level=None, disk="kept"):
        """The caller holds the host's lock."""
        self.boots[host] += 1
        with self.fault("power_off", [host], why=why, level=level, disk=disk) as landed:
            power_on = self.fleet.hosts[host].power_off(disk)
            landed()
            time.sleep(down_s)
            if level:
                self.fleet.hosts[host].patch_level_file.write_text(level + "\n")
            power_on()
        self.boots[host] += 1

    def watch_patches(self, _):
        seen = set()
        while True:
            for path in set(RUNS.iterdir()) - seen:
                seen.add(path)
                self.runs.append(self.spawn(self.flash, path))
            time.sleep(0.03)

    def flash(self, draw, path):
        """The firmware mostly reboots its host twice, and goes on with that even if the command has been killed."""
        host, pid = path.name.split(".")
        fails = draw.random() < 0.1 and "failed_patch" not in self.without
        run = self.add(
            "patch",
            host=host,
            pid=int(pid),
            began=path.stat().st_mtime,
            level=self.level,
            given=(GIVEN / pid).read_text().strip().split("/"),
            exit=None,
            killed=False,
            ended=None,
        )
        firmware = (
            self.firmware
            if sum(e["is"] == "patch" and e["level"] == self.level for e in list(self.record)) > 1
            else "good"
        )

        def wait(seconds):
            if not run["ended"] and within(seconds, lambda: not os.path.exists(f"/proc/{pid}/exe")):
                run.update(killed=True, ended=time.time() - 0.1)
            time.sleep(seconds if run["killed"] else 0)

        if live := draw.random() < 0.3 and "live_patch" not in self.without:
            with self.busy[host], self.fault("live_patch", [host], why="patch", level=run["level"]):
                self.fleet.hosts[host].patch_level_file.write_text(run["level"] + "\n")
                self.fleet.hosts[host].restart()  # an agent reads that file when it starts
        for _ in range(0 if live else 2):
            wait(draw.random() * 1.5)
            with self.busy[host]:
                self.power_cycle(host, draw.uniform(0.3, 1), "patch", run["level"])
        wait(draw.random())
        if not run["killed"]:
            run.update(exit=int(fails), ended=time.time())
        path.write_text(str(int(fails)))
        if firmware != "good":
            self.spawn(self.harm_guests, host, firmware, run["level"])

    def harm_guests(self, _, host, firmware, level):
        """Bad firmware hangs or kills each guest a second after it has come, until the roll is over."""
        hit = {}
        while self.firmware == firmware and self.level == level and not self.over.wait(0.2):
            for pid, process in self.living().items():
                if (
                    process["host"] != host
                    or pid in hit
                    or time.time() < process["first_seen"] + 2.5
                ):
                    continue
                hit[pid] = self.add(
                    "fault",
                    kind=f"firmware_{firmware}",
                    targets=[host],
                    vm=process["vm"],
                    pid=pid,
                    level=level,
                    began=time.time(),
                )
                self.frozen.add(pid)
                self.signal(pid, signal.SIGSTOP if firmware == "hangs" else signal.SIGKILL)
                hit[pid].update(
                    landed=time.time(), ended=time.time() + 3600 * (firmware == "hangs")
                )
        for pid, fault in hit.items():
            with self.busy[host]:
                self.signal(pid, signal.SIGCONT)
            fault["ended"] = min(fault["ended"], time.time())
            self.frozen.discard(pid)

    # Faults

    @contextlib.contextmanager
    def fault(self, kind, targets, **facts):
        entry = self.add("fault", kind=kind, targets=targets, began=time.time(), **facts)
        if kind in ("crash", "restart", "upgrade", "power_off", "live_patch", "restart_store"):
            self.choose_releases(targets)
        yield lambda moment="landed": entry.update({moment: time.time()})
        entry.setdefault("landed", time.time())
        entry["ended"] = time.time()

    @contextlib.contextmanager
    def injected(self, do, targets, **keys):
        pairs = [target for target in targets if not isinstance(target, str)]
        names = [name for pair in pairs for name in pair] or targets
        with self.fault(do, names, pairs=pairs, **keys) as note:
            fault = self.fleet.injector.inject(scenario.Fault(do=do, **keys), targets)
            note("landed")
            yield
            note("healing")
            fault.end()

    def inject(self, do, targets, seconds, **keys):
        if (
            do in scenario.NETWORK_FAULTS
            and self.record[0]["fallback_mbit"]
            and seconds * 1000 % 2 < 1
        ):
            keys["network"] = "both"
        with self.injected(do, targets, **keys):
            time.sleep(seconds)

    def parted(self, pairs):
        """No network joins the two machines of any of these pairs."""
        return self.injected("cut", pairs, network="both")

    def victim(self, draw):
        """Any host, or as often one end of a move that has just begun."""
        since = time.time()
        fresh = lambda: [
            p for p in self.living().values() if p["generation"] > 1 and p["first_seen"] > since
        ]
        if draw.random() < 0.5 or not (arrivals := within(2, fresh)):
            return draw.choice(list(self.boots))
        ends = [
            process["host"]
            for process in self.living().values()
            if process["vm"] == arrivals[0]["vm"]
        ]
        time.sleep(draw.random() ** 2)
        return draw.choice(ends or list(self.boots))

    def break_network(self, draw):
        host, seconds = self.victim(draw), draw.uniform(0.3, 7)
        kind = draw.choice(
            "cut cut one_way pair unheard unheard hang reset switch_reboot flap".split()
        )
        if kind in ("cut", "hang", "reset"):
            self.inject(kind, [host], seconds * (kind != "reset"))
        elif kind == "one_way":
            self.inject("cut", [host], seconds, one_way=draw.choice(["in", "out"]))
        elif kind == "pair":
            self.inject(
                "cut",
                [(host, other) for other in self.boots if other != host and draw.random() < 0.5],
                seconds,
            )
        elif kind == "unheard":
            self.inject(
                "cut", [(host, controller) for controller in self.fleet.controllers], seconds
            )
        elif kind == "flap":
            self.inject(
                "flap", [host[:2]], seconds, down_s=draw.uniform(0.1, 1), up_s=draw.uniform(0.1, 1)
            )
        else:
            self.inject(kind, [host[:2]], seconds)

    def slow_host(self, draw, end):
        """One host has 1 to 10% of its link until the storm ends."""
        host = draw.choice(list(self.boots))
        mbit = self.fleet.topology.rated_mbit[MAIN][host] * draw.uniform(0.01, 0.1)
        with self.injected("slow", [host], mbit=mbit):
            time.sleep(max(0, end - time.time()))

    def flapping_host(self, draw, end):
        times = {"down_s": draw.uniform(2, 4), "up_s": draw.uniform(2, 6)}
        self.inject("flap", [draw.choice(list(self.boots))], max(0, end - time.time()), **times)

    def break_host(self, draw):
        host, seconds, disk = (
            self.victim(draw),
            draw.uniform(0.1, 6),
            draw.choice(["kept", "old", "empty"]),
        )
        kind = draw.choice(
            "crash crash crash restart restart pause pause pause power_off outliving_image kill_guest hang_guest".split()
        )
        if kind == "outliving_image":
            return self.outlive(draw) if kind not in self.without else None
        with self.busy[host]:
            if kind == "restart":
                with self.fault(kind, [host]):
                    self.fleet.hosts[host].restart()
            elif kind in ("kill_guest", "hang_guest"):
                # The process that a split guest left behind is killed only in its own scene.
                guests = self.living()
                newest = {
                    process["vm"]: pid
                    for pid, process in sorted(
                        guests.items(), key=lambda pair: pair[1]["generation"]
                    )
                }
                mine = [
                    pid
                    for pid in guests
                    if guests[pid]["host"] == host
                    and (kind == "hang_guest" or pid in newest.values())
                ]
                for pid in draw.sample(mine, bool(mine)):
                    with self.fault(kind, [host], vm=guests[pid]["vm"], pid=pid) as landed:
                        self.signal(pid, signal.SIGKILL if kind == "kill_guest" else signal.SIGSTOP)
                        landed()
                        time.sleep(seconds * 1.3 * (kind == "hang_guest"))
                        if pid not in self.frozen:
                            self.signal(pid, signal.SIGCONT)
            elif kind == "power_off":
                self.power_cycle(host, seconds, "fault", disk=disk)
            else:
                self.inject(kind, [host], seconds, **({"disk": disk} if kind == "crash" else {}))

    def outlive(self, draw, restart_chance=0.5, crash=False):
        """The process that a split guest left on its source dies, and that agent may then be upgraded."""

        def source():
            living = self.living()
            for (old, a), (new, b) in itertools.permutations(living.items(), 2):
                if (
                    a["vm"] == b["vm"]
                    and a["generation"] < b["generation"]
                    and (own := self.own_record(new))
                    and own.runs
                ):
                    return old

        if pid := within(3, source):
            process = self.processes[pid]
            with self.busy[process["host"]]:
                with self.fault("kill_guest", [process["host"]], vm=process["vm"], pid=pid):
                    self.signal(pid, signal.SIGKILL)
                if crash:
                    self.inject("crash", [process["host"]], 0.5, disk="kept")
                elif draw.random() < restart_chance:
                    time.sleep(0.1)
                    with self.fault("restart", [process["host"]]):
                        self.fleet.hosts[process["host"]].restart()

    def named(self, controller, word):
        def has(pid):
            with contextlib.suppress(OSError):
                return word in Path(f"/proc/{pid}/cmdline").read_text()

        return [pid for pid in self.fleet.controllers[controller].pids() if has(pid)]

    def break_control(self, draw):
        """Mostly a leader, and often just after a write was acknowledged. At most one disk is bad at a time."""
        controllers, seconds = self.fleet.controllers, draw.uniform(0.2, 6)
        leaders = [
            cell["leader"]
            for cell in self.call(draw, "show status", "status")["answer"].get("cells", [])
            if cell.get("leader")
        ]
        name = draw.choice(leaders * 3 + list(controllers))
        others, machine = [other for other in controllers if other != name], controllers[name]
        kind = draw.choice(
            "crash crash restart restart upgrade pause pause cut isolate isolate one_way deaf power_off power_off power_off "
            "pause_store pause_stores kill_store restart_store blackout unheard unheard unheard unheard unheard unheard".split()
        )
        if (
            "killed_patch" in self.without
            and kind in ("upgrade", "power_off", "blackout")
            and self.rolling()
        ):
            return
        if draw.random() < 0.6:
            self.wrote.clear()
            self.wrote.wait(2)
        if kind in ("crash", "pause", "cut"):
            self.inject(kind, [name], seconds)
        elif kind == "unheard":  # a new leader that has yet to hear some of its hosts
            pairs = list(
                itertools.product(
                    draw.sample(list(self.boots), draw.choice([1, 2, 4])), controllers
                )
            )
            cut = self.spawn(lambda _: self.inject("cut", pairs, seconds + 3))
            time.sleep(draw.random() * seconds)
            for leader in set(leaders):
                with self.fault("restart", [leader]):
                    controllers[leader].restart()
            cut.join()
        elif kind == "one_way":
            self.inject("cut", [name], seconds, one_way=draw.choice(["in", "out"]))
        elif kind in ("isolate", "deaf"):  # clients still reach it
            peers = draw.choice([others, others[:1]]) if kind == "isolate" else ["r0", "r1"]
            self.inject("cut", [(name, peer) for peer in peers], seconds)
        elif kind in ("restart", "upgrade"):
            with self.fault(kind, [name]):
                unit = (system.REPOSITORY / "deploy/systemd/ferry-controller.service").read_text()
                if kind == "upgrade" and "KillMode=process" not in unit:
                    machine.process.terminate()
                    for pid in self.named(name, str(sandbox.ROOT / "patch")):
                        if pid != machine.process.pid:
                            self.signal(pid, signal.SIGTERM)
                machine.restart()
        elif kind in ("power_off", "blackout"):
            whole = all(c.store_status() == "whole" for c in controllers.values())
            disk = draw.choice(["kept", "old", "empty"]) if whole else "kept"
            targets = [name] + (draw.choice([others, others[:1]]) if kind == "blackout" else [])
            with self.fault("power_off", targets, disk=disk) as landed:
                switches = [
                    controllers[one].power_off(disk if one == name else "kept") for one in targets
                ]
                landed()
                for power_on in draw.sample(switches, len(switches)):
                    time.sleep(seconds / len(switches))
                    power_on()
        elif kind == "restart_store":
            with self.fault(kind, [name]):
                machine.stop_store()
                machine.boot()
        else:
            targets = [name] + others[:1] * (kind == "pause_stores")
            with self.fault(kind, targets) as landed:
                pids = [pid for one in targets for pid in self.named(one, "etcd\0")]
                for pid in pids:
                    self.signal(pid, signal.SIGKILL if kind == "kill_store" else signal.SIGSTOP)
                landed()
                time.sleep(seconds)
                for pid in pids:
                    self.signal(pid, signal.SIGCONT)

    def lose_store(self, draw):
        """Every member's disk is emptied, or the store goes back to a backup as the runbook says."""
        controllers = self.fleet.controllers
        restored = self.backed_up and draw.random() < 0.5
        loss = self.add("loss", began=time.time(), restored=bool(restored))
        with self.fault("lost_store", list(controllers)):
            for controller in controllers.values():
                controller.stop_store()
            if restored:
                done = controllers[draw.choice(list(controllers))].ask_store(
                    "recover", "--from", BACKUP, "--others-are-gone"
                )
                assert done.returncode == 0, done.stderr
            for controller in controllers.values():
                if not restored:
                    shutil.rmtree(controller.data_dir)
                    controller.data_dir.mkdir()
            for controller in controllers.values():
                controller.boot()
            assert within(
                75,
                lambda: time.sleep(0.3)
                or all(c.store_status() == "whole" for c in controllers.values()),
            ), "no new store"
            for (
                controller
            ) in (
                controllers.values()
            ):  # an old disk of the lost store is the subject of scenes in tests/bugs
                controller.remember_disk()
        loss["ended"], self.backed_up = time.time(), None

    def rolling(self):
        return any(run.is_alive() for run in self.runs) or any(
            j["kind"] == "rolling" and j["state"] not in ENDED for j in self.jobs.values()
        )

    def storm(self, seconds):
        def stream(draw, trouble, gap_s):
            while time.time() + (gap := draw.random() * gap_s) < end:
                time.sleep(gap)
                trouble(draw)
                if trouble == self.break_control and losses and time.time() > losses[0]:
                    losses.clear()
                    self.lose_store(draw)

        self.storms += 1
        losses = [time.time() + self.draw.random() * seconds / 2] * (
            "lost_store" in self.extras and self.storms % 2 == 0
        )
        end = time.time() + seconds
        streams = [
            (self.break_network, 5),
            (self.break_host, 5),
            (self.break_control, self.draw.choice([3, 9])),
        ] * ("faults" not in self.without)
        threads = [self.spawn(stream, *one) for one in streams]
        if "grey" in self.extras:
            threads += [self.spawn(self.slow_host, end), self.spawn(self.flapping_host, end)]
        for thread in threads:
            thread.join()
        time.sleep(max(0, end - time.time()))

    def calm(self):
        began, draw = time.time(), random.Random(0)
        idle = {process["vm"] for process in self.living().values()}
        calm = self.add("calm", began=began, guests=sorted(idle), api_s=None, store_s=None)

        def api(draw):
            unseen = set(itertools.product(self.fleet.controllers, self.boots))
            while unseen and time.time() < began + 45:
                via = draw.choice(sorted(unseen))[0]
                unseen -= {
                    (via, host["id"])
                    for host in self.listing(draw, "host", via) or []
                    if host["reachable"]
                }
                time.sleep(0.1)
            calm["api_s"] = None if unseen else time.time() - began

        def store(_):
            if within(
                75,
                lambda: time.sleep(0.3)
                or all(c.store_status() == "whole" for c in self.fleet.controllers.values()),
            ):
                calm["store_s"] = time.time() - began

        threads = [self.spawn(api), self.spawn(store)]
        while idle and time.time() < began + 10:
            time.sleep(0.3)
            living = {
                pid: process for pid, process in self.living().items() if process["vm"] in idle
            }
            idle = {process["vm"] for process in living.values()}
            idle -= {
                process["vm"]
                for pid, process in living.items()
                if (own := self.own_record(pid)) and own.last_access > began
            }
        calm["idle"] = sorted(idle)
        for thread in threads:
            thread.join()
        time.sleep(max(0, began + 8 - time.time()))
        self.remember_disks(draw)
        if "lost_store" in self.extras and not self.backed_up:
            self.backed_up = (
                self.fleet.controllers["c0"].ask_store("backup", BACKUP).returncode == 0
            )
        self.fleet.watch()
        calm["ended"] = time.time()

    def remember_disks(self, draw):
        for name, machine in self.fleet.machines.items():
            if not (machine.folder / "old-data").exists() or draw.random() < 0.3:
                with self.busy[name]:
                    machine.remember_disk()

    # Interludes: scenes that random faults seldom set

    @contextlib.contextmanager
    def alone(self, draw):
        """The other clients wait, and their jobs are cancelled."""

        def is_still():
            time.sleep(0.2)
            jobs = self.listing(draw, "job")
            for job in (job for job in jobs or [] if job["state"] not in (*ENDED, "cancelling")):
                self.order(draw, "job", job["id"], "cancel")
            return jobs is not None and all(job["state"] in ENDED for job in jobs)

        self.stage = threading.current_thread()
        try:
            yield within(15, is_still) and self.listing(draw, "vm") and self.listing(draw, "host")
        finally:
            self.stage = None

    def guests_on(self, host):
        return [vm for vm in self.vms.values() if (vm["host"], vm["state"]) == (host, "running")]

    def shows(self, draw, seconds, noun, subject, key, *values):
        """Waits until the API says so."""
        return within(seconds, lambda: self.show(draw, noun, subject).get(key) in values)

    def long_hang(self, draw):
        """A guest hangs for longer than it may be shown as running, while its host is well."""
        guests = self.living()
        pid = draw.choice([pid for pid in guests if pid not in self.frozen] or [None])
        if pid:
            host, name = guests[pid]["host"], guests[pid]["vm"]
            with self.fault("hang_guest", [host], vm=name, pid=pid) as landed:
                self.signal(pid, signal.SIGSTOP)
                landed()
                for _ in range(16):
                    time.sleep(0.5)
                    self.show(draw, "vm", name)
                if pid not in self.frozen:
                    self.signal(pid, signal.SIGCONT)

    def crowd(self, draw):
        """The fullest host is evacuated under a ceiling of one."""
        with self.alone(draw) as ready:
            host = max(self.boots, key=lambda host: len(self.guests_on(host)))
            ceiling = ("max_in_flight", "max_per_host")[self.storms % 2]
            request = {"kind": "evacuate", "hosts": [host], "fill": True, ceiling: 1}
            if ready:
                self.open_all(draw)
            if job := ready and self.submit(draw, request):
                self.shows(draw, 15, "job", job, "state", *ENDED)
                self.listing(draw, "migration")
                self.order(draw, "host", host, "uncordon")

    def wrong_cell(self, draw):
        """The hosts file gives a cordoned host to the other cell, where it mostly gets a command."""
        places = self.record[0]["hosts"]
        with self.alone(draw) as ready:
            host = max(self.boots, key=lambda host: (bool(self.guests_on(host)), draw.random()))
            own = places[host]["cell"]
            others = sorted({place["cell"] for place in places.values()} - {own})
            if not ready or not others:
                return
            for vm in self.guests_on(host):
                self.label(draw, vm)
            cordon = {"reason": f"cordon {next(self.serial)}."}
            self.order(draw, "host", host, "cordon", cordon)
            right, line = credentials.HOSTS_FILE.read_text(), f"{host} {places[host]['rack']} "

            def give_to(cell):
                """These reads are not recorded: the documents let a slip hide the host's guests."""
                credentials.HOSTS_FILE.write_text(right.replace(line + own, line + cell))
                for controller in self.fleet.controllers.values():
                    controller.process.send_signal(signal.SIGHUP)
                time.sleep(1)
                shown = lambda: [
                    (one["cell"], one["reachable"] or cell != own)
                    for each in (own, *others)  # the fleet's list would show it only once
                    for one in self.fleet.get(f"hosts?cell={each}")["items"]
                    if one["id"] == host
                ]
                assert within(45, lambda: shown() == [(cell, True)]), (host, cell, shown())

            with self.fault("wrong_cell", [*self.fleet.controllers, host]):
                slip = self.add("slip", host=host, began=time.time())
                give_to(others[0])
                if draw.random() < 0.75:
                    self.fleet.call("POST", f"/v1/hosts/{host}/cordon", cordon)
                give_to(own)
                slip["ended"] = time.time()
            for noun in ("vm", "host"):
                self.listing(draw, noun)
            self.order(draw, "host", host, "uncordon")

    def old_store(self, draw):
        """Every disk goes back to the moment at which a host was being reopened. Since then it has been called safe."""
        controllers = self.fleet.controllers.values()
        with self.alone(draw) as ready:
            host = min(self.boots, key=lambda host: (len(self.guests_on(host)), draw.random()))
            request = {"kind": "evacuate", "hosts": [host]}
            first = {"kind": "rolling", "hosts": [host], "canary_hosts": 0, "soak_s": 0}
            if not ready:
                return
            self.order(draw, "host", host, "uncordon")
            job = self.submit(draw, first if self.by_hand else dict(request))
            if not (job and self.shows(draw, 15, "host", host, "safe_to_reboot", True)):
                return
            SLOW_CHECK.touch()
            self.order(draw, "host", host, "patched" if self.by_hand else "uncordon")
            time.sleep(0.5 * self.by_hand)
            for controller in controllers:
                controller.remember_disk()
            SLOW_CHECK.unlink()
            self.shows(draw, 10, "job", job, "state", *ENDED)
            if self.submit(draw, request):
                self.shows(draw, 10, "host", host, "safe_to_reboot", True)
            loss = self.add("loss", began=time.time(), restored=False, old=True)
            with self.fault("lost_store", list(self.fleet.controllers)):
                for power_on in [controller.power_off("old") for controller in controllers]:
                    power_on()
                whole = lambda: all(c.store_status() == "whole" for c in controllers)
                assert within(75, lambda: time.sleep(0.3) or whole()), "no store"
                for controller in controllers:
                    controller.remember_disk()
            loss["ended"], self.backed_up = time.time(), None
            self.shows(draw, 20, "host", host, "reachable", True)
            self.shows(draw, 3, "host", host, "state", "in_service")
            request = self.new_guest(draw) | {"host": host}
            self.insist(draw, "create", "vms", request["id"], request)
            time.sleep(1)

    def open_all(self, draw):
        for host in self.boots:
            self.order(draw, "host", host, "uncordon")

    def dead_pair(self, draw):
        """The fullest host is evacuated while it reaches only one other host of its cell."""
        with self.alone(draw) as ready:
            if not ready:
                return
            self.open_all(draw)
            host = max(self.boots, key=lambda host: len(self.guests_on(host)))
            cell = self.hosts[host]["cell"]
            peers = [one for one in self.boots if one != host and self.hosts[one]["cell"] == cell]
            peers.remove(draw.choice(peers))
            request = {"kind": "evacuate", "hosts": [host], "must_fit": False}
            with self.parted([(host, peer) for peer in peers]):
                if job := self.submit(draw, request):
                    self.shows(draw, 20, "job", job, "state", *ENDED)
                    self.listing(draw, "migration")
                    self.order(draw, "job", job, "cancel")
            self.order(draw, "host", host, "uncordon")

    def hand_one_over(self, draw, mode, choose):
        """Moves a model guest, and returns (the job, its name, its two hosts) as it starts there."""
        self.open_all(draw)
        guests = [vm for host in self.boots for vm in self.guests_on(host)]
        models = [vm for vm in guests if "machine" not in vm and "policy" not in vm]
        if not models:
            return None
        vm = choose(models, key=lambda vm: (vm["memory_mib"], draw.random()))

        def destination():
            for pid, process in self.living().items():
                if (process["vm"], process["generation"]) == (vm["id"], vm["generation"] + 1):
                    return (own := self.own_record(pid)) and own.runs and process["host"]

        job = self.submit(draw, {"kind": "migrate", "vm": vm["id"], "mode": mode})
        host = job and within(15, destination)
        return host and (job, vm["id"], (vm["host"], host))

    def detour(self, draw):
        """A split guest's hosts are cut apart, and half the time from every controller too."""
        with self.alone(draw) as ready:
            if not (move := ready and self.hand_one_over(draw, "postcopy", max)):
                return
            job, name, ends = move
            unheard = list(itertools.product(ends, self.fleet.controllers)) * (self.storms % 2)

            def has_left_its_source():
                self.listing(draw, "migration", query=f"&job={job}")
                return all((p["vm"], p["host"]) != (name, ends[0]) for p in self.living().values())

            with self.parted([ends] + unheard):
                if not has_left_its_source():
                    entry = self.add("detour", vm=name, hosts=ends, began=time.time())
                    entry.update(arrived=bool(within(20, has_left_its_source)), ended=time.time())

    def dead_source(self, draw):
        """A source loses power as soon as its guest runs elsewhere, by each mode in turn."""
        mode, choose = (("postcopy", max), ("hybrid", min))[self.storms % 2]
        with self.alone(draw) as ready:
            if move := ready and self.hand_one_over(draw, mode, choose):
                job, _, (source, _) = move
                with self.busy[source]:
                    self.power_cycle(source, 0.5, "fault")
                self.shows(draw, 10, "job", job, "state", *ENDED)
                for one in self.listing(draw, "migration", query=f"&job={job}") or []:
                    self.show(draw, "migration", one["id"])

    def lone_image(self, draw):
        """A split guest's old process is killed, and then the agent that serves its image restarts."""
        with self.alone(draw) as ready:
            if ready and self.hand_one_over(draw, "postcopy", max):
                self.outlive(draw, restart_chance=1)

    def dead_agent(self, draw):
        """A split guest's old process is killed, and so is the agent that serves its image."""
        with self.alone(draw) as ready:
            if ready and self.hand_one_over(draw, "postcopy", max):
                self.outlive(draw, crash=True)

    def kept_cordon(self, draw):
        """A host is cordoned, and its guests are labelled, just before the store is lost."""
        with self.alone(draw) as ready:
            if not ready:
                return
            host = max(self.boots, key=lambda host: (bool(self.guests_on(host)), draw.random()))
            for vm in self.guests_on(host):
                self.label(draw, vm)
            self.order(draw, "host", host, "cordon", {"reason": f"cordon {next(self.serial)}."})
            self.lose_store(draw)
            self.shows(draw, 20, "host", host, "reachable", True)
            request = self.new_guest(draw) | {"host": host}
            self.insist(draw, "create", "vms", request["id"], request)
            for noun in ("vm", "host"):
                self.listing(draw, noun)
            self.order(draw, "host", host, "uncordon")

    def flood(self, draw):
        floods.flood_past_frozen_leaders(self, draw)

    # The whole run

    def come_to_rest(self, draw):
        def settled():
            time.sleep(0.4)
            hosts, jobs, vms = (self.listing(draw, noun) for noun in ("host", "job", "vm"))
            for vm in vms or []:
                if vm["state"] == "presumed_lost" and is_dead(vm):
                    self.delete(draw, vm)
            for host in hosts or []:
                if host["state"] == "quarantined":
                    self.order(draw, "host", host["id"], "uncordon")
            for job in jobs or []:
                if job["state"] in ("paused", "halted") or (
                    job["state"] == "running" and job["kind"] == "rolling"
                ):
                    self.order(draw, "job", job["id"], "cancel")
            if None in (hosts, jobs, vms) or any(run.is_alive() for run in self.runs):
                return False
            return all(j["state"] in ENDED for j in jobs) and all(
                vm["state"] in ("running", "lost", "failed") for vm in vms
            )

        self.firmware = "good"
        within(75, settled)
        time.sleep(3)
        rest = self.add("rest", began=time.time(), processes=[], events={})
        for via in self.fleet.controllers:
            for noun in ("host", "job", "vm", "migration"):
                self.listing(draw, noun, via)
            events, cursor = rest["events"].setdefault(via, []), "start"
            while page := self.call(
                draw, "list events", f"events?limit=10000&after={cursor}", cursor, via=via
            )["answer"].get("items"):
                events += page
                cursor = page[-1]["id"]
        for move in self.listing(draw, "migration", query="&state=lost") or []:
            self.show(draw, "migration", move["id"])
        for pid, process in self.living().items():
            if (name := process["vm"]) in self.fleet.workloads:
                verdict = self.fleet.hosts[process["host"]].verify(
                    name, process["generation"], self.fleet.workloads[name], 30
                )
            else:  # one that is still booting has nothing to read back
                verdict = (
                    self.fleet.tenants.verify(name, 60)
                    if self.fleet.tenants.is_filled(name)
                    else {"ok": True}
                )
            steps = (own := self.own_record(pid)) and own.last_access > rest["began"] - 1
            rest["processes"].append(process | {"replay": verdict, "steps": bool(steps)})
        disk_watch.check_copies(self)
        if "local_files" in self.extras:
            local_files.check_files(self)
        newest = max(event["id"] for events in rest["events"].values() for event in events)
        within(
            40,
            lambda: any(
                entry["is"] == "webhook" and entry["ids"][-1] >= newest
                for entry in self.record[-200:]
            ),
        )
        rest["died"] = [machine.name for machine in self.fleet.watch()]

    def run(self, minutes):
        draw = random.Random(self.draw.random())
        self.hear_webhooks()
        self.fleet.start()
        if "many_jobs" in self.extras:
            self.park()
        self.spawn(self.watch_processes)
        self.spawn(self.watch_patches)
        if "disks" in self.extras or "local_files" in self.extras:
            self.spawn(disk_watch.watch_marks, self)
        for _ in range(POPULATION):
            self.create(draw)
        self.remember_disks(draw)
        clients = [self.spawn(self.reader, via) for via in self.fleet.controllers]
        clients += map(
            self.spawn,
            [
                self.tenant,
                self.mover,
                self.mover,
                self.planner,
                self.cordoner,
                self.caretaker,
                self.script,
                self.intruder,
                self.labeller,
                self.witness,
            ],
        )
        clients += map(
            self.spawn,
            [self.latecomer] * ("late_request" in self.extras),
        )
        if "flood" in self.extras:
            clients.append(self.spawn(floods.flood_in_storms, self))
        kinds = {"real_vms": self.create_linux}
        for extra, bring in (
            kinds | dict.fromkeys(("enrolled", "first_moves"), self.enrol_linux)
        ).items():
            clients += [
                self.spawn(self.keep_linux, bring) for _ in range(2 * (extra in self.extras))
            ]
        if "local_files" in self.extras:
            clients += [
                self.spawn(self.keep_linux, b) for b in (self.create_linux, self.enrol_linux)
            ]
        end = time.time() + minutes * 60
        while time.time() < end:
            self.storm(min(STORM_S, max(5, end - time.time())))
            self.calm()
            for name in (name for name in INTERLUDES if name in self.extras):
                getattr(self, name)(draw)
        self.over.set()
        for client in clients:
            client.join()
        self.come_to_rest(draw)
        for kind, log in (("health", HEALTH), ("ill", ILL)):
            for line in log.read_text().splitlines() if log.exists() else []:
                self.add(kind, host=line.split()[0], time=float(line.split()[1]))
        for line in HOOKS.read_text().splitlines() if HOOKS.exists() else []:
            script, vm, move, step, moment = line.split()
            self.add(
                "hook", when=Path(script).name, vm=vm, move=move, step=step, time=float(moment)
            )
        for own in guest_record.read_all(GUEST_RECORD_DIR):
            if own.vm.startswith("parked"):
                continue
            seen = self.processes.get(own.pid) or {
                "mib": 0,
                "last_seen": own.created,
                "gone": max(own.created, own.last_access) + 0.5,
            }
            facts = {
                key: getattr(own, key)
                for key in "vm host generation pid created incoming first_steps last_steps last_access bad_pages".split()
            }
            self.add(
                "life",
                **facts,
                runs=[[run.start, run.stop] for run in own.runs],
                copy=seen.get("copy"),
                **{key: seen[key] for key in ("mib", "last_seen", "gone")},
            )
        return [entry for entry in list(self.record) if entry["is"] != "page"]

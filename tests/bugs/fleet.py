"""What the reproducers beside this file share: the lab's fleet, and a client that keeps its own record.

Run them from the project's root, after `./dev build programs`:  python3 PATH/SCRIPT.py
Each exits with 1 and prints one line while its fault is there, with 0 when it is gone, and with 2
if it could not set its scene. KEEP=DIR keeps the logs and the client's record (history.jsonl).
"""

import http.client
import json
import os
import shlex
import ssl
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

sys.path.insert(0, os.getcwd())
sys.dont_write_bytecode = True

from tests.lab import evidence, sandbox, system
from tests.lab.check import guest_record
from tests.lab.fleet import credentials
from tests.lab.fleet.deployment import Deployment
from tests.lab.fleet.host import GUEST_RECORD_DIR
from tests.lab.plan import scenario
from tests.lab.plan.topology import API_PORT

until = system.wait_until
ENDED = ("completed", "failed", "cancelled")
MODE = os.environ.get("MODE", "postcopy")  # of every move whose job names none
SAY_NO_REBOOT = "echo 'ferry: no reboot is pending'"


def within(seconds, condition):
    """The first true value of the condition, or None."""
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return value or None


def with_word(command):
    """The patch command, made to say that no reboot is pending if it succeeds in a roll with no level.

    In a roll with a level, the scene's own command decides whether to say so.
    """
    say = f'test -n "$FERRY_PATCH_LEVEL" || {SAY_NO_REBOOT}'
    return f'with_word() {{ {command} "$@" || return; {say}; }}; with_word'


class Fleet(Deployment):
    """The fleet of `./dev lab up`, with no simulated operator. Call start() when the flags are set."""

    def __init__(self, hold=(), flags=None, real_vms=False, **shape):
        shape = {"racks": 2, "hosts_per_rack": 2, "host_memory_mib": 512} | shape
        keep = os.environ.get("KEEP")
        super().__init__(scenario.Fleet(**shape), hold, keep and Path(keep), real_vms=real_vms)
        flags = {"default-mode": MODE} | (flags or {})
        if flags.get("patch-command"):
            flags["patch-command"] = with_word(flags["patch-command"])
        for controller in self.controllers.values():
            controller.flags |= flags
        self.history = open(Path(keep or sandbox.ROOT, "history.jsonl"), "a", buffering=1)
        self.workloads = {}
        self._history_lock = threading.Lock()

    def hold_until(self, condition):
        """Each move waits at the fleet's hold points until then."""
        wait = lambda hold: within(600, condition) and hold.release()
        self.holds.on_hold = lambda hold: in_background(wait, hold)

    def note(self, **facts):
        with self._history_lock:
            self.history.write(json.dumps({"time": time.time()} | facts) + "\n")

    def call(self, method, path, body=None, key=None, token=None):
        """(status, answer) from the first controller that has one, or (None, {})."""
        tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
        token = token or credentials.ADMIN_TOKEN.read_text().strip()
        headers = {"Authorization": "Bearer " + token}
        headers |= {"Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {})
        for controller in [c for c in self.controllers.values() if c.undisturbed]:
            asked = time.time()
            link = http.client.HTTPSConnection(
                controller.place.address, API_PORT, timeout=4, context=tls
            )
            try:
                link.request(method, path, body and json.dumps(body), headers)
                response = link.getresponse()
                status, answer = response.status, json.loads(response.read())
            except (OSError, ValueError, http.client.HTTPException) as error:
                status, answer = None, {"error": repr(error)}
            link.close()
            kept = answer if method != "GET" or status != 200 else "..."
            self.note(asked=asked, call=f"{method} {path}", body=body, status=status, answer=kept)
            if status not in (None, 503):
                return status, answer
        return None, {}

    def must(self, method, path, body=None):
        key = os.urandom(8).hex()
        status, answer = until(lambda: (r := self.call(method, path, body, key))[0] and r, path, 60)
        assert status < 300, (method, path, status, answer)
        return answer

    def get(self, path):
        return self.must("GET", "/v1/" + path)

    def post(self, path, **body):
        return self.must("POST", "/v1/" + path, body or None)

    def ferry(self, line, wait=True):
        command = [system.program("ferry"), "--config", credentials.CLI_CONFIG, *shlex.split(line)]
        process = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        if wait:
            process.text = process.communicate()[0]
        return process

    def boot(self, name, host, mib=16, vcpus=1, more=None, **workload):
        workload = {"seed": len(self.workloads) + 1, "accesses_per_s": 200} | workload
        self.workloads[name] = workload
        self.post(
            "vms",
            id=name,
            **({"host": host} if host else {}),
            memory_mib=mib,
            vcpus=vcpus,
            workload=workload,
            **(more or {}),
        )
        until(lambda: self.get(f"vms/{name}")["state"] == "running", f"{name} to run", 60)

    def processes_on(self, host):
        """The guests that have a process there, by the kernel's word."""
        return sorted(name for name, _, _ in self.hosts[host].guests())

    def lives_of(self, name):
        """The guest's own records, oldest first."""
        records = guest_record.read_all(GUEST_RECORD_DIR)
        return sorted((r for r in records if r.vm == name), key=lambda r: r.created)

    def reboot(self, host, level=None, down_s=0.3):
        """Returns the guests that the reboot killed."""
        machine = self.hosts[host]
        killed = self.processes_on(host)
        power_on = machine.power_off()
        time.sleep(down_s)
        if level:
            machine.patch_level_file.write_text(level + "\n")
        power_on()
        self.note(rebooted=host, killed=killed)
        return killed

    def etcd(self, path, **body):
        keys = credentials.tls_dir("store", "c0")
        tls = ssl.create_default_context(cafile=credentials.AUTHORITY)
        tls.load_cert_chain(keys / "cert.pem", keys / "key.pem")
        link = http.client.HTTPSConnection(self.controllers["c0"].place.address, 2379, context=tls)
        link.request("POST", "/v3/" + path, json.dumps(body))
        return json.loads(link.getresponse().read())

    def concerns(self):
        return self.ferry("status").text


def shell_script(name, text):
    (path := sandbox.ROOT / name).write_text(text + "\n")
    return f"sh {path}"


def in_background(task, *arguments):
    threading.Thread(target=task, args=arguments, daemon=True).start()


def main(check, **sandbox_options):
    """`check` returns a line that describes the fault, or None."""

    def check_and_keep():
        if fault := check():
            evidence.keep(sandbox.ROOT)
        return fault

    try:
        fault = sandbox.run(check_and_keep, **sandbox_options)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    if fault:
        print(fault)
    sys.exit(1 if fault else 0)

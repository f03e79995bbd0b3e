"""A fleet that stays up between commands, for a person to drive with the CLI and break by hand."""

import contextlib
import fcntl
import json
import os
import random
import shutil
import socket
import sys
import tempfile
from pathlib import Path

from tests.lab import sandbox, system
from tests.lab.background import BackgroundWork
from tests.lab.errors import LabError
from tests.lab.fleet import credentials, targets
from tests.lab.fleet.bmc import PATCH_LEVEL, Bmc
from tests.lab.fleet.deployment import Deployment
from tests.lab.plan import scenario, schema
from tests.lab.plan.topology import API_PORT
from tests.lab.run import relay
from tests.lab.run.dashboard_proxy import DashboardProxy
from tests.lab.run.narrator import Narrator
from tests.lab.run.runbook import StoreKeeper


def _folder(name):
    home = Path(tempfile.gettempdir(), f"ferry-lab-{os.getuid()}")
    home.mkdir(mode=0o700, exist_ok=True)
    if home.lstat().st_uid != os.getuid():
        raise LabError(f"{home} belongs to someone else")
    if not name.replace("-", "").isalnum():
        raise LabError("a lab's name may have letters, digits and '-'")
    return home / name


def up(plan, name):
    """Starts the scenario's fleet and guests, but not its job or faults. Returns the text to
    print."""
    folder = _folder(name)
    with open(f"{folder}.lock", "w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise LabError(f"the lab '{name}' is up already") from None
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        control = socket.create_server(str(folder / "control"), family=socket.AF_UNIX)
        if os.fork() == 0:
            _live_detached(plan, folder, control)
        control.close()
    try:
        return ask(name, {"verb": "describe"})
    except KeyboardInterrupt:
        print("the lab goes on starting; end it with `lab down`", file=sys.stderr)
        raise


def down(name):
    answer = ask(name, {"verb": "down"})
    with open(f"{_folder(name)}.lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # held until the last of its processes is gone
        os.unlink(lock.name)
    return answer


def ask(name, request):
    try:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(str(_folder(name) / "control"))
            connection.sendall(json.dumps(request).encode() + b"\n")
            answer = json.loads(connection.makefile().readline())
    except (OSError, ValueError):
        raise LabError(f"the lab '{name}' is not up") from None
    if "error" in answer:
        raise LabError(answer["error"])
    return answer["text"]


def _live_detached(plan, folder, control):
    os.setsid()
    with open(os.devnull) as nothing, open(folder / "lab.log", "w") as log:
        for stream, descriptor in ((nothing, 0), (log, 1), (log, 2)):
            os.dup2(stream.fileno(), descriptor)
    try:
        listeners = {
            name: socket.create_server(("127.0.0.1", 0)) for name in plan.topology.controllers
        }
        dashboard_proxy = DashboardProxy()
        sandbox.run(
            lambda: InteractiveFleet(plan, folder, listeners, dashboard_proxy).serve(control)
        )
    except Exception as error:
        answer = {"error": str(error)}
        control.settimeout(1)
        with contextlib.suppress(OSError):
            _answer_one(control, lambda _: answer)
    finally:
        shutil.rmtree(folder)
        os._exit(0)


def _answer_one(control, answer_for):
    with control.accept()[0] as connection, contextlib.suppress(OSError, ValueError):
        answer = answer_for(json.loads(connection.makefile().readline()))
        connection.sendall(json.dumps(answer).encode() + b"\n")


class InteractiveFleet:
    def __init__(self, plan, folder, listeners, dashboard_proxy):
        self._folder = folder
        self._fleet = fleet = Deployment(plan.scenario.fleet, keep=folder, real_vms=plan.has_linux)
        for controller in fleet.controllers.values():
            controller.flags["default-mode"] = plan.scenario.job.mode.replace("warm", "hybrid")
            controller.whole_handover = plan.scenario.job.whole_handover
        self._landed = []
        self._open = True
        self._urls = []
        background, say = BackgroundWork(), Narrator().say
        self._bmc = Bmc(fleet, background, plan.scenario.job.patch_s, say)
        self._bmc.firmware = plan.scenario.firmware
        self._bmc.level = self._level_asked_for
        self._bmc.serve_patch_command()
        self._make_operators_token()
        fleet.start()
        fleet.create(plan.guests)
        for machine in fleet.machines.values():
            machine.remember_disk()
        self._start_relays(listeners)
        self._dashboard = dashboard_proxy.open(fleet.topology, credentials.ADMIN_TOKEN)
        background.every(0.5, StoreKeeper(fleet, say).step)

    def serve(self, control):
        while self._open:
            _answer_one(control, self._answer)

    def _level_asked_for(self):
        jobs = self._fleet.api.get("/v1/jobs?state=running,paused") or {"items": []}
        rolls = [job for job in jobs["items"] if job["kind"] == "rolling"]
        newest = max(rolls, key=lambda job: job["created_at"], default={"request": {}})
        return newest["request"].get("patch_level") or PATCH_LEVEL

    def _make_operators_token(self):
        words = ["keys", "token", credentials.FOLDER, "operator", "--role", "operator"]
        secret = system.run(system.program("ferry"), *words)
        self._folder.joinpath("operator.token").write_text(secret)

    def _start_relays(self, listeners):
        """The CLI's configuration is the fleet's own, with the addresses of the relays."""
        config = credentials.CLI_CONFIG.read_text()
        for name, listener in listeners.items():
            address = self._fleet.topology.controllers[name].address
            relay.serve(listener, (address, API_PORT))
            outside = f"127.0.0.1:{listener.getsockname()[1]}"
            config = config.replace(f"{address}:{API_PORT}", outside)
            self._urls.append(f"https://{outside}")
        for path in (credentials.AUTHORITY, credentials.ADMIN_TOKEN, credentials.READ_ONLY_TOKEN):
            shutil.copy(path, self._folder)
        self._folder.joinpath("admin.toml").write_text(config)

    def _answer(self, request):
        try:
            return {"text": getattr(self, f"_{request.pop('verb')}")(**request)}
        except LabError as error:
            return {"error": str(error)}

    def _describe(self):
        return (
            f"# dashboard: {self._dashboard}\n"
            f"# API: {' '.join(self._urls)}\n"
            f"# token: {self._folder}/admin.token; logs: {self._folder}/logs\n"
            f"export FERRY_CONFIG={self._folder}/admin.toml"
        )

    def _fault(self, keys):
        fault = schema.record(scenario.Fault)(keys, "fault")
        # A fault that is made by hand needs no duration, because `heal` ends it.
        timed = schema.record(scenario.Fault)({"for_s": 0} | keys, "fault")
        scenario.check_fault(timed, self._fleet.topology, "fault")
        found = targets.resolve(self._fleet, fault.target, random.Random())
        if not found:
            raise LabError(f"there is no {keys['target']} just now")
        self._landed.append(self._fleet.injector.inject(fault, *found))
        return f"{fault.do} {targets.describe(found[0])}"

    def _heal(self):
        in_force = [landed for landed in self._landed if not landed.ended.is_set()]
        for landed in in_force:
            landed.end()
        return f"faults ended: {len(in_force) + self._bmc.mend()}"

    def _down(self):
        self._open = False
        return "the lab is down"

"""Controllers and store members fail while clients keep real guests moving."""

import contextlib
import itertools
import signal
import tempfile
import threading
import time
from pathlib import Path

import pytest

from tests.integration.rigs.control_plane import ControlPlane
from tests.integration.rigs.programs import ferry_store, wait_until
from tests.integration.rigs.rolling import WORD
from tests.integration.rigs.small_fleet import HOSTS, create_guests, small_fleet, verify


class Movers:
    """Each guest has a client that moves it again and again, and remembers what it was promised."""

    def __init__(self, plane, guests):
        self.plane = plane
        self.guests = guests
        self.acknowledged = []
        self.completed = dict.fromkeys(guests, 0)
        self.faults = []
        self.stop = threading.Event()

    def keep_moving(self, guest):
        clients = [self.plane.client(name, timeout_s=2) for name in self.plane.addresses]
        turns = itertools.cycle(clients)

        def ask(*request):
            while (result := next(turns).try_call(*request))[0] == 503:
                assert not self.stop.wait(0.05) or not self.faults
            return result

        while not self.stop.is_set():
            key = {"Idempotency-Key": f"{guest}-{self.completed[guest]}"}
            status, job = ask("POST", "/v1/jobs", {"kind": "migrate", "vm": guest}, key)
            assert status == 201, job
            self.acknowledged.append(job["id"])
            while "ended_at" not in job:
                self.stop.wait(0.1)
                status, job = ask("GET", f"/v1/jobs/{job['id']}")
                assert status == 200, f"an acknowledged job is forgotten: {job}"
            assert job["state"] == "completed" and job["vms"]["moved"] == 1, job
            self.completed[guest] += 1
            self.stop.wait(0.5)

    def run(self, guest):
        try:
            self.keep_moving(guest)
        except AssertionError as error:
            self.faults.append(error)

    def wait_for_progress(self):
        before = dict(self.completed)
        wait_until(
            lambda: self.faults or all(self.completed[vm] > before[vm] + 1 for vm in self.guests),
            "every guest has moved again",
        )
        assert not self.faults


@contextlib.contextmanager
def moving(plane):
    api = plane.client()
    movers = Movers(plane, create_guests(api, ["a0h0", "b0h0"], each=3))
    threads = [threading.Thread(target=movers.run, args=[vm], daemon=True) for vm in movers.guests]
    for thread in threads:
        thread.start()
    try:
        movers.wait_for_progress()
        yield movers
        movers.wait_for_progress()
    finally:
        movers.stop.set()
    for thread in threads:
        thread.join(60)
    assert not movers.faults
    assert sorted(job["id"] for job in api.items("/v1/jobs")) == sorted(movers.acknowledged)
    for guest, moves in movers.completed.items():
        assert api.get(f"/v1/vms/{guest}")["generation"] == 1 + moves, "each job moved it once"
        verify(api, guest)


@pytest.fixture
def plane():
    with small_fleet() as plane:
        yield plane


def test_a_leader_is_killed_and_another_frozen(plane):
    with moving(plane) as movers:
        first = plane.leaders()["a"]
        plane.kill(first["leader"])
        movers.wait_for_progress()
        plane.start_controllers(first["leader"])

        second = plane.leaders()["a"]
        assert second["term"] > first["term"]
        plane.signal(second["leader"], signal.SIGSTOP)
        movers.wait_for_progress()
        plane.signal(second["leader"], signal.SIGCONT)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_leader_and_its_store_member_lose_power(plane, disk):
    leader = plane.leaders()["a"]["leader"]
    member = leader.replace("c", "s")
    plane.store.copy_disk(member)
    with moving(plane) as movers:
        plane.kill(leader)
        plane.store.kill(member)
        movers.wait_for_progress()
        plane.store.set_disk(member, disk)
        plane.store.start(member)
        plane.start_controllers(leader)
        plane.store.wait_until_whole()


def test_leaders_spread_over_the_controllers_that_come_back(plane):
    for name in "c1", "c2":
        plane.signal(name, signal.SIGTERM)
        assert plane.processes.pop(name).wait() == 0
    assert {cell["leader"] for cell in plane.leaders().values()} == {"c0"}
    plane.start_controllers("c1", "c2")
    wait_until(lambda: len({cell["leader"] for cell in plane.leaders().values()}) == 2, "they part")


@pytest.mark.parametrize("disks", ["empty", "old"])
@pytest.mark.parametrize("controllers_survive", [True, False])
def test_a_store_that_forgets_is_rebuilt_from_the_hosts(plane, controllers_survive, disks):
    api = plane.client()
    guests = create_guests(api, ["a0h0", "b0h0"], each=2)
    for member in plane.store.addresses:
        plane.store.copy_disk(member)
    job = api.wait_for_job(api.insist("POST", "/v1/jobs", {"kind": "evacuate", "hosts": ["a0"]}))
    places = {vm["id"]: (vm["host"], vm["generation"]) for vm in api.items("/v1/vms")}
    before = plane.leaders()

    if not controllers_survive:
        plane.kill(*plane.addresses)
    plane.store.kill()
    for member in plane.store.addresses:
        plane.store.set_disk(member, disks)
    plane.store.start()
    if not controllers_survive:
        plane.start_controllers()

    wait_until(lambda: api.try_call("GET", f"/v1/jobs/{job['id']}")[0] == 404, "the job is gone")
    wait_until(lambda: api.get("/v1/status")["vms"].get("running") == 4, "the guests are found")
    assert {vm["id"]: (vm["host"], vm["generation"]) for vm in api.items("/v1/vms")} == places
    assert all(cell["term"] > before[name]["term"] for name, cell in plane.leaders().items())
    wait_until(lambda: len(api.items("/v1/hosts")) == len(HOSTS), "the hosts are found")
    again = {"kind": "evacuate", "hosts": ["b0h0", "b0h1"]}
    assert api.wait_for_job(api.insist("POST", "/v1/jobs", again))["vms"]["moved"] == 2
    for guest in guests:
        verify(api, guest)


@pytest.mark.parallel
def test_one_host_can_prove_that_it_obeyed_a_leader_whom_the_store_forgot():
    def is_heard(host):
        return api.try_call("GET", f"/v1/hosts/{host}")[1].get("reachable")

    with tempfile.TemporaryDirectory(prefix="ferry-") as folder:
        with ControlPlane(
            Path(folder), {"old": ("r", "a"), "new": ("r", "a")}, replicas=1
        ) as plane:
            api = plane.client()
            plane.start_agent("old")
            wait_until(lambda: is_heard("old"), "the host reports")
            plane.kill("c0")
            plane.start_controllers()
            wait_until(lambda: is_heard("old"), "it reports in a later term")
            plane.signal("old", signal.SIGSTOP)
            plane.kill("c0")
            plane.store.kill()
            plane.store.set_disk("s0", "empty")
            plane.store.start()
            plane.start_controllers()
            plane.start_agent("new")
            wait_until(lambda: is_heard("new"), "the first term begins again")
            plane.signal("old", signal.SIGCONT)
            wait_until(lambda: is_heard("old"), "the host's proof has ended that term")
            assert "old has obeyed a later leader" in plane.log("c0").read_text()


def test_controllers_outlive_a_store_that_is_stopped_member_by_member(plane):
    for _ in range(3):
        plane.leaders()
        for member in plane.store.addresses:
            plane.store.stop(member)
        plane.store.start()
        plane.store.wait_until_whole()
    assert all(plane.processes[name].poll() is None for name in plane.addresses)


def test_controllers_show_one_list_of_events_after_a_restore(plane):
    def agree_on(guest):
        lists = [api.items("/v1/events", "after=start") for api in clients]
        return lists.count(lists[0]) == len(lists) and guest in {e.get("vm") for e in lists[0]}

    clients = [plane.client(name) for name in plane.addresses]
    store, backup = plane.store, plane.folder / "backup.db"
    plane.leaders()
    ferry_store("backup", backup, *store.flags("s0"))
    create_guests(clients[0], ["a0h0"], each=1)
    plane.signal("c2", signal.SIGSTOP)  # so that it misses events that the store will forget
    [late] = create_guests(clients[0], ["b0h0"], each=1)
    wait_until(lambda: clients[0].items("/v1/events", f"vm={late}"), "its events are stored")
    store.kill()
    ferry_store("recover", "--from", backup, "--others-are-gone", *store.flags("s0"))
    store.start()
    plane.signal("c2", signal.SIGCONT)
    [fresh] = create_guests(clients[0], ["b0h1"], each=1)
    wait_until(lambda: agree_on(fresh), "every controller shows the same events")


def test_a_job_for_a_rack_waits_for_hosts_that_an_emptied_store_has_not_met(plane):
    def is_empty(host):
        return not api.items("/v1/vms", f"host={host}")

    api = plane.client()
    guests = create_guests(api, ["b0h0", "b0h1"], each=2)
    plane.signal("b0h1", signal.SIGSTOP)
    plane.store.kill()
    for member in plane.store.addresses:
        plane.store.set_disk(member, "empty")
    plane.store.start()
    unheard = lambda: [host["id"] for host in api.items("/v1/hosts") if not host["reachable"]]
    wait_until(lambda: unheard() == ["b0h1"], "the others are found")

    path = "/v1/jobs/" + api.insist("POST", "/v1/jobs", {"kind": "evacuate", "hosts": ["b0"]})["id"]
    wait_until(lambda: api.get("/v1/hosts/b0h0")["safe_to_reboot"], "the known host is emptied")
    assert api.get(path)["state"] == "running"
    plane.signal("b0h1", signal.SIGCONT)
    wait_until(lambda: api.get(path)["vms"]["moved"] == 4, "the late host is emptied too")
    assert is_empty("b0h0") and is_empty("b0h1")
    wait_until(lambda: api.get(path)["state"] == "completed", "the job ends")
    for guest in guests:
        verify(api, guest)


def test_a_job_that_could_not_be_stored_is_shown_to_nobody(plane):
    leader = plane.leaders()["a"]["leader"]
    writer, reader = plane.client(leader, timeout_s=0.3), plane.client(leader)
    wait_until(lambda: len(reader.items("/v1/hosts")) == len(HOSTS), "the leaders answer")
    plane.store.kill()
    assert writer.try_call("POST", "/v1/jobs", {"kind": "evacuate", "hosts": ["a0"]})[0] == 503
    status, answer = reader.try_call("GET", "/v1/jobs")
    assert status == 503 or not answer["items"]


def test_the_power_probe_and_the_patch_command(tmp_path):
    probe = f'probe() {{ test -e "{tmp_path}/$1" && echo off || echo on; }}; probe'
    patch = f'echo {WORD}; echo "$FERRY_RACK" >>{tmp_path}/patched'
    with small_fleet(["--power-probe", probe, "--patch-command", patch]) as plane:
        api = plane.client()
        survivor, victim = create_guests(api, ["a0h0", "b0h0"], each=1)
        api.wait_for_job(
            api.insist("POST", "/v1/jobs", {"kind": "rolling", "hosts": ["a0", "a1"], "soak_s": 0})
        )
        patched = sorted((tmp_path / "patched").read_text().splitlines())
        assert patched == [f"{host[:2]} {host}" for host in HOSTS[:4]]

        silent = api.get(f"/v1/vms/{survivor}")["host"]
        plane.kill(silent, "b0h0")
        (tmp_path / "b0h0").touch()
        wait_until(lambda: api.get(f"/v1/vms/{victim}")["state"] == "lost", "the probe is believed")
        wait_until(lambda: api.get(f"/v1/hosts/{silent}")["state"] == "unreachable", "it is missed")
        assert api.get(f"/v1/vms/{survivor}")["state"] != "lost"


@pytest.mark.parametrize("next_leader", ["the same", "another"])
def test_a_patch_command_that_outlives_its_leader_is_not_run_again_meanwhile(tmp_path, next_leader):
    log, go = tmp_path / "log", tmp_path / "go"
    wait = f"until test -e {go}; do sleep 0.1; done"
    patch = f"patch() {{ echo began >>{log}; {wait}; echo ended >>{log}; echo {WORD}; }}; patch"
    with small_fleet(["--patch-command", patch, "--patch-time-limit-s", 120]) as plane:
        try:
            request = {"kind": "rolling", "hosts": ["a0h0"], "soak_s": 1}
            job = plane.client().insist("POST", "/v1/jobs", request)
            wait_until(log.exists, "the patch begins")
            first = plane.leaders()["a"]["leader"]
            others = [name for name in plane.addresses if name != first]
            plane.kill(first, *(others if next_leader == "the same" else []))
            asked = first if next_leader == "the same" else others[0]
            if next_leader == "the same":
                plane.start_controllers(first)
            api = plane.client(asked)
            wait_until(lambda: api.get("/v1/hosts/a0h0")["reachable"], "a new leader")
            assert api.get("/v1/hosts/a0h0")["state"] == "patching"
            time.sleep(3)
            assert log.read_text().split() == ["began"]
        finally:
            go.touch()
        if next_leader == "another":
            plane.start_controllers(first)  # only it can tell that the first run has ended
        api.wait_for_job(job)
        assert log.read_text().split() == ["began", "ended"] * 2

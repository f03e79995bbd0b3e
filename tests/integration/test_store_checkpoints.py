"""etcd works in memory, and reads only what has a checksum from a member's disk."""

import os
import random
import re
import signal
import time
from pathlib import Path

import pytest

from tests.integration.rigs.control_plane import ControlPlane
from tests.integration.rigs.port_relay import Relay
from tests.integration.rigs.programs import ferry_store, wait_until
from tests.integration.rigs.store_cluster import encoded, working_cluster
from tests.lab import sandbox, system

pytestmark = pytest.mark.parallel


def checkpoint(store, name):
    return store.disk(name) / "current/etcd/member/snap/db"


def flip_revision(path, key, revision):
    """Of a record, where no seal covers it. In place, as an etcd that uses the file would see it."""
    record = rb"\n.%s\x10.\x18(%s)" % (key.encode(), re.escape(bytes([revision])))
    with path.open("r+b") as file:
        places = [found.start(1) for found in re.finditer(record, file.read(), re.DOTALL)]
        assert places
        for place in places:
            os.pwrite(file.fileno(), bytes([revision ^ 0x40]), place)


def test_two_disks_with_the_same_damage_change_no_answer(tmp_path):
    with working_cluster(tmp_path) as store:
        fence, key = {"key": encoded("fence")}, encoded("k-guarded")
        revision = int(store.insist("s2", "kv/put", fence)["header"]["revision"])
        for name in ("s0", "s1"):
            wait_until(lambda: b"fence" in checkpoint(store, name).read_bytes(), "it is saved")
            store.signal(name, signal.SIGSTOP)
            flip_revision(checkpoint(store, name), "fence", revision)
            store.thaw_etcd(name)
        guard = fence | {"target": "MOD", "mod_revision": revision}
        write = {"compare": [guard], "success": [{"request_put": {"key": key}}]}
        assert store.insist("s2", "kv/txn", write)["succeeded"]
        store.kill("s2")
        for name in ("s0", "s1"):
            assert "kvs" in store.insist(name, "kv/range", {"key": key})


def test_a_voter_that_was_just_sent_a_snapshot_has_a_disk_with_all_that_it_confirms(tmp_path):
    with working_cluster(tmp_path) as store:
        store.confirm_right_after_a_snapshot()
        store.kill()
        store.set_disk("s0", "empty")
        store.start()
        store.check_whole()

        draw = random.Random(1)
        for name, pattern in [("s0", "snap/db"), ("s1", "snap/*.snap"), ("s2", "wal/*.wal")]:
            store.write(name, 5)
            wait_until(lambda: checkpoint(store, name).stat().st_size, "it has a checkpoint")
            store.kill()
            with max(store.disk(name).glob("current/etcd/member/" + pattern)).open("r+b") as file:
                used = file.read(1 << 20)
                place = draw.choice([found.start() for found in re.finditer(rb"[^\0]", used)])
                os.pwrite(file.fileno(), bytes([used[place] ^ 1 << draw.randrange(8)]), place)
            store.start()
            store.check_whole()


def test_a_store_is_recovered_from_a_member_that_was_sent_a_snapshot(tmp_path):
    with working_cluster(tmp_path) as store:
        store.confirm_right_after_a_snapshot()
        store.kill()
        ferry_store("recover", "--others-are-gone", *store.flags("s1"))
        store.start("s1")
        store.write("s1", 1)
        kept = store.insist("s1", "kv/range", {"key": encoded("k"), "range_end": encoded("l")})
        assert store.confirmed <= {pair["key"] for pair in kept["kvs"]}


def test_a_learner_without_room_in_memory_does_not_fill_its_disk():
    def check():
        system.run("ip", "link", "set", "lo", "up")
        with working_cluster(sandbox.ROOT / "store") as store:
            store.insist("s0", "kv/put", {"key": encoded("big"), "value": encoded("x" * 300_000)})
            store.kill("s2")
            store.log("s2").unlink()
            (small := sandbox.ROOT / "small").mkdir()
            system.mount("tmpfs", str(small), "size=256k")
            os.environ["FERRY_STORE_MEMORY"] = str(small)
            store.start("s2")
            tries = lambda: store.log("s2").read_text().count('"event":"learning"')
            wait_until(lambda: tries() >= 5, "s2 has failed again and again", 120)
            assert not list(store.disk("s2").glob("set-aside/*"))

    sandbox.run(check)


def test_a_restored_member_whose_first_snapshot_is_damaged_leads_nobody_astray(tmp_path):
    """Its log would pass for the whole store, and a learner would get nothing of the backup."""
    with working_cluster(tmp_path) as store:
        backup = tmp_path / "backup.db"
        ferry_store("backup", backup, *store.flags("s0"))
        store.kill()
        ferry_store("recover", "--others-are-gone", "--from", backup, *store.flags("s0"))
        store.start("s0")
        store.write("s0", 5)
        store.kill()
        [snapshot] = store.disk("s0").glob("current/etcd/member/snap/*.snap")
        sound = snapshot.read_bytes()
        snapshot.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))

        store.start()
        is_refused = lambda: "snapshot that is damaged" in store.status().stdout
        wait_until(lambda: is_refused() or store.status().returncode == 0, "they have looked")
        if store.status().returncode != 0:
            store.stop("s0")
            ferry_store("recover", "--others-are-gone", *store.flags("s0"))
            store.start("s0")
        store.check_whole()


def test_a_member_that_votes_though_its_records_differ_does_not_call_itself_checked(tmp_path):
    with working_cluster(tmp_path) as store:
        store.insist("s0", "kv/put", {"key": encoded("unsealed"), "value": encoded("level-one")})
        for name in ("s0", "s1"):

            def shows_the_flip():
                with store.database_in_memory(name).open("r+b") as file:
                    for found in re.finditer(b"level-one", file.read()):
                        os.pwrite(file.fileno(), b"m", found.start())
                [pair] = store.insist(name, "kv/range", {"key": encoded("unsealed")})["kvs"]
                return pair["value"] == encoded("mevel-one")

            wait_until(shows_the_flip, f"{name} holds another value")
        store.kill("s2")
        store.start("s2")
        wait_until(lambda: store.status().stdout.count("records differ") == 3, "s2 votes")
        listed = store.insist("s2", "cluster/member/list", {})["members"]
        assert "s2" in [member["name"] for member in listed]


def test_a_member_keeps_its_disk_for_good_when_it_copies_unchecked_voters(tmp_path):
    with working_cluster(tmp_path) as store:
        for name in store.addresses:
            wait_until(lambda: '"event":"voting"' in store.log(name).read_text(), f"{name} votes")
        store.restart_unchecked()
        assert list(tmp_path.glob("disks/*/set-aside/*/etcd/member/wal/*.wal"))


def test_a_member_leaves_nothing_in_memory_and_uses_no_disk_in_its_place(tmp_path):
    with working_cluster(tmp_path, 1) as store:
        store.signal("s0", signal.SIGKILL)
        store.processes["s0"].wait()
        assert store.database_in_memory("s0").exists()
        store.start()
        store.check_whole()
        store.processes["s0"].terminate()
        store.processes.pop("s0").wait()
        with store.memories.pop("s0") as folder:
            assert not list(Path(folder).iterdir())
        no_tmpfs = os.environ | {"FERRY_STORE_MEMORY": "/proc"}
        assert (
            "is not in memory"
            in ferry_store("run", *store.flags("s0"), code=1, env=no_tmpfs).stderr
        )


def test_a_controller_never_takes_one_members_word(tmp_path):
    with ControlPlane(tmp_path, {"h0": ("r", "a")}, 3) as plane:
        store = plane.store
        store.wait_until_whole()
        plane.kill(*plane.addresses)
        first, *others = store.addresses.values()
        members = [f"{first}:2379", *(f"{ip}:9" for ip in others)]
        plane.start_controllers("c0", members=",".join(members))
        is_answered = lambda: plane.client("c0").try_call("GET", "/v1/jobs")[0] == 200
        wait_until(lambda: "no second member" in plane.log("c0").read_text(), "it gives up")
        for change in (lambda: None, store.restart_unchecked):
            change()
            for _ in range(10):
                assert not is_answered()
                time.sleep(0.5)

        plane.kill("c0")
        with Relay(others[0], 2379) as relay:
            members[1] = relay.address
            plane.start_controllers("c0", members=",".join(members))
            wait_until(is_answered, "it leads, with two members in reach")
            relay.is_open.clear()
            wait_until(lambda: not is_answered(), "it gives up its cell")
            for _ in range(10):
                assert not is_answered()
                time.sleep(0.5)
            relay.is_open.set()
            wait_until(is_answered, "it leads again")

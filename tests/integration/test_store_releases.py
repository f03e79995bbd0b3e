"""What earlier releases stored opens whole, and a member can go back to the previous one."""

import shutil
import tarfile
from pathlib import Path

import pytest

from tests.integration.rigs import previous_release
from tests.integration.rigs.programs import BIN, ferry_store, wait_until
from tests.integration.rigs.store_cluster import StoreCluster, encoded, working_cluster
from tests.lab import sandbox, system

pytestmark = pytest.mark.parallel

OLD = previous_release.PROGRAMS

# Three members of 0.2 (1594943) at these addresses took the keys k0 to k19, enough other writes for
# a snapshot, and k20 to k39. The history was dropped, a backup was made, and all lost power.
STORE_OF_0_2 = Path(__file__).with_name("store_of_0_2.tar.xz")
ITS_ADDRESSES = ["127.0.2.1", "127.0.2.2", "127.0.2.3"]


def store_of_0_2():
    """In the sandbox, where those addresses are free. No member runs yet."""
    system.run("ip", "link", "set", "lo", "up")
    store = StoreCluster(sandbox.ROOT / "store", 3, ITS_ADDRESSES)
    with tarfile.open(STORE_OF_0_2) as archive:
        archive.extractall(store.folder)
    store.confirmed = {encoded(f"k{next(store.keys)}") for _ in range(40)}
    return store


def test_the_disks_of_0_2_open_whole():
    def check():
        store = store_of_0_2()
        store.start()
        store.check_whole()

    sandbox.run(check)


def test_an_operator_chooses_between_a_restored_backup_of_0_2_and_disks_that_it_never_met():
    """Such a backup does not say which store it is of, and a clock is no proof."""

    def check():
        store = store_of_0_2()
        store.set_disk("s0", "empty")
        backup = store.folder / "backup.db"
        ferry_store("recover", "--others-are-gone", "--from", backup, *store.flags("s0"))
        store.start("s0")
        store.write("s0")
        store.kill()
        store.start()
        told = lambda: store.status().stdout.count("nothing shows which is the later") == 3
        wait_until(told, "every member says why it waits")
        for name in ("s1", "s2"):
            shutil.move(store.disk(name) / "current", store.folder / f"moved-{name}")
        store.check_whole()

    sandbox.run(check)


def test_a_member_keeps_a_store_that_the_working_majority_never_met(tmp_path):
    """Its number is the lower, as after a recovery under a slow clock while the others were cut off."""
    store = StoreCluster(tmp_path, 3)
    try:
        with tarfile.open(STORE_OF_0_2) as archive:
            archive.extractall(tmp_path / "of-0.2")
        backup = tmp_path / "of-0.2/backup.db"
        ferry_store("recover", "--others-are-gone", "--from", backup, *store.flags("s0"))
        store.start("s0")
        store.insist("s0", "kv/put", {"key": encoded("only-here")})
        store.kill()
        store.disk("s0").rename(tmp_path / "recovered")
        store.start()
        store.wait_until_whole()
        store.kill("s0")
        store.set_disk("s0", "empty")
        (tmp_path / "recovered").rename(store.disk("s0"))
        store.start("s0")
        set_aside = store.disk("s0") / "set-aside"
        stays_out = lambda: "the others work on in store" in store.status().stdout
        wait_until(lambda: stays_out() or set_aside.exists(), "s0 has chosen")
        assert not set_aside.exists()
    finally:
        store.kill()


@previous_release.needed
def test_members_go_back_and_forth_between_this_release_and_the_previous(tmp_path):
    with working_cluster(tmp_path) as store:

        def restart(programs, *names):
            store.kill(*names)
            store.programs |= dict.fromkeys(names or store.addresses, programs)
            store.start(*names)
            store.wait_until_whole()
            store.write("s0", 5)

        store.confirm_right_after_a_snapshot()
        store.kill()
        store.set_disk("s0", "empty")
        for programs in (OLD, BIN):
            restart(programs)
            store.check_whole()
        with store.under_load():
            for programs in (OLD, BIN):
                for name in store.addresses:
                    restart(programs, name)
        store.check_whole()


@previous_release.needed
def test_each_release_restores_the_others_backup_and_disk(tmp_path):
    with working_cluster(tmp_path, 1) as store:
        backup, flags = tmp_path / "backup.db", store.flags("s0")
        for source in (["--from", backup], []):
            for programs in (OLD, BIN):
                store.write("s0", 5)
                running = store.programs.get("s0", BIN) / "ferry-store"
                ferry_store("backup", backup, *flags, program=running)
                store.kill()
                ferry_store("recover", *source, *flags, program=programs / "ferry-store")
                store.programs["s0"] = programs
                store.start()
                store.check_whole()

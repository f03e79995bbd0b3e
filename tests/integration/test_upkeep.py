"""Certificates and agents are replaced while guests move."""

import shutil
import signal
from pathlib import Path

from tests.lab import system
from tests.integration.rigs.agents import both_modes, midway, sandboxed, until
from tests.integration.rigs.peers import Stream, foreign_keys, host_keys


@sandboxed
def test_a_new_authority_is_loaded_without_dropping_a_migration():
    bed, move = midway(mib=256)
    old_keys = shutil.copytree(host_keys(bed.b), bed.b.folder / "old-keys")

    host_keys(bed.a).joinpath("cert.pem").write_text("half written")
    bed.a.process.send_signal(signal.SIGHUP)
    bed.feed.wait("certificates_not_reloaded")
    bed.move(bed.boot(1, pattern="idle")).wait("started")  # the old ones still serve

    for host in (bed.a, bed.b):
        shutil.copytree(foreign_keys(host), host_keys(host), dirs_exist_ok=True)
        host.process.send_signal(signal.SIGHUP)
    until(lambda: len(bed.feed.find("certificates_reloaded")) == 2, "both to reload")
    move.vm.runs_on(bed.b)
    assert not move.lines("paused")

    assert not list(Stream.dial(bed.c, bed.a, old_keys).frames())
    assert "certificate" in bed.feed.wait("refused_connection")["reason"]
    bed.fault("reset", move.path)
    move.wait("reconciled")
    bed.release()
    move.completes()


@both_modes
@sandboxed
def test_both_agents_are_replaced_in_mid_migration(mode):
    """As a package's upgrade does it: new files, SIGTERM, and a start."""
    bed, move = midway(mode, mib=256)
    upgraded = bed.a.folder / "ferry-agent"
    for program in ("ferry-agent", "ferry-guest", "ferry-verify"):
        shutil.copy(system.program(program), upgraded.parent)
    for host in (bed.a, bed.b):
        guest = move.vm.pid(host)
        old, host.process = host.process, None
        old.terminate()
        assert old.wait() == 0
        flags = host.command()[1:]
        host.command = lambda flags=flags: [upgraded, *flags]
        host.start()
        until(host.ask, "the new agent")
        assert Path(f"/proc/{host.process.pid}/exe").resolve() == upgraded
        assert move.vm.pid(host) == guest
    bed.release()
    move.completes()
    bed.move(move.vm, bed.a, mode).completes()

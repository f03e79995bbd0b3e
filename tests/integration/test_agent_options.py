"""A bad flag or configuration file gives one clear line and a non-zero exit."""

import subprocess

from tests.lab import system
from tests.lab.fleet import credentials
from tests.integration.rigs.agents import Agents, sandboxed


def mistakes(bed):
    """(the flags that differ, a part of the answer)"""
    config = bed.c.folder / "agent.toml"
    yield {"colour": "red"}, "--colour"
    yield {"listen": None}, "--listen is required"
    yield {"listen": "nowhere"}, "IP:PORT"
    yield {"listen": bed.a.lane_address}, "can't listen"
    yield {"memory-mib": -1}, "--memory-mib"
    yield {"memory-mib": "lots"}, "--memory-mib"
    yield {"rack": "a/b"}, "--rack"
    yield {"controllers": "10.0.0.10"}, "IP:PORT"
    yield {"cpu-budget": 60_000}, "--cpu-budget"
    yield {"hold-points": "half"}, "--hold-socket"
    yield {"guest-program": "/nowhere"}, "/nowhere"
    yield {"tls-dir": "/nowhere"}, "/nowhere/ca.pem"
    yield {"tls-dir": credentials.tls_dir("controllers", "c0")}, "not a host's"
    yield {"run-dir": "/proc/nowhere"}, "/proc/nowhere"
    yield {"run-dir": bed.a.run_dir}, "another agent"
    yield {"huge-dir": "/proc"}, "tmpfs"
    yield {"config": "/nowhere.toml"}, "/nowhere.toml"
    for text, answer in [("colour = 'red'", "colour"), ("link-mbit = 'fast'", "link-mbit")]:
        config.write_text(text)
        yield {"config": config}, answer
    config.write_bytes(bytes(range(1, 256)))
    yield {"config": config}, ""


@sandboxed
def test_mistakes():
    bed = Agents(link_mbit=0, start=False)
    bed.a.start()
    bed.feed.wait("up")
    good = bed.c.flags
    for flags, answer in mistakes(bed):
        bed.c.flags = good | flags
        with system.inside(bed.c.name):
            done = subprocess.run(bed.c.command(), capture_output=True, timeout=60)
        said = done.stderr.decode(errors="replace")
        assert done.returncode > 0 and said.count("\n") == 1, (flags, done.returncode, said)
        assert said.startswith("ferry-agent: ") and answer in said, (flags, said)


@sandboxed
def test_a_configuration_file_does_what_flags_do():
    bed = Agents(start=False)
    config = bed.b.folder / "agent.toml"
    lines = [f'{key} = "{value}"' for key, value in bed.b.flags.items() if value is not None]
    config.write_text("\n".join(lines))
    bed.b.flags = {"config": config}
    bed.start_agents()
    bed.move(bed.boot(8)).completes()

"""The fleet's certificates, tokens and hosts file, made as an operator would."""

from pathlib import Path

from tests.lab import sandbox, system

FOLDER = sandbox.ROOT / "fleet"
AUTHORITY = FOLDER / "ca.pem"
TOKENS = FOLDER / "tokens"
HOSTS_FILE = FOLDER / "hosts.txt"
REVOKED_KEYS = FOLDER / "revoked.txt"
ADMIN_TOKEN = FOLDER / "admin.token"
READ_ONLY_TOKEN = FOLDER / "read-only.token"
CLI_CONFIG = FOLDER / "admin.toml"


def tls_dir(kind, name):
    """`kind` is `hosts`, `controllers` or `store`. A store member has its controller's name."""
    return FOLDER / kind / name


def add_unlisted_host(name):
    """Gives it a certificate, but no line in the hosts file, so that it is sent no guest."""
    listed = HOSTS_FILE.read_text()
    system.run(system.program("ferry"), "init", FOLDER, "--host", name)
    HOSTS_FILE.write_text(listed)


def make(topology, folder=FOLDER):
    arguments = ["--host", ",".join(topology.hosts)]
    for name, place in topology.controllers.items():
        arguments += [f"--{kind}={name}={place.address}" for kind in ("controller", "store")]
    system.run(system.program("ferry"), "init", folder, *arguments)
    lines = (f"{host.name} {host.rack} {host.cell}\n" for host in topology.hosts.values())
    Path(folder, HOSTS_FILE.name).write_text("".join(lines))

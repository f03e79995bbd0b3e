"""The fleet's certificates, tokens and hosts file, made as an operator would."""

import os
from concurrent.futures import ThreadPoolExecutor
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


def certify_hosts(names, folder=FOLDER, *flags, new_keys=False, wrapper=()):
    """Leaves each host's key beside its certificate, though a real one never leaves its host."""
    ferry = system.program("ferry")
    if "--hosts-file" in system.run(ferry, "init", "--help"):  # the benchmarks run 0.1 and 0.2
        return system.run(ferry, "init", folder, "--renew", "--host", ",".join(names))

    def request(name):
        own = Path(folder, "hosts", name)
        if new_keys:
            (own / "key.pem").unlink()
        text = system.run(ferry, "keys", "request", own, name)
        (path := own / f"{name}.csr").write_text(text)
        return path

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        requests = list(pool.map(request, names))
    for first in range(0, len(requests), 1000):
        system.run(*wrapper, ferry, "keys", "sign", folder, *requests[first : first + 1000], *flags)


def make(topology, folder=FOLDER):
    arguments = []
    for name, place in topology.controllers.items():
        arguments += [f"--{kind}={name}={place.address}" for kind in ("controller", "store")]
    system.run(system.program("ferry"), "init", folder, *arguments)
    certify_hosts(topology.hosts, folder)
    lines = (f"{host.name} {host.rack} {host.cell}\n" for host in topology.hosts.values())
    Path(folder, HOSTS_FILE.name).write_text("".join(lines))

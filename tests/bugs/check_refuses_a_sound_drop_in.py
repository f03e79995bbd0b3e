"""ferry-check-config refuses a sound agent.toml for a drop-in with which systemd starts the agent. The package then can't be upgraded.

Breaks Q41. With `control` the drop-in has a plain command.
Cause: check_config/unit.cc guesses at systemd's expansion, and takes what it can't expand for a mistake.
"""

import subprocess
import sys

from fleet import main

from tests.integration.rigs.programs import ferry
from tests.lab import sandbox, system
from tests.lab.fleet import credentials

AGENT = "/usr/bin/ferry-agent --config /etc/ferry/agent.toml"


def check():
    root, keys = sandbox.ROOT / "root", credentials.FOLDER
    ferry("init", keys, "--controller=c1=127.0.0.1", "--store=s1=127.0.0.1")
    credentials.certify_hosts(["h1"])

    def write(name, text):
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)

    write(
        "etc/ferry/agent.toml",
        f'tls-dir = "{keys}/hosts/h1"\nlisten = "127.0.0.1:7500"\nmemory-mib = 64\n',
    )
    write("etc/default/ferry.d/a.env", "MIB=64\n")
    write("etc/default/long", "CA=" + "A" * 60000 + "\n")
    forms = {
        "credentials %d": (
            f"LoadCredential=key.pem:{keys}/hosts/h1/key.pem\nLoadCredential=cert.pem:{keys}/hosts/h1/cert.pem\nLoadCredential=ca.pem:{keys}/hosts/h1/ca.pem",
            AGENT + " --tls-dir %d",
        ),
        "a wildcard": (
            "EnvironmentFile=/etc/default/ferry.d/*.env",
            AGENT + " --memory-mib ${MIB}",
        ),
        "variables from ExecStartPre": (
            "RuntimeDirectory=site\nExecStartPre=/bin/sh -c 'echo MIB=64 > /run/site/env'\nEnvironmentFile=-/run/site/env",
            AGENT + " --memory-mib ${MIB}",
        ),
        "WorkingDirectory": (
            "WorkingDirectory=/etc/ferry",
            "/usr/bin/ferry-agent --config agent.toml",
        ),
        "systemd-cat": ("", "/usr/bin/systemd-cat -t ferry-agent " + AGENT),
        "specifier %j": ("", "/usr/bin/ferry-agent --config /etc/ferry/%j.toml"),
        "a long variable": ("EnvironmentFile=/etc/default/long", AGENT),
    }
    if "control" in sys.argv:
        forms = {"plain": ("", AGENT + " --memory-mib 64")}
    refused = []
    for name, (more, command) in forms.items():
        write(
            "etc/systemd/system/ferry-agent.service.d/site.conf",
            f"[Service]\n{more}\nExecStart=\nExecStart={command}\n",
        )
        done = subprocess.run(
            [system.program("ferry-check-config"), root / "etc/ferry"],
            capture_output=True,
            text=True,
        )
        if done.returncode:
            refused.append(f"{name} (exit {done.returncode}: {' '.join(done.stderr.split())[:90]})")
    return refused and "it refuses: " + "; ".join(refused)


main(check)

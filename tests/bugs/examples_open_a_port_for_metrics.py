"""The example files open the ports for metrics, which name hosts and guests to anybody."""

import tomllib

from fleet import main

from tests.lab import system


def check():
    for part in "agent", "controller":
        settings = tomllib.loads((system.REPOSITORY / f"deploy/config/{part}.toml").read_text())
        assert "listen" in settings or "tls-dir" in settings, settings
        if "metrics-listen" in settings:
            return f"{part}.toml serves metrics with no token"


main(check)

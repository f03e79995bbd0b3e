"""The ports for metrics, which the example files open, answer anybody in plain HTTP. Breaks P75."""

import contextlib
import urllib.request

from fleet import Fleet, main

from tests.lab.plan.topology import METRICS_PORT


def check():
    fleet = Fleet(racks=1)
    fleet.start()
    opener, open_ones = urllib.request.build_opener(urllib.request.ProxyHandler({})), []
    for machine in fleet.controllers["c0"], fleet.hosts["r0h0"]:
        url = f"http://{machine.place.address}:{METRICS_PORT}/metrics"
        with contextlib.suppress(urllib.error.HTTPError, ConnectionResetError):
            if b"ferry_" in opener.open(url, timeout=30).read():
                open_ones.append(machine.name)
    if open_ones:
        return f"{open_ones} give their metrics to a caller with no token"


main(check)
